# Withdrawn servers were never replaced after a change of master

**Found by** a model acting as an independent tester, which read [the fix before it](withdrawn-server-is-never-replaced.md).

**How it showed.** Two of three servers' machines were lost. If the master died between withdrawing those servers and ending them, the job stood still for good beside free machines, in 5 of 6 runs. A pause of the third machine at that moment did the same.

**Cause.** The verdict on a withdrawn server lived only in the master's memory, and was also dropped while the third server was silent. It never came again: no peer misses a withdrawn server, and with most servers silent the master doubted its own hearing.

**Fix.** The saved withdrawal now stands in for a peer's word, as being set aside already did. Nor does such a server's silence make the master doubt its hearing. The remembered verdict on silence is gone. `MayEndServer` still decides whether the server may end.

**Cost.** None known.

**Tests.** `tests/bugs/replicas/new-master-never-replaces-withdrawn-servers.py` and `Recovery.WithdrawnServersAreReplacedAfterAChangeOfMasterOrAPause`, which both failed without the fix.
