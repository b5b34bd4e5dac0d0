# The C library rounds a deep model's scores otherwise

**Found by** a model acting as an independent tester. 243 of 1,000 scores differed from those of `predict`, by up to 1.2e-7.

**Cause.** The library compiles the scoring sources again, without the command's fused multiply-adds.

**Fix.** Since 5fde0656, which rewrote the scoring of `deep` and gives `network.cc` the command's flags, none differ in four runs of four. The flags are still set file by file, so other cases may differ.

**Cost.** None.

**Tests.** `tests/bugs/spelling/c-library-rounds-otherwise.py`.
