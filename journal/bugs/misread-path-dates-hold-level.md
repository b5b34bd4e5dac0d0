# Misread dates in paths held the level

**Found by** a model acting as an independent tester. It was a regression of 4f276e4d. Nights in order were taken for backfills, and the model predicted 0.79 of tomorrow's clicks.

**Cause.** The fix used the pattern by which weights age, which takes `2024/01-04-2024` for 4 January. And one file with a much later date made backfills of all nights up to it.

**Fix.** A backfill needs a path with exactly one date, whose parts have the same separator. The latest date goes on by a week at most. Any other path counts as undated, as all did before.

**Test.** `tests/bugs/days/misread-path-dates-hold-level.py` fails without the fix.
