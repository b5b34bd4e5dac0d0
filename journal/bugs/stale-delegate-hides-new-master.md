# An agent missed the new master behind a delegate without the store

- **Found by:** The simulator, in a seed of `--two-jobs` that has since shifted.
- **How it showed:** The only delegate was cut from the store and from the other machines but one. That one's healthy worker was replaced as lost by the new master.
- **Cause:** The delegate's news is the same as in an outage of the store, in which an agent looks for itself only once in as many seconds as there are agents. If the old delegate reaches any machine that may run the master, it finds the new one and all is well.
- **Fix:** The first 50 agents count as they do when no delegate answers. A delegate without the store also has its news answered. If at most 50 agents do so, and under half of all, it says that it is deserted, and they look for themselves at once. One that keeps more of them still passes for an outage.
- **Cost:** During an outage, 50 agents ask the store about 10 times a second, where it was once, and every agent answers each piece of news.
- **Test:** `StaleDelegate.CostsNoWorkerInASmallCluster` and `CostsNoWorkerInALargeCluster`.
- **Left:** `CrowdedDelegate.CostsNoWorker` is expected to fail. With 40, 55 and 80 agents behind the delegate, 0, 9 and 13 of 20 workers were replaced.
