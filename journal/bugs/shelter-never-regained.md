# A spread shard never goes back to a machine without workers

**Found by** a model acting as an independent tester. After two reboots a shard stayed on three workers' machines, and their preemption destroyed it.

**Cause.** The rule was a weak preference, and held only when a server was placed.

**Fix.** A machine without workers that has a core for the server now ranks above domains and above sharing. A shard that has none moves a backup there as soon as it can.

**Cost.** Such machines are shared by more servers, up to one for each core.

**Tests.** `tests/bugs/placement/shelter-never-regained.py`.
