#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""FALSE REFUSAL. A job's master is lost, and the next one runs on a machine that has come up before its share, so --out
is an empty folder there. That master writes its manifests to its own disk, and names those save points in status. When
the job later loses a ring, it waits 45 s for storage. The continuation's first master then runs on the same machine and
fails the job, although a sound machine for masters is idle.

docs/reference/liveness.md says that a machine that lacks a mount does not fail the job while others are untried, and
docs/reference/save-points.md that a master that cannot read its save point is replaced.

The cause is in MasterShell::AskOut (src/cli/roles/master_shell.cc), which ends the job on what one machine sees. A cure
is to have such a master stand aside, as a crashing one does, and to fail the job only when others see the same.

--control: every machine has its mount. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

folder = rig.begin(250)
share = folder / "share"
share.mkdir()
fleet = Fleet(folder, ["master"] * 2 + ["server,worker"] * 6, boot=False)
first, late = fleet.boxes[:2]
if not rig.CONTROL:
    hide = f'mount -t tmpfs empty {share} && exec "$@"'
    late.words = ["unshare", "--mount", "sh", "-c", hide, "sh", *late.words]
for box in first, *fleet.boxes[2:]:
    box.boot()
words = ["share/model", "--servers", 3, "--give-up-after", "10s", "--save-every", "2s"]
job = fleet.submit(*words, "--agents", 7)
fleet.await_whole("share/model", 300)
late.boot()
time.sleep(2)
first.crash()
time.sleep(8)
first.boot()
time.sleep(12)
before = fleet.await_whole("share/model")
fleet.crash(fleet.servers_of(before))


def continuation():
    now = fleet.status_of("share/model")
    return now and now["continues"] and now["state"] == "running" and sum(rig.steps_of(now)) and now


rig.until(lambda: job.poll() is not None or continuation(), 100, "a continuation", 0.1)
said = rig.last_line((folder / "share-model.out").read_text())
rig.conclude(
    job.poll(),
    f"the master was on {before['master']['host']}; exit code {job.poll()}: ...{said[-130:]}",
)
