#!/usr/bin/python3
"""A server is killed while the worker is in a long step, and its successor is in sync at once. Then
the other server's machine is lost, and the successor is killed too. Its agent still runs and its disk
has every step, yet the job waits for the lost disk until it fails.

A server writes its sync note only after it has synced an entry, and this one had none to sync.
Three replicas need a second lost machine, and no long step.

Kind: lost work
--control: steps are saved between the two kills.
"""

import signal

import rig

folder = rig.begin(400)
toml, worker = rig.ticking_job(folder)
hold = 'while os.path.exists(os.environ["WORK"] + "/hold"): time.sleep(0.01)\n    time.sleep(0.03)'
rig.write("worker.py", (folder / "worker.py").read_text().replace("time.sleep(0.03)", hold))
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker)
shape = "--workers 1 --servers 2 --agents 4".split()
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 100, by=30) or rig.give_up("the job did not start")

rig.write("hold", "")
rig.until(lambda: not rig.seconds_until_all_advance(cluster.status, 2, by=1), 30, "a long step")
rig.signal_all([rig.until(cluster.status, 40, "status")["servers"][1]["pid"]], signal.SIGKILL)


def whole_again():
    now = cluster.status()
    replaced = now and now["servers"][1]["attempt"] == 2 and now["servers"][1]["pid"]
    return replaced and not now["degraded_shards"] and now


lost, kept = rig.until(whole_again, 60, "the successor", every=0.1)["servers"]
if rig.CONTROL:
    (folder / "hold").unlink()
    rig.seconds_until_all_advance(cluster.status, 60) or rig.give_up("the job did not go on")
cluster.box_at(lost["host"]).crash()
rig.signal_all([kept["pid"]], signal.SIGKILL)
(folder / "hold").unlink(missing_ok=True)

took = rig.seconds_until_all_advance(cluster.status, 45, by=100)
status = rig.until(cluster.status, 40, "status")
rig.conclude(took is None, f"seconds until it went on: {took}; {status['explanation']!r}")
