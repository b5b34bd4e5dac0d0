# A job stood still where room took several moves

- **Found by:** The simulator, with `--weather lasting`. It was 1 seed in 3,000.
- **How it showed:** After two or three losses among machines that just fit, a shard or a task had no place for good.
- **Cause:** A clearance looks at one machine, withdraws one server, and never puts a server beside a peer.
- **Fix:** [A search](../placement-by-need.md#the-search) for any placement that works.
- **Cost:** Up to one bounded search a second, while a job stands still for want of room.
- **Test:** `Placement.TwoServersWithOnePeerEachLeaveAMachineThatATaskNeeds`, and the sweep of that weather.
