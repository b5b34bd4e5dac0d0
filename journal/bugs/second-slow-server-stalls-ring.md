# A second slow server in a ring stalled the job

**Found by** the author of [probation](../probation.md), a model, who listed it without a test.

**How it showed.** We slowed the links to two servers of one ring in the simulator, in 90 combinations: 3 or 6 servers, 0 to 2 free machines, a gap of 0, 10 or 40 s, and five pairs of rates. At the worst rate a commit takes over 10 s, and at the mildest about one. Even with two free machines the job stalled for up to 77 s.

| Cause | Fix |
| --- | --- |
| The first server waited out its 15 s of probation, while its shards could not spare the second. It often passed meanwhile, since a job that crawls is easy to keep up with. Both were then in sync, and neither was last alone. | It moves as soon as one of its shards has waited 2.5 s for a commit. |
| It moved only to a machine without a server, although other rings' machines had room. | While the job stands still, any machine that takes healthy work will do. |
| The second server kept its leads, so the first one's successor had to catch up through the slow link. | A server that is too slow, but cannot be spared, hands over its leads. |
| Healthy backups were replaced as `hung`, up to 12 times, because their answers were queued on the slow primary's link. | A backup that has the entry is not stalled if its primary reports a slow link. |
| The second server moved to the machine that the first had just left, since its share of the waiting was 99% against 93%. Training then yielded to it. | A machine whose server was on probation, or near it, is no spare while it counts as slow. |

| The 75 runs in which another machine had room | Before | After |
| --- | --: | --: |
| Longest stall | 186 s | 33.5 s |
| Runs with a stall of over 30 s | 12 | 1 |
| Runs in which a step took over twice as long a minute later | 24 | 6 |
| Runs that replaced a healthy server | 7 | 0 |

**Left open.**

- Two servers that become equally slow together, with commits of about a second, are never singled out. That is five of the six slow runs. Each measure of the master asks who is last *alone*. In the sixth, the first server is on probation and no commit waits 2.5 s. The one stall of 33.5 s also began with both at once: 13.6 s passed before one was last alone.
- A ring of three machines with no other needs one of the two slow links for every commit, so there it runs at the pace of the better one at best. It keeps the worse one if that slowed later, because the pair cannot swap until the first has caught up on all shards.

**Cost.** With no machine to go to, the longest stall at the worst rate grew from between 41 and 134 s to between 116 and 176 s. Replacing healthy servers had let a step through now and then. Twenty steps took over 200 s both before and after.

**Test.** `TwoSlowServers` in `tests/sim/cluster/probation_test.cc`, with two open cases. The simulator slows only what a server receives, and each connection by itself. None of this was run on real links.

## The log did not say why

A joiner was once put on probation in the middle of its copy, and nobody could tell by which of the four rules. The log's line now ends with the rule, as in "server 1 is put on probation, since shard 0 keeps waiting for it alone, now for 6.0 s". The grounds are not saved, so a new master that extends a probation says only that an earlier one began it. `DecisionLogTest.NamesTheRuleThatPutAServerOnProbation` tests three of the rules.
