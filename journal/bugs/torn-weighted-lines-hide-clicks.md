# Lines that were torn before their weight hid most clicks

**Found by** a model acting as an independent tester. Ten clicked lines had lost their weights, which had been 4,000 each. Under `--max-damaged 0.01` they counted as ten clicks, and the night was published.

**Cause.** `lost-clicks` compared those ten lines with the weighted clicks that ten random lines would hold, which were about seven. So it missed that all ten were clicks, where 7% of the rows are.

**Fix.** Workers tally the lines that have lost their weight, and how many of them show a click. If those are five standard errors beyond chance, the damage is not random, and nothing bounds the loss. The night is then refused until it has `--accept lost-clicks`.

**Still open.** That takes at least six lines, and [does not work under `--trials`](random-tears-taken-for-clicks.md). One torn line may have weighed 40,000, and the file has the same bytes as if it had weighed 10. Only a refusal of every such line is safe, which is [the default with weights](torn-lines-hide-lost-clicks.md). Under `--max-damaged`, `one-torn-line-refuses-sorted-night.py` and three more scripts demand that the same line passes.

**Cost.** The refusal comes after training, with exit code 2, and keeps no version to promote. It has to be accepted on each such night.

**Test.** `tests/bugs/damaged-lines/torn-weighted-lines-hide-clicks.py`, which failed before. `one-torn-weighted-line-hides-clicks.py` is expected to fail.
