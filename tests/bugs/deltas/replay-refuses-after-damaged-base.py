#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""One bit changes in a chain's base. As docs/reference/versions.md says, `rollback` returns to the
version before the chain, and `replay` must then train the later nights again. It refuses, and the
rollback cannot be undone, since the later versions are damaged. --control replays without a rollback.

Cause: `replay` takes the nights only from the current version."""

from rig import CONTROL, end, flip_middle_bit, must, run, train_hour, weights_files

reports = [train_hour("model", hour) for hour in range(3)]
if reports[2].get("builds_on") != [2]:
    end(2, "could not judge: the third version is no delta")
flip_middle_bit(weights_files("model", reports[1])[0])
if not CONTROL:
    must("rollback", "model")
replay = run("replay", "model", 1)
end(replay.code != 0, f"replay exits {replay.code}: {replay.last[:200]}")
