# Leads on placement and slow disks

Models read these in 0ac20524, 64295626 and their fixes. None was run on real processes.

| Where | Suspicion | How to try it |
| --- | --- | --- |
| `HasOnlyBadLodgings` | Two crashes on a proven machine evict a third replica for five minutes. | Let a worker exit twice after it joins. |
| `ReviewServer` | A server that is set aside never has room made for it. | In `room_test.cc`, freeze the lost machine instead of restarting it. |
| `Place` | Nothing is placed for up to 10 s while `rearranging_` is set. | Stop the leaver's peer, and kill an unrelated worker. |
| `LogTurns` | One long write switches the turns off until a write is quick. | Add one write of 8 s to the scripts of two slow disks. |
| `MostEntriesAhead` | Sums of 16 KiB already forgo early sealing. | Run those scripts with workers that push 5,000 keys a step. |

Two more were seen without a script. Before 64295626, a disk whose syncs took 3 to 10 s was never dropped in three runs of one harness, and always in five of another. And in the simulator, a very slow third replica paused a worker with large steps for up to 124 s.

`NeedsItsDisks` was suspected of discarding a rebuild while both in-sync servers are paused. It did not in eight staged cases: once two replicas may commit, the third's old disk is no longer listed.

A machine that dies whenever a moved task starts there is not blamed for the move, which may therefore repeat. That was read in 8a247d48, and not tried.
