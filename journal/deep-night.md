# The deep night on real machines

## Questions for an eighth

On one machine a round trip shares its cores and its one disk with every replica, so it cannot answer these:

1. With real links and twelve disks, what does a step wait for: its turn, the network, a sync, or a core?
2. Do two lanes shorten the trip enough to matter, where a byte costs 3 ns at each end?
3. How many workers, and how many threads each, fill a machine of eight cores?
