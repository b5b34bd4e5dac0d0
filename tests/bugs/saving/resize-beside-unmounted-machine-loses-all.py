#!/usr/bin/python3
"""One server's machine has come up before its share, so --out is an empty folder there. A resize of a
custom job must succeed all the same, and lose no acknowledged step.

--control: every machine has its mount. Needs root and etcd.
"""

import time

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
share = folder / "share"
share.mkdir()
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 3, worker, boot=False)
if not rig.CONTROL:
    late = cluster.boxes[3]
    hide = f'mount -t tmpfs empty {share} && exec "$@"'
    late.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *late.words]
for box in cluster.boxes:
    box.boot()
shape = ["--workers", 2, "--servers", 3, "--agents", 4]
job = cluster.start(
    "run", toml, *shape, "--give-up-after", "60s", "--save-every", "3s", "--out", share / "model"
)
cluster.await_steps(300)
before = rig.until(cluster.status, 20, "the status")
command = cluster.start("resize", "--servers", 6, log="resize.out")
least, began = rig.steps_of(before), rig.clock()
while rig.clock() - began < 60:
    now = cluster.status()
    if now and now["job"] != before["job"] and now["state"] == "running" and max(rig.steps_of(now)):
        break
    time.sleep(0.1)
else:
    now = rig.until(cluster.status, 20, "the status")
said = rig.last_line((folder / "resize.out").read_text())
rig.conclude(
    any(new < old for new, old in zip(rig.steps_of(now), least, strict=False))
    or now["state"] != "running"
    or len(now["servers"]) != 6,
    f"before the resize the tasks had saved {least} steps, and the save point was "
    f"{(before['save_point'] or {}).get('number')}; after it they are at {rig.steps_of(now)} "
    f"on {len(now['servers'])} servers, and the job is {now['state']}. The command said: {said}",
)
