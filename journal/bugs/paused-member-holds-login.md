# A member of etcd that paused during a login held the process for two minutes

**Found by** a model acting as an independent tester, at 317b653. `train` failed beside two healthy members.

**Cause.** While a login was in flight, no other member was asked anything, so that a slow etcd gets no more logins.

**Fix.** A login holds the others up for 8 s. It then stays in flight, and another member is asked.

**Cost.** A process may have one login in flight at each member, where it had one in all.

**Test.** `tests/bugs/store/paused-member-holds-login.py`, which fails without the fix.
