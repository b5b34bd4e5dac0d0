# Machines that woke one by one held up a new master

- **Found by:** the author of [the fix for returning machines](returning-machines-hold-up-successors.md), a model, who left it as an open test.
- **How it showed:** the master and 60 workers' machines stopped, and one woke each second. After 30 s the workers of the sleeping machines had not been replaced.
- **Cause:** a new master hears its machines one after another, so each first report excuses those that it has not heard yet. That excuse had no end.
- **Fix:** it ends 20 s after the master's start, but only for a worker that the servers miss. That is `kSeriesLimit`: the promise, less the time of one fault for the election and the launch. The earlier attempt ended it after 10 s for everybody, and replaced healthy workers in a slow queue of 19 s. No master can tell that queue from waking machines, but it need not decide before the promise is at stake.
- **Cost:** if a real queue lasts over 20 s and the job stands still for it, workers at its end are replaced although they are healthy. Servers keep their excuse.
- **Test:** `Placement.MachinesThatWakeOneByOneDoNotHoldUpANewMaster`, which failed before and is otherwise unchanged. `Liveness.ANewMasterWaitsForAsLongAsMachinesKeepArriving` still passes. It was not run on real processes.
