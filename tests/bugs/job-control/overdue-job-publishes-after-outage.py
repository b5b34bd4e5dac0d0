#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""A job's write of report.json is held up, storage answers nothing else, and the deadline passes. Once the command
has exited 1, that write must not publish. At the least, the command must say that it may, and its repeat must not
train the night again.

--control: storage answers.
"""

import rig

s3, out = rig.S3(), "s3://bucket/m"
rig.must(*rig.counted(0, out))
night = rig.counted(1, out, "--state=state")
write = rig.HeldPublication(s3, night)
code, said = write.pass_deadline(outage=not rig.CONTROL)
write.land()
published = rig.versions(out).get(2) == "current"
rig.must(*night)
if code != 1 or rig.rows(out) != 2000 or (published and "may yet become current" not in said):
    rig.give_up(f"exit {code}, and {rig.rows(out)} rows after the repeat: {rig.last_line(said)}")
rig.conclude(published, f"published after exit 1: {published}")
