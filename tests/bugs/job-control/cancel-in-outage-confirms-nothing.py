#!/usr/bin/python3
"""A job's write of report.json is held up, its master is lost, and storage refuses everyone else. `cancel` must not
confirm an end that the write can undo. Once storage answers, it must work, and the write must then do nothing.

--control: storage always answers.
"""

import rig

s3, out = rig.S3(), "s3://bucket/m"
rig.must(*rig.counted(0, out))
write = rig.HeldPublication(s3, rig.counted(1, out, "--state=state"))
if not rig.CONTROL:
    s3.hook = lambda request, serve: s3.error(403, "AccessDenied")
    for more in [], ["--discard"]:
        code, said = rig.outcome("cancel", "--state=state", *more)
        if code == 0 or "has begun to publish" not in said:
            rig.conclude(True, f"cancel exited {code}: {rig.last_line(said)}")
s3.hook = lambda request, serve: serve()
rig.must("cancel", "--state=state")
write.land()
rig.conclude(rig.rows(out) != 1000, f"after the cancel, the folder has {rig.versions(out)}")
