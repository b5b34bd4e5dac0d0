# A slow etcd kept a lost master from being replaced

- **Found by** a model acting as an independent tester.
- **Showed:** etcd answered each request after 1.1 s, and the master's machine was lost. Nobody ever claimed the master.
- **Cause:** `Election` set its count of the master's silence to zero after every read that took over a second, or failed. `Seating` did the same for a lost delegate.
- **Fix:** both use `Vigil`. A read counts for at most 0.2 s, plus the rest before it, so 4 s of patience take ten reads however slow they are. A master needs four calls for a save and two for a beat. Only the first outage of a silence starts the count over.
- **A second cause behind it:** the master's saves and beats shared one client, which makes one call at a time. Each waited for the other, and beyond 1.5 s a request, a beat's 6 s could pass in the queue. The resets had hidden that. Beats now have their own connection.
- **Cost:** one more connection and login for each master. With reads of 0.2 to 1 s a claim takes ten of them, where it took 4 s.
- **Tests:** `tests/bugs/store/slow-etcd-never-replaces-master.py`, `election_test.cc`, and `tests/sim/cluster/slow_store_test.cc`, of whose 40 cases 23 failed before.

Seconds until every task had saved eight more steps, in the simulator. Each cell is the worst of four seeds, before and after this fix and those of
[the master's clock](slow-etcd-never-mends-link.md) and [lost requests](lost-etcd-request-stalls-two-minutes.md). A dash is over 200 s.

| Fault | 0.2 s a request | 0.6 s | 2 s | One request in 20 lost |
| --- | --- | --- | --- | --- |
| The master's machine and a worker's | 21, 15 | 70, 37 | –, 129 | –, 16 |
| All delegates and a worker | 18, 17 | 44, 37 | –, 110 | –, 13 |
| A server's machine | 8, 6 | 32, 15 | 102, 45 | –, 5 |
| A link between servers | –, 5 | –, 15 | –, 45 | –, 6 |
| A worker hangs | 55, 25 | 162, 30 | –, 78 | –, 23 |

So a store that stays slow still costs more than 30 s. A takeover is nine calls in series, and a repair several saves. On real processes, the script's job went on after 78 s.
