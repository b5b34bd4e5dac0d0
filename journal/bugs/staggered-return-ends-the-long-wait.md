# The first machines back from a power cut ended the wait for the others

**Found by** a tester, which is a model.

**How it showed.** Power returned after 70 s, and one ring booted 8 s after the other. Status had promised 300 s, but the late ring was given up at once, and its sound disks were deleted.

**Cause.** The wait was chosen anew at each moment. Once most machines reported again, it was the 60 s that had already passed.

**Fix.** If most machines were silent, the shard keeps them on its stored list even when they return, so the long wait stays, also under a new master. A master adds none in its first 5 s, when it has yet to hear them.

**Test.** `tests/bugs/saving/staggered-return-ends-the-long-wait.py`, and `GivingUp.MachinesThatComeBackDoNotShortenTheWaitForTheOthers`.

**Cost.** A ring that does not return from such a cut is awaited for the whole five minutes.
