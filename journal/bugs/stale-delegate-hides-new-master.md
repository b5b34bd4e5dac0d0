# An agent missed the new master behind a delegate without the store

- **Found by:** The simulator, in a seed of `--two-jobs` that has since shifted.
- **How it showed:** The only delegate was cut from the store and from the other machines but one. That one's healthy worker was replaced as lost by the new master.
- **Cause:** The delegate's news is the same as in an outage of the store, in which an agent looks for itself only once in as many seconds as there are agents. If the old delegate reaches any machine that may run the master, it finds the new one and all is well.
- **Fix:** The first 50 agents count as they do when no delegate answers. A delegate without the store also has its news answered. If at most 50 agents do so, and under half of all, it says that it is deserted, and they look for themselves at once. One that keeps more of them still passes for an outage.
- **Cost:** During an outage, 50 agents ask the store about 10 times a second, where it was once, and every agent answers each piece of news.
- **Test:** `StaleDelegate.CostsNoWorkerInASmallCluster` and `CostsNoWorkerInALargeCluster`.
- **With a crowd:** With 40, 55 and 80 agents behind the delegate, 0, 9 and 13 of 20 workers were still replaced. Agents already took a later record of the delegates from any news, but the stale delegate never got one. Now the first agent that reads a change sends it to that delegate, whose news then leads the others to the new seats without asking the store. Lookups during an outage also begin at once, at the same mean rate: they used to leave the first third of their turns empty, which was 24 s for 120 agents. `CrowdedDelegate.CostsNoWorker` replaces none behind 80. The two changes were not measured apart.
