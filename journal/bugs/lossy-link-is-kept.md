# A lossy link between servers was kept, and the job crawled

**Found by** a model acting as a tester of the fixes, at e622a6e. With half of the large packets lost, tasks stood still for 15 to 34 s, against 3 to 13 s before. The fix of congested-link-replaces-server caused it.

**Cause.** Each silence got its 6 s anew, and a few bytes end a silence.

**Fix.** Two machines get those 6 s once in 30 s.

**Cost.** A healthy link that stalls for over 1.5 s twice, 6 to 30 s apart, still costs a server.

**Test.** `Links.AStreamThatKeepsStallingIsGivenUp`, which fails without the fix. Random losses on real processes gave no steady verdict.
