# A slow read of the manifest unseated every master

**Found by** a tester, which is a model. [Second opinions](../second-opinions.md) caused it, and no release had it.

**How it showed.** Storage took 20 s to answer for a save point's manifest. The resized job never got a master.

**Cause.** A master that waits for `--out` is in doubt, and the third one began a new round of opinions after 12 s. So no master lived long enough for the answer.

**Fix.** A new round begins only after a call has failed. The third master thus gets to finish its read.

**Test.** `tests/bugs/witnesses/slow-manifest-read-unseats-every-master.py`.

**Cost.** With such storage, the first two masters still use up about 6 s each.
