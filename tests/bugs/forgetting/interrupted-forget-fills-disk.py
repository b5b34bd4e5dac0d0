#!/usr/bin/python3
"""FALSE REFUSAL. A model's disk has room for the second copy of its parts that `forget` needs, and a
third of a copy to spare. One `forget` is interrupted after it has written that copy. Every repeat
then fails for lack of space, so the user cannot be forgotten until someone deletes files by hand.
The dead command's claim also keeps publications from removing its files for a week.

That broke the promises of docs/reference/forgetting.md that the folder needs "room for a second copy
of its parts", and that after a crash it is enough to "run the command again".

--control interrupts nothing."""

import os
from pathlib import Path

from rig import CONTROL, call, end, interrupt_at_rename, must, run, write
from rig.cron_hours import deliver, text_of

for night in range(2):
    deliver(Path(f"{night}.csv"), text_of(night, rows=100000))
    words = ["--format=csv", "--label=click", "--model=deep", "--workers", 1, "--no-delta"]
    must("train", *words, "--data", f"{night}.csv", "--init", "trained", "--out", "trained")


def size_of(folder):
    return sum(file.stat().st_blocks * 512 for file in Path(folder).rglob("*") if file.is_file())


room = size_of("trained") + size_of("trained/parts") * 4 // 3
os.mkdir("disk")
call("mount", "-t", "tmpfs", "-o", f"size={room}", "disk", "disk")
call("cp", "-a", "trained", "disk/model")
write("gone.txt", "".join(f"u{user}\n" for user in range(200)))
FORGET = ["forget", "disk/model", "--column", "user", "--values", "gone.txt"]
if not CONTROL:
    interrupt_at_rename("2.json", *FORGET)
runs = [run(*FORGET) for _ in range(2)]
end(
    runs[-1].code != 0,
    f"with {room >> 10} KiB for a model of {size_of('trained') >> 10} KiB, two runs exited "
    f"{[each.code for each in runs]}: ...{runs[-1].last[-60:]}",
)
