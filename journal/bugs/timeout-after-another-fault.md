# A hang just after another fault breaks the fifth promise

**Found by** the simulator, at seed 6398 of 49b7238e. A new master took 10 s to give up a silent machine. A custom worker hung as soon as it could join, and its timeout of 20 s began only then.

**Cause.** Verdicts in series shared one deadline, but `--step-timeout` had been taken out of it.

**Fix.** Past that deadline, a timeout that is meant to fit the promise is 15 s, for one attempt. A step of 15 to 20 s can therefore be cut off once after a fault. Longer timeouts are the user's choice, and are left alone.
