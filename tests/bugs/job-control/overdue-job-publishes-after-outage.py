#!/usr/bin/python3
"""A job's write of report.json is held up, storage answers nothing else, and the deadline passes. Nobody can tell
whether that write will land, so the command must exit 4, and its repeat must not train the night again. After exit
code 1, the write must not publish.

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
if code not in (1, 4) or rig.rows(out) != 2000:
    rig.give_up(f"exit {code}, and {rig.rows(out)} rows after the repeat: {rig.last_line(said)}")
is_told = code == 4 and "may yet become current" in said
rig.conclude(published and not is_told, f"published after exit {code}: {published}")
