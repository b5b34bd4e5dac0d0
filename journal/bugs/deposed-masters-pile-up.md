# Deposed masters piled up while storage was down

**Found by** a tester, which is a model.

**How it showed.** With storage silent, two of three deposed masters were still running 15 s later, each with a port.

**Cause.** A master that left waited for its calls to `--out`.

**Fix.** A deposed master exits after 3 s, whatever its calls do. That is no worse than a crash.

**Test.** `tests/bugs/witnesses/deposed-masters-pile-up.py`.
