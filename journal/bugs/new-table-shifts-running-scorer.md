# A new table shifted a running scorer's matrices

**Found by** a model acting as a tester, at b86985e. A job file gained a table at its top, and a scorer that took up the new version read it as matrix 0.

**Cause.** A warm start matched matrices by name, but `lookup` took only their places.

**Options.** Keeping the parent's order in the job would break workers, which count the tables of their job file. Refusing every reordered version would hold back scorers that use names.

**Fix.** `lookup` takes a name. A number means the name that it had when the model was opened. A version that lacks a matrix in use is not taken up.

**Cost.** A scorer that starts later counts by the later job file, so code that uses numbers must change with that file. Names avoid this.

**Test.** `tests/cluster/test_noise.py`.
