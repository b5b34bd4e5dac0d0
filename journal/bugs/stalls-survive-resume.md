# Counts of hangs survive a resume

**Found by** a model acting as an independent tester, at 99f2ece. After three hangs at one step and a resume, the next cost 122 s. **Still open.**

**Cause.** A resume clears the count of crashes, but not that of hangs.

**Tried.** Nothing. Clearing it would cut off an honestly long step three more times after each resume or suspension.

**Test.** `tests/bugs/hangs/stalls-survive-resume.py`, which is expected to fail.
