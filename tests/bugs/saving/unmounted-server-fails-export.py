#!/usr/bin/python3
"""One server's machine has come up before its share, so --out is an empty folder there. That server's
shard has two backups that see the share, so the job must export its model.

--control: every machine has its mount. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

folder = rig.begin(250)
share = folder / "share"
share.mkdir()
fleet = Fleet(folder, ["master,worker"] + ["server"] * 5, boot=False)
if not rig.CONTROL:
    late = fleet.boxes[3]
    hide = f'mount -t tmpfs empty {share} && exec "$@"'
    late.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *late.words]
for box in fleet.boxes[:4]:
    box.boot()
job = fleet.submit("share/model", "--servers", 3, "--agents", 4)
fleet.await_whole("share/model")
for box in fleet.boxes[4:]:
    box.boot()
fleet.await_whole("share/model", 150)
(folder / "end").touch()
codes = [job.wait(100)]
if codes[0] != 0:
    codes.append(fleet.submit("share/model", "--servers", 3, "--agents", 4).wait(100))
said = rig.last_line((folder / "share-model.out").read_text())
rig.conclude(codes[0] != 0, f"exit codes {codes}: ...{said[-120:]}")
