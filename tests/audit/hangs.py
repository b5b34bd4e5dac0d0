"""Scenarios in which something hangs or slows down instead of dying. scenarios.py runs them."""

import sys
import textwrap
import time
from functools import partial
from pathlib import Path

from rig import Shape, audited  # isort: skip
from audit import CountedInput
from harness import BUILD, Etcd, Job, Lab, Status, parent_of, wait_until
from storage_servers import start_nginx

LONGEST_STALL = 10
PROMISE = 30
STEPS = 30

WORKER = """
import os, pathlib, time
import nightjar

def first_to(name):
    try:
        pathlib.Path(__file__).with_name(name).mkdir()
        return True
    except FileExistsError:
        return False

{before_joining}
task = nightjar.join()
counter = task.route(0, [0])
while task.step < {steps}:
    task.pull([counter]).wait()
{in_each_step}
    task.push(counter, [1])
    task.commit()
task.finish()
"""


def use_bad_disk(lab: Lab) -> None:
    lab.env |= {"LD_PRELOAD": str(BUILD / "libbad_disk.so"), "NIGHTJAR_BAD_DISK": str(lab.folder)}


def hang(lab: Lab, call: str, pids: list[int]) -> None:
    """Returns once one call hangs in each process."""
    requests = [lab.folder / f"hang-{call}.{pid}" for pid in pids]
    for request in requests:
        request.touch()
    wait_until(lambda: not any(map(Path.exists, requests)), "the calls to hang")


def watch(job: Job, until=lambda status: False) -> tuple[float, Status]:
    """The longest time in which no task saved a step, and the last status."""
    longest, moved, steps, last = 0.0, time.monotonic(), 0, {}
    while job.process.running():
        if status := job.status():
            last = status
            if (total := sum(task["steps"] for task in status["tasks"])) > steps:
                moved, steps = time.monotonic(), total
            longest = max(longest, time.monotonic() - moved)
            assert longest < PROMISE, f"it stands still: {status['explanation']}"
            if until(status):
                break
        time.sleep(0.1)
    else:  # The job can end between a replacement and the next status.
        report = job.finish()
        last |= {
            "timeline": report["replacements"],
            "attempts_replaced": report["attempts_replaced"],
        }
    print(f"longest stall {longest:.1f} s; replaced {last['timeline']}", flush=True)
    return longest, last


def causes(status: Status) -> list[str]:
    return [entry["cause"] for entry in status["timeline"]]


def hung_read(lab: Lab, full: bool) -> None:
    """One read of an input file never returns in a built-in trainer."""
    use_bad_disk(lab)
    logs = CountedInput(lab.folder / "input", rows=45_000, files=60)
    job = lab.train(**logs.slow_options(step_rows=20))
    hang(lab, "pread", [job.wait_for_progress()["tasks"][1]["pid"]])
    stall, status = watch(job)
    logs.check(job)
    assert stall < LONGEST_STALL and causes(status) == ["hung"]


def hung_publication(lab: Lab, full: bool) -> None:
    """The master's first write of the model never returns."""
    use_bad_disk(lab)
    logs = CountedInput(lab.folder / "input", rows=15_000, files=20)
    job = lab.train(**logs.slow_options(step_rows=20))
    hang(lab, "fsync", [job.wait_for_progress()["master"]["pid"]])
    began = time.monotonic()
    job.wait_for(lambda now: "publishing the model" in now["explanation"], "an explanation")
    logs.check(job)
    assert time.monotonic() - began < LONGEST_STALL


def hung_export(lab: Lab, full: bool) -> None:
    """A server's first sync of the model's files never returns."""
    use_bad_disk(lab)
    logs = CountedInput(lab.folder / "input", rows=15_000, files=20)
    job = lab.train(**logs.slow_options(step_rows=20))
    hang(lab, "fsync", [job.wait_for_progress()["servers"][1]["pid"]])
    began = time.monotonic()
    job.wait_for(lambda now: "is exporting shard 1" in now["explanation"], "an explanation")
    logs.check(job)
    print(f"the job ended {time.monotonic() - began:.1f} s after the hang", flush=True)
    assert time.monotonic() - began < LONGEST_STALL
    assert [entry["cause"] for entry in job.finish()["replacements"]] == ["hung"]


