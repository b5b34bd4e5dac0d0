# A lost join passed after a weekend

**Found by** a model that tested the fixes. A night had lost the 31% of its rows in which one column was empty, and was published.

**Cause.** A fix for [columns that are rolled out](filled-column-refused.md) let a dwindling empty value go. After a weekend with more empty values, it seemed to dwindle whenever last night's share was the lowest by chance.

**Fix.** That fix is undone.

**Cost.** The night that completes a roll-out needs `--accept slices` again.

**Test.** `tests/bugs/gate/lost-join-passes-after-weekend.py`, which fails without the fix.
