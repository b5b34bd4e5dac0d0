# Exports that hung together were replaced one at a time

**Found by** a model acting as an independent tester. Three hung exports cost 54 s. In the simulator, twelve had not ended after 200 s.

**Cause.** The first is cut off as a trial, in case the fault is in `--out`. But its shard passed to a server whose own export hung, and waited behind that one, so the trial showed nothing.

**Fix.** A shard that waits behind such an export goes to a replica that is free. [Once its part is finished](slow-exports-thrown-away.md), so do the other shards of servers whose export has outlasted the cut. All such servers that still lead are then replaced together. A shard's last replica first waits up to 10 s for the others.

**Cost.** None. An outage of `--out` still costs three replacements.

**Tests.** `tests/bugs/hangs/three-hung-exports-take-a-minute.py`, and `Stalls.ExportsThatHangInEveryServerCostOneVerdict` in the simulator.
