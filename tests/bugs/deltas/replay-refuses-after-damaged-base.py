#!/usr/bin/python3
"""One bit changes in a chain's base. As docs/reference/versions.md says, `rollback` returns to the
version before the chain, and `replay` must then train the later nights again. The rollback
cannot be undone, since the later versions are damaged. --control replays without a rollback."""

from rig import CONTROL, end, flip_middle_bit, must, report, run, train_hour, weights_files

reports = [train_hour("model", hour) for hour in range(3)]
if reports[2].get("builds_on") != [2]:
    end(2, "could not judge: the third version is no delta")
flip_middle_bit(weights_files("model", reports[1])[0])
if not CONTROL:
    must("rollback", "model")
replay = run("replay", "model", 1)
if replay.code != 0:
    end(1, f"replay exits {replay.code}: {replay.last[:200]}")
end("Night 2 of 2" not in replay.err or report("model")["version"] != 5, replay.out)
