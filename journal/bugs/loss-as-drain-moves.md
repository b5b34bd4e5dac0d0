# With two replicas, a loss just as a drain moves a server ends the job

**Found by** reasoning about the journal's fix for drains, and then shown in the simulator.

**Cause.** The drain stopped the server at once. Its files could stand in only after the other replica had reported a commit bound.

**Fix.** The server is [withdrawn first](../peers-on-one-machine.md), and runs until the bound is saved.

**Cost.** Such a move takes one more report.

**Tests.** `simulate --trial drains`, in which 5 of 8 seeds lost the job before, and the Spin model.
