#!/usr/bin/python3
"""A task hangs three times at one step, so the user interrupts the job and resumes it. The first hang of the new run must not cost more than the others.

--control: the first run is interrupted in its second hang. Needs root, for private namespaces.
"""

import signal
import subprocess
import sys

import rig

folder, hangs = rig.begin(200), 2 if "--control" in sys.argv else 4
signal.signal(signal.SIGINT, signal.default_int_handler)
rig.call("ip", "link", "set", "lo", "up")
toml, worker = rig.ticking_job(folder)
program = folder / "worker.py"
program.write_text(
    program.read_text().replace(
        "    time.sleep(0.03)\n",
        f"""    time.sleep(0.03)
    if task.id == 0 and task.step == 30 and not os.path.exists("{folder}/mended"):
        open(f"{folder}/hung.{{task.attempt}}", "w").close()
        time.sleep(10**6)
""",
    )
)
env = dict(rig.ENV)


def run_until(count):
    words = [
        rig.NIGHTJAR,
        "run",
        toml,
        "--workers",
        "2",
        "--out",
        folder / "model",
        "--state",
        folder / "state",
        "--",
        *worker,
    ]
    job = subprocess.Popen(words, env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    if not rig.wait_for(lambda: len(list(folder.glob("hung.*"))) >= count, 80):
        rig.give_up("too few hangs")
    return job


first = run_until(hangs)
first.send_signal(signal.SIGINT)
first.wait()
run_until(hangs + 1)
(folder / "mended").touch()
took = rig.seconds_until_all_advance(lambda: rig.ask_status(env, "--state", folder / "state"), 45)
rig.conclude(took is None, f"after the resumed job's first hang, all advanced in {took} s")
