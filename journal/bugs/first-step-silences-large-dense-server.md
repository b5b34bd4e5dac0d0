# The first step silenced a server with a large dense matrix

- **Found by** a model acting as an independent tester.
- **Showed:** two servers each held 6.6 GB of a matrix of width 16. The first push touched every huge page, which took 17 to 26 s, and a healthy server was replaced as silent.
- **Cause:** only matrices of width 1 were faulted in while the server loaded, where each page counts as progress.
- **Fix:** every dense table of 64 MiB or more is.
- **Cost:** such a table takes all its memory from the start, as placement has always assumed.
- **Tests:** `tests/bugs/hangs/first-step-silences-large-dense-server.py`, which depends on the kernel's speed, and `Weights.ALargeDenseMatrixHasItsMemoryBeforeTheFirstStep`.
