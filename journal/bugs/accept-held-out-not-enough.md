# `--accept held-out` no longer covered the damaged lines' clicks

**Found by** a model acting as an independent tester. The job exited 3 on `lost-clicks`, where it used to publish.

**Cause.** Since an earlier night can excuse damaged held-out lines, the checks go on after that objection, and the same lines raised a second one.

**Fix.** If too many held-out lines are damaged, their lost clicks belong to `held-out`.

**Cost.** None.

**Test.** `test_accepting_damaged_held_out_lines_covers_their_clicks` in `tests/cluster/test_gate_learning.py`, which was refused by both checks before.
