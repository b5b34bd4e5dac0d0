#!/usr/bin/python3
"""The write of an S3 folder's first report.json is held up, and the job's deadline passes. Nothing can stop that
write. The command's exit code must still say whether the model is published.

--control: the folder already has a model, so the write can be stopped.
"""

import rig

s3, out = rig.S3(), "s3://bucket/m"
if rig.CONTROL:
    rig.must(*rig.counted(0, out))
write = rig.HeldPublication(s3, rig.counted(1, out, "--state=state"))
code, said = write.pass_deadline()
write.land()
published = rig.versions(out).get(1 + rig.CONTROL) == "current"
rig.conclude(
    published != (code == 0), f"published: {published}; exit {code}: {rig.last_line(said)}"
)
