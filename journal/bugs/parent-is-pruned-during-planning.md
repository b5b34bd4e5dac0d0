# A parent was pruned while its job was planned

**Found by** a model acting as a tester, as a lead. The job started, and failed once its servers looked for the parent.

**Cause.** The hold on the parent is written at the end of planning, and a missing version was taken for a mere copy of a model.

**Fix.** The command looks for the parent once it holds it, and otherwise plans again.

**Test.** `tests/bugs/versions/parent-is-pruned-during-planning.py`.

**Cost.** One more read.
