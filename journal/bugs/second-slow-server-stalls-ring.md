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

**Real links showed a sixth cause, and that the first five fixes had made one case worse.** The simulator slows only what a server receives, but a real link is slow both ways. With two links of 1 Mbit/s, the job had made 0.3 steps a second. Now the first server moved, and the job made about 0.1. The second server still led the first one's shard. Its backups got its entries slowly, so they reported slow links, and the lead never went back. With two shards behind one link, neither was last alone. So a lead now goes back to a server that reports a slow link if the primary reports one too. The job then regained its speed in 9 of 9 runs. In the three whose logs we read, that took about 30 s. No step took over 12 s.

**Left open.**

- Two servers that become equally slow together, with commits of about a second, are never singled out. That is five of the six slow runs. Each measure of the master asks who is last *alone*. In the sixth, the first server is on probation and no commit waits 2.5 s. The one stall of 33.5 s also began with both at once: 13.6 s passed before one was last alone.
- In 3 of those 9 runs a healthy worker was replaced once, as `unreachable` from a slow server.
- The moved server is copied partly through the second slow link, unless that server hands over its leads first. That needs a commit that waits 4 s for it alone. We tried only small shards.
- A ring of three machines with no other needs one of the two slow links for every commit, so there it runs at the pace of the better one at best. It keeps the worse one if that slowed later, because the pair cannot swap until the first has caught up on all shards.

**Cost.** With no machine to go to, the longest stall at the worst rate grew from between 41 and 134 s to between 116 and 176 s. Replacing healthy servers had let a step through now and then. Twenty steps took over 200 s both before and after.

**Test.** `TwoSlowServers` in `tests/sim/cluster/probation_test.cc`, with two open cases. `tests/bugs/ailing/second-slow-link-holds-job.py` has the real links, and fails without the fixes.

## The log did not say why

A joiner was once put on probation in the middle of its copy, and nobody could tell by which of the four rules. The log's line now ends with the rule, as in "server 1 is put on probation, since shard 0 keeps waiting for it alone, now for 6.0 s". The grounds are not saved, so a new master that extends a probation says only that an earlier one began it. `DecisionLogTest.NamesTheRuleThatPutAServerOnProbation` tests three of the rules.
