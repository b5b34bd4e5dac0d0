# New candidates are found late

**Found by** a model acting as an independent tester. When all three were replaced by new machines, a lost task went on after 41 s in a cluster of 509.

**Cause.** A challenger drew a new number on the read after its swap, did not recognize its own challenge, and polled at the pace of a crowd.

**Fix.** It keeps the number while a seat carries it (`Candidacy::Challenge`).

**Cost.** None.

**Tests.** `tests/bugs/recovery/new-candidates-found-late.py`.