def slow_storage(lab: Lab, full: bool) -> None:
    """Input comes so slowly that a step takes longer than a hang may. Nobody is replaced."""
    logs = CountedInput(lab.folder / "input", rows=45_000, files=60)
    slow, rate = lab.folder / "slow", (logs.folder / "part-0.csv").stat().st_size // 12
    # With sendfile, nginx would send whole pages, many seconds apart.
    limit = f"sendfile off; if (-f {slow}) {{ set $limit_rate {rate}; }}"
    url = start_nginx(lab, logs.folder, extra=limit)
    job = lab.train(**logs.slow_options(data=f"{url}/", step_rows=20, workers=1))
    job.wait_for_progress()
    slow.touch()
    job.wait_for(lambda now: "waiting for input" in now["explanation"], "an explanation")
    slow.unlink()
    logs.check(job)
    assert job.finish()["attempts_replaced"] == 0


def write_worker(lab: Lab, before_joining: str, in_each_step: str, steps: int) -> list[str]:
    """Writes job.toml, and a custom worker with these lines in it. Returns its command."""
    source = WORKER.format(
        before_joining=before_joining,
        in_each_step=textwrap.indent(in_each_step, "    "),
        steps=steps,
    )
    (lab.folder / "worker.py").write_text(source)
    (lab.folder / "job.toml").write_text('[[matrix]]\nname = "steps"\nsize = 1\nrule = "count"\n')
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    return [sys.executable, "worker.py"]


def run_worker(
    lab: Lab, before_joining: str = "", in_each_step: str = "", workers: int = 3, **options: object
) -> tuple[float, Status]:
    """Runs such a worker, and checks that every step counted once."""
    program = ["--", *write_worker(lab, before_joining, in_each_step, STEPS)]
    job = lab.train(
        "job.toml", *program, command="run", workers=workers, servers=3, staleness=1, **options
    )
    stall, status = watch(job)
    job.finish()
    assert int(lab.dump()[0][2]) == workers * STEPS
    return stall, status


def worker_sleeps(lab: Lab, full: bool) -> None:
    """A custom worker goes to sleep for good in its own code."""
    lines = "if task.step == 10 and first_to('sleep'): time.sleep(3600)"
    stall, status = run_worker(lab, in_each_step=lines)
    assert stall < PROMISE and causes(status) == ["hung"]


def worker_never_joins(lab: Lab, full: bool) -> None:
    """One custom worker hangs before it joins."""
    lines = "if first_to('sleep'): time.sleep(3600)"
    stall, status = run_worker(lab, before_joining=lines)
    assert stall < PROMISE and causes(status) == ["hung"]


def short_timeouts(lab: Lab, full: bool) -> None:
    """Both of those hangs end sooner if the user says so."""
    stall, status = run_worker(
        lab,
        before_joining="if first_to('wait'): time.sleep(3600)",
        in_each_step="if task.step == 10 and first_to('sleep'): time.sleep(3600)",
        step_timeout="5s",
        start_timeout="5s",
    )
    assert stall < LONGEST_STALL and causes(status) == ["hung"] * 2


def long_steps(lab: Lab, full: bool) -> None:
    """Some steps of one task are long, but within the timeout. It is left alone."""
    lines = "if task.id == 1 and task.step in (10, 15, 20): time.sleep(9)"
    _, status = run_worker(lab, in_each_step=lines)
    assert status["attempts_replaced"] == 0


def long_steps_everywhere(lab: Lab, full: bool) -> None:
    """Every task takes long to start, and over the same steps. Nobody is replaced."""
    lines = "if task.step in (10, 20): time.sleep(9)"
    _, status = run_worker(lab, "time.sleep(9)", lines, workers=4)
    assert status["attempts_replaced"] == 0


