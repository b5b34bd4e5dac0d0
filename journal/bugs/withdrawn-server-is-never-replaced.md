# A silent server is never replaced once it is withdrawn

**Found by** three existing scripts, after 9b992202. When two servers of a shard were lost at once, the job stood still for good with one copy.

**Cause.** The new rule first withdraws such a server, and ends it once the other replica has reported. But no peer misses a withdrawn server, and with most servers silent the master doubts its own hearing. So the verdict never came again. Seats also kept no room for a server that was only withdrawn.

**Fix.** The pending verdict stands while the server stays silent, and ending it is still for `MayEndServer` to allow. A withdrawn server counts as one that needs a machine. No tester has tried this.

**Cost.** None known.

**Tests.** `suspension-ends-last-replica`, `grown-job-leaves-servers-no-room`, `last-ring-lands-in-one-zone` and `Seats.TasksBeyondTheLeastMakeRoomForServersThatAreLostOrDrained`. The simulator missed it in 8,000 seeds, since it brings machines back before it demands progress.
