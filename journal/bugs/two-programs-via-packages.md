# Two versions of an installed package trained one model

**Found by** a model acting as a tester.

**How it showed.** A worker's package was upgraded before its job was resumed. Both versions trained the model, and `run` exited 0.

**Cause.** [A program's version](two-programs-train-one-model.md) left out installed packages, whose thousands of files would fill each report.

**Fix.** A package counts as one digest, of all its code, since machines may load different parts. Its version number would miss a package that is mended and installed again.

Only loaded packages count that the program's files import, or that those packages do. Counting all would refuse machines for an interpreter's hooks, or for what PyTorch loads if it finds it. NumPy and PyTorch are left out, as the interpreter and a C++ worker's system libraries are.

**Left.** A package whose name comes only from a param or a pickle is not seen.

**Cost.** With pandas and pyarrow, the digests took 0.34 s in one run, and 0.03 s before. Machines must have the same build of each package that counts.

**Tests.** `tests/bugs/exactly-once/two-programs-via-packages.py`, and one in `tests/cluster/test_program.py`. Both failed without the fix.
