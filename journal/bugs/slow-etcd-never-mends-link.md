# A slow etcd kept a broken link from being mended

- **Found by** a model acting as an independent tester.
- **Showed:** etcd answered after 0.6 s, and a link between two servers was cut. The job stood still for good beside a free machine.
- **Cause:** a save of over a second counted as an outage, which voided all that had been heard before it. So no cut ever got older than a second.
- **Fix:** the listening clock rests during such a save, and voids nothing. Deleting the reset alone would be wrong in two ways. Reports give lengths in real time, so `ListeningClock::Before` takes the rests out of them. And a process may have been out of touch during a rest, so a contact's steadiness counts the rests too. A custom worker's timeouts run on through them.
- **Not built:** letting the clock run while the store is slow. Orders wait for saves, so the master would time launches that it had not yet sent. And a disk that stalls under a local cluster would get its servers replaced.
- **Left:** the search for a slow process still starts over after each rest, so nothing is moved as `slow` while every save takes over a second.
- **Cost:** none known.
- **Tests:** `tests/bugs/store/slow-etcd-never-mends-link.py` and `tests/sim/cluster/slow_store_test.cc`, with [these figures](slow-etcd-never-replaces-master.md).
