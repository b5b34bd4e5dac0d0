# Python scored `yes` and `no` as unseen where the command refused them

**Found by** a model acting as an independent tester, at 9f74fe1. A column of 0 and 1 was given as words, and all 20,000 scores were wrong.

**Cause.** Python made one of the two checks that scored files get.

**Fix.** Both call `CheckScoredValues`. As in a file, it takes ten rows to tell words from new values.

**Cost.** None.

**Since then.** [A category is its text](../categories-are-text.md), which undoes this fix on purpose. Its script went with it.
