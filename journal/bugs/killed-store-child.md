# Killing `train`'s `nightjar-store` child ended the command

**Found by** the audit's random kills, in 16 jobs of 37.

**Cause.** A call to the embedded store failed if its child had ended, and submission does not retry.

**Fix.** The call is made again on a new child, up to three times. A repeated write that finds its own value has succeeded, as with etcd.

**Cost.** None.

**Test.** `tests/bugs/store/killed-store-child.py`, which fails without the fix.
