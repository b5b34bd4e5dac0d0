#!/usr/bin/python3
"""All three machines of a job's servers have come up before their share, so --out is an empty folder
there. Two sound machines are idle, so the job must publish.

--control: every machine has its mount. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

folder = rig.begin(250)
share = folder / "share"
share.mkdir()
fleet = Fleet(folder, ["master,worker"] + ["server"] * 5, boot=False)
for late in [] if rig.CONTROL else fleet.boxes[1:4]:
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
code = job.wait(100)
said = rig.last_line((folder / "share-model.out").read_text())
rig.conclude(code != 0, f"exit code {code}: ...{said[-120:]}")
