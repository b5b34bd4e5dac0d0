# Agents whose state folders are copies keep the cluster from forming

**Found by** a model acting as an independent tester. Two agents from one image deposed each other's master some 20 times a second.

**Cause.** An agent's name lives in its folder, and a second agent of that name was taken for a restart of the first.

**Fix.** A candidate that has links to both asks the elder whether it still runs. If it answers, the younger takes a new name. If its folder came with replicas, it exits instead and names the cause, since jobs know their disks by that name.
An agent also greets whoever holds a seat in its name.

**Cost.** None.

**Tests.** `tests/bugs/store/cloned-state-folder-stalls-job.py`, and `cloned-agents-count-as-one.py`, which listed none of five agents before.
