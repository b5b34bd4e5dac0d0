# Announced bodies aborted `serve`

**Found by** a tester (a model).

**How it showed.** Under `ulimit -v` of 3 GiB, 300 uploads that each announced 16 MB ended `serve` with SIGABRT.

**Cause.** Beast reserves a body's whole length when its head arrives, and only the handler caught `bad_alloc`.

**Fix.** A body grows with its bytes, and a lack of memory while parsing gives 503.

**Cost.** A large body is copied about once more as it grows.

**Test.** `tests/bugs/callers/announced-bodies-abort-serve.py`.
