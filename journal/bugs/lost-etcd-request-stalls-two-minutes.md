# One lost request to etcd stopped all repair for two minutes

- **Found by** a model acting as an independent tester.
- **Showed:** a proxy in front of etcd forgot its connections without closing them. A worker that was killed 10 s later was not replaced for 111 s.
- **Cause:** a member is asked nothing while it has a request, and a request lived for two minutes. With one address, a process sent nothing at all.
- **Fix:** a request is dropped with its connection once it has outlasted its own timeout by a grace: eight times the member's last answer, within 2 to 12 s. A login lives for 15 s, and twice as long after each drop. A dropped write stays in doubt, like any that timed out.
- **Tried first:** a grace of 2 s that doubled with each drop. That fed a swamped etcd. In the simulator, 1,000 agents that start at once against a third of a core took 55 to 74 s, where they had taken 45 to 47. So a member that has never answered gets 24 s.
- **Cost:** those agents take 47 to 51 s.
- **Tests:** `tests/bugs/store/lost-etcd-request-stalls-two-minutes.py`, and the lossy cases of `tests/sim/cluster/slow_store_test.cc`, which run a model of this client.
