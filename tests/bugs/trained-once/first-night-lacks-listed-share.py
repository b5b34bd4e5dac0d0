#!/usr/bin/python3
"""On a series' first night, the share that /etc/fstab puts at region=north is not mounted. The night must not be
published without it. Only the command sees that fstab, in a mount namespace of its own.

--control: fstab does not name the folder, which then passes as one of Hive's.
"""

import os

import rig

rig.write_rows(
    "day/region=east/part.csv", ["click", "user"], ((n % 2, f"u{n}") for n in range(999))
)
os.mkdir("day/region=north")
share = rig.path("elsewhere" if rig.CONTROL else "day/region=north")
rig.write("fstab", f"north:/logs {share} nfs nofail 0 0\n")
with_fstab = ["unshare", "--mount", "sh", "-c", 'mount --bind fstab /etc/fstab && exec "$@"', "sh"]
train = ["train", "--data=day", "--format=csv", "--label=click", "--model=count", "--out=m"]
code, said = rig.finish(rig.spawn([*with_fstab, rig.NIGHTJAR, *train]))
if code != 0 and "region=north/ has no files" not in said:
    rig.give_up(said)
rig.conclude((code == 0) != rig.CONTROL, f"exit {code}: {rig.last_line(said)}")
