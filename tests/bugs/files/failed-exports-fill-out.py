#!/usr/bin/python3
"""A job fails because --out is full. The operator makes room for the model, and repeats the command.
It fails again with "No space left on device", and so does every repeat. Each export leaves the
parts of the shards that did fit, and the next writes all parts again under new names. So the job's
own dead files take whatever room is made. `--fresh` does not help either, since only a publication
removes them. No command frees that room, and no document says which files may be deleted.

--control: the disk has the larger room from the start, so no export fails.
"""

import os
import random
import shutil

import rig

rig.begin(170)
for night in 1, 2:
    draw = random.Random(night)
    sites = [draw.randrange(20) for _ in range(100_000)]
    rows = (
        [int(draw.random() < 0.05 + s / 60), f"s{s}", f"u{draw.randrange(40_000)}"] for s in sites
    )
    rig.write_rows(f"{night}.csv", ["click", "site", "user"], rows)


def train(night, out, *more):
    model = ["--model", "deep", "--layers", 16, "--width", 96, "--servers", 6, "--workers", 2]
    data = ["--data", f"{night}.csv", "--format", "csv", "--label", "click"]
    state = ["--state", out.replace("/", "-") + "-state"]
    return ["train", *model, *data, "--init", out, "--out", out, *state, *more]


def size(folder):
    return sum(os.path.getsize(f"{d}/{name}") for d, _, names in os.walk(folder) for name in names)


os.mkdir("disk")
rig.call("mount", "-t", "tmpfs", "-o", "size=200m", "disk", "disk")
rig.must(*train(1, "disk/m"))
before = size("disk/m")
shutil.copytree("disk/m", "trial")
rig.must(*train(2, "trial"))
version = size("trial") - before


def leave_room_for(versions):
    rig.call("mount", "-o", f"remount,size={before + int(versions * version)}", "disk")


if not rig.CONTROL:
    leave_room_for(0.9)
    failed = rig.run(*train(2, "disk/m"))
    if failed.code == 0:
        rig.give_up("the model fitted on the full disk")
leave_room_for(1.5)
tries = [[], [], [], ["--fresh"]]
for more in tries:
    result = rig.run(*train(2, "disk/m", *more))
    if result.code == 0:
        rig.end(0, "the night was published")
if "No space left" not in result.err:
    rig.give_up(rig.said(result))
rig.end(
    1,
    f"with room for 1.5 versions, 3 repeats and --fresh all failed with 'No space left'; the failed "
    f"exports hold {(size('disk/m') - before) / version:.2f} versions' bytes",
)