def hung_syncs(count: int, lab: Lab, full: bool, call: str = "sync") -> None:
    """One sync never returns, or none ever does, on so many of four servers at once."""
    use_bad_disk(lab)
    with audited(lab, Shape(machines=["master"] + ["server"] * 6 + ["worker"])) as rig:
        victims = rig.poller.latest["servers"][:count]
        hang(lab, call, [server["pid"] for server in victims])

        def repaired(status: Status) -> bool:
            gone = all(status["servers"][old["id"]]["attempt"] > old["attempt"] for old in victims)
            return gone and status["degraded_shards"] == 0

        with rig.calm():
            stall, status = watch(rig.job, repaired)
            rig.recover()
        rig.finish()
        assert stall < LONGEST_STALL and causes(status) == ["disk_failed"] * count


def slow_machine(role: str, request: str, value: float, lab: Lab, full: bool) -> None:
    """A worker's machine, or a server's disk, turns slow beside a spare one. It moves there."""
    lines = "if pathlib.Path(os.environ['NIGHTJAR_BAD_DISK'], 'slow').exists(): time.sleep(0.3)"
    program = write_worker(lab, "", lines, steps=10**9)
    store, folders = Etcd(lab).url, {}
    use_bad_disk(lab)
    for index, roles in enumerate(["master"] + ["server"] * 5 + ["worker"] * 4):
        folder = lab.folder / f"requests-{index}"
        folder.mkdir()
        lab.env["NIGHTJAR_BAD_DISK"] = str(folder)
        folders[lab.agent(store, f"machine-{index}", *program, roles=roles, cores=1).pid] = folder
    options = {"store": store, "agents": len(folders), "workers": 3, "servers": 4, "staleness": 1}
    job = lab.train("job.toml", command="run", **options)
    status = job.wait_for(lambda now: all(task["steps"] for task in now["tasks"]), "steps")
    slow = parent_of(status["tasks" if role == "worker" else "servers"][1]["pid"])
    (folders[slow] / request).write_text(str(value))

    def is_victim(entry: dict | None) -> bool:
        return bool(entry) and (entry["role"], entry["id"]) == (role, 1)

    # Under a limit on bytes, the log's occasional larger write lasts long enough to be a hang.
    may_hang = request == "bytes-per-second"
    if not may_hang:
        print(job.wait_for(lambda now: is_victim(now["pace_setter"]), "its name")["pace_setter"])
    status = job.wait_for(lambda now: any(map(is_victim, now["timeline"])), "its move")
    assert causes(status) == ["slow"] or (may_hang and causes(status) == ["disk_failed"])

    def settled(now: Status) -> bool:
        pairs = zip(status["tasks"], now["tasks"], strict=True)
        return not now["degraded_shards"] and all(b["steps"] > a["steps"] + 100 for a, b in pairs)

    status = job.wait_for(settled, "the job to go on")
    assert slow not in [parent_of(each["pid"]) for each in status["tasks"] + status["servers"]]


HANGS = {
    "hung-read": hung_read,
    "hung-publication": hung_publication,
    "hung-export": hung_export,
    "slow-storage": slow_storage,
    "worker-sleeps": worker_sleeps,
    "worker-never-joins": worker_never_joins,
    "short-timeouts": short_timeouts,
    "long-steps": long_steps,
    "long-steps-everywhere": long_steps_everywhere,
    "hung-sync": partial(hung_syncs, 1),
    "two-hung-syncs": partial(hung_syncs, 2),
    "two-hung-disks": partial(hung_syncs, 2, call="syncs"),
    "every-disk-hangs": partial(hung_syncs, 4),
    "every-sync-hangs": partial(hung_syncs, 4, call="syncs"),
    "slow-worker": partial(slow_machine, "worker", "slow", 1),
    "slow-disk": partial(slow_machine, "server", "seconds-per-write", 0.2),
    "throttled-disk": partial(slow_machine, "server", "bytes-per-second", 20_000),
}
