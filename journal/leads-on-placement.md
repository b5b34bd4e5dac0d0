# Leads on placement and slow disks

A tester (a model) read 0ac20524 and 64295626, and had no time to run these.

| Where | Suspicion | How to try it |
| --- | --- | --- |
| `Supersede` | [A moved task that hangs](bugs/task-moved-for-spare-hangs.md) fails the job at `kTimeoutsInARow`. | Give that script a short `--start-timeout`. |
| `HasOnlyBadLodgings` | A task tries every bad machine before it takes its room back. | Let four machines join whose workers crash after 10 s. |
| The same | A cut after the move never returns the room. | Cut the new machine from the servers, but not from the master. |
| The same | Two crashes on a proven machine evict a replica too. | Let a worker exit twice after it joins. |
| `Place` | Nothing is placed for up to 10 s while `rearranging_` is set. | Stop the leaver's peer, and kill an unrelated worker. |
| `NeedsItsDisks` | It can discard a rebuild. | Pause both in-sync servers for 11 s, while the third rebuilds and its old disk is back. |
| `LogTurns` | One long write switches the turns off until a write is quick. | Add one write of 8 s to the scripts of two slow disks. |
| `MostEntriesAhead` | Sums of 16 KiB already forgo early sealing. | Run those scripts with workers that push 5,000 keys a step. |

Two more were seen without a script. Before 64295626, a disk whose syncs took 3 to 10 s was never dropped in three runs of one harness, and always in five of another. And in the simulator, a very slow third replica paused a worker with large steps for up to 124 s.
