# A short wait discarded a lone disk that was whole

**Found by** a tester, which is a model, in 1 of 7 runs.

**How it showed.** With `--give-up-after 10s`, a job gave up although one disk was back and could be proven whole.

**Cause.** A disk is compared only once the silent primary has been given up, which takes 10 s too. Under a new master both times ran out together.

**Fix.** While that verdict is awaited, the wait is 30 s longer.

**Test.** `GivingUp.AShortWaitLetsALoneDiskBeRead`.
