# A master without the mount was its own second witness

**Found by** a tester, which is a model, by reading. We then wrote the test, and saw it fail.

**How it showed.** A master that had stood aside once took over again, and failed a job that was still starting.

**Cause.** `OfferSeat` took any entry of `failed_on` for another machine's.

**Fix.** It counts only other machines.

**Test.** `tests/bugs/witnesses/unmounted-master-is-its-own-witness.py`.
