#!/usr/bin/python3
"""The folder of --init is archived while the job trains. Without faults the job no longer needs it, and succeeds.
But a server whose process crashes never joins again, though two live replicas have every weight. Each
successor, on its own disk or an empty one, is ended as `disk_failed`, and status gives no explanation.
A second crash, 38 s later, stops the job. After five minutes it fails, and says to start over with --fresh.
No disk was lost. The manual does not say that --init must stay until the job ends.

Kind: hang, and loss if the folder was deleted or overwritten
--control: the folder stays where it is.
"""

import os
import signal
import sys
import time

import rig

patience = 330 if "--wait" in sys.argv else 40
folder = rig.begin(patience + 130)
toml, worker = rig.ticking_job(folder)
rig.write("end", "")
rig.must("run", toml, "--workers", 1, "--out", "monday", "--", *worker)
os.remove("end")
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 5, worker)
shape = ["--workers", 2, "--servers", 3, "--agents", 6]
job = cluster.start("run", toml, *shape, "--init", folder / "monday", "--out", folder / "tuesday")


def whole():
    now = cluster.status()
    return (
        now and now["tasks"] and min(rig.steps_of(now)) > 50 and not now["degraded_shards"] and now
    )


servers = rig.until(whole, 50, "steps", every=0.2)["servers"]
if not rig.CONTROL:
    os.rename("monday", "archived")
os.kill(servers[0]["pid"], signal.SIGKILL)
time.sleep(3)
mended = rig.wait_for(whole, 35, every=0.3)
if job.poll() is None:
    os.kill(servers[1]["pid"], signal.SIGKILL)
    time.sleep(3)
    took = rig.seconds_until_all_advance(cluster.status, patience, by=20)
if job.poll() is not None:
    rig.conclude(True, f"exit {job.poll()}: {rig.last_line((folder / 'train.out').read_text())}")
status = cluster.status() or rig.give_up("no status")
failed = sum("disk_failed" in entry for entry in rig.replacements(status))
rig.conclude(
    took is None or not mended,
    f"the first server {'joined again' if mended else 'did not join in 38 s'}; after the second crash "
    f"the tasks {f'stood still for {patience} s' if took is None else f'went on in {took:.0f} s'}; "
    f"{failed} times disk_failed; status says: {status['explanation']!r}",
)
