#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""FALSE REFUSAL. One server's machine has come up before its share, so --out is an empty folder there. The job trains
to its end and then fails, and so does every repeat of its command. That server's shard has two backups that see the
share, and two more sound machines are idle.

docs/reference/liveness.md says that a machine that lacks a mount does not fail the job while others are untried, and
docs/reference/save-points.md that a server that lacks the mount of --out is replaced. Every save point of such a job is
useless too, although status names it.

The cause is that src/io/blob/local_backend.cc creates the missing folders on the machine's own disk, so the primary
reports its part as written, and that the master fails the job when it misses a part as it publishes. A cure is to let
the write fail unless the job's folder exists, and to have another replica export a part that the master cannot see.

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
