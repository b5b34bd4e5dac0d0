#!/usr/bin/python3
"""One read of --init hangs in one server. The job stands still for 15 s plus the server's memory at 20 MB/s, far beyond 30 s.

--control: no read hangs. Needs root, a C compiler and 4 GB of memory.
"""

import subprocess
import sys

import rig

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
env = dict(rig.ENV)
for night in (1, 2):
    rig.call(
        rig.NIGHTJAR,
        "generate",
        "clicks",
        "--rows",
        200000,
        "--files",
        2,
        "--first-file",
        night - 1,
        "--last-file",
        night - 1,
        "--out",
        folder / f"night{night}",
    )


def train(night, *more):
    return [
        rig.NIGHTJAR,
        "train",
        "--data",
        folder / f"night{night}/train",
        "--format",
        "criteo",
        "--servers",
        "3",
        "--workers",
        "2",
        "--weights",
        "80000000",
        "--accept",
        "all",
        "--out",
        folder / f"model{night}",
        "--state",
        folder / f"state{night}",
        *more,
    ]


if subprocess.run(train(1), env=env, capture_output=True).returncode:
    rig.give_up("the first night failed")
if not control:
    (folder / "hang-read.server.0").write_text("/model1/parts 0")
began = rig.clock()
job = subprocess.Popen(
    train(2, "--init", folder / "model1"),
    env={**env, **rig.faulty_storage()},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)
if not control:
    rig.wait_for(lambda: list(folder.glob("*.taken")), 30) or rig.give_up("no server read --init")
    began = rig.clock()
said = set()


def trains():
    status = rig.ask_status(env, "--state", folder / "state2")
    said.update(f"{e['role']} {e['id']} {e['cause']}" for e in (status or {}).get("timeline", []))
    return job.poll() is not None or status and status["rows_trained"] > 0


rig.wait_for(trains, 130, 0.3)
took = rig.clock() - began
rig.conclude(
    took > 30,
    f"the first step was saved {took:.0f} s after {'the start' if control else 'one read of --init hung'}; replaced: {sorted(said)}",
)
