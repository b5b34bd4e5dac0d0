# A new table shifted a running scorer's matrices

**Found by** a model acting as a tester, at b86985e. A job file gained a table at its top, and a scorer that took up the new version read it as matrix 0.

**Cause.** A warm start matched matrices by name, but `lookup` took only their places.

**Options.** Keeping the parent's order in the job would break workers, which count the tables of their job file. Refusing every reordered version would hold back scorers that use names.

**Fix.** `lookup` takes a name. A number means the name that it had when the model was opened. A version that lacks a matrix in use is not taken up.

**Cost.** A scorer that starts later counts by the later job file, so code that uses numbers must change with that file. Names avoid this.

**Another width.** A warm start cannot change a width, but a training without `--init` can, and a scorer took that version up.
`lookup` gave its true rows, in their new shape. But NumPy broadcasts: with width 1 in place of 2, `(rows * [10, 1]).sum(1)` still gave scores, and `check` was content.
Leaving that to the caller would let a formula that adapts, as the example's does, go on without a restart; but it fails silently for any other. So such a version is not taken up either, and `lookup` logs why.

**Test.** `tests/cluster/test_noise.py`.
