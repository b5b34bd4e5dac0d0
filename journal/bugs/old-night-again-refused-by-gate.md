# The gate refused an old night that the model held

**Found by** a model acting as an independent tester, at 99f2ece. A day that was fetched again, with the same bytes and a new time, exited 2 with `unseen`.

**Cause.** Such a file was recognized only after training, and the gate compares the input with the last night before that.

**Fix.** Before the input is refused, files that all lie where trained ones did are compared with their digests. If all match, the command exits 0.

**Cost.** Such a night is read once by the command.

**Test.** `tests/bugs/trained-once/old-night-again-refused-by-gate.py`, which fails without the fix.
