# A day that had only begun was taken for a stray one

**Found by** a model acting as an independent tester. One job saw ten rows of its newest day. The next started two hours later in the night, and was refused for the hours that were still empty.

**Cause.** [An earlier fix](small-day-hides-emptied-partition.md) left out a day with under a twentieth of the rows of the new one. That was the only day to show that later hours are empty.

**Fix.** A day is stray only if tonight's input has it too, and it is still that small. A day that had only begun has grown by then.

**Cost.** Not measured. A stray day excuses small partitions on the night when it leaves a window. A day that began and never got more rows still counts as stray.

**Test.** `tests/bugs/trained-once/begun-day-taken-for-stray-day.py`, which failed before.

That fix was later replaced by [one rule for all empty partitions](../empty-partitions.md).
