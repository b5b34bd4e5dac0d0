# Two peers on one machine

In a ring of four or five, every two servers share a shard. After two of five machines were lost, no machine could take a successor, and the job stood still until one returned.

**The rule.** When a shard is down to one machine, a server joins a peer that lacks that shard. A shard admits only one replica from a machine, so its two copies are still on two.

**The first try was taken back.** A server moved on only while its shards had two other copies. A model acting as an independent tester rebooted two of five machines together, and the servers doubled up within about 2 s.
Each of those four was then one of only two copies of some shard, so none could move. Four of five shards kept two copies beside two healthy, empty machines.

**What was missing** was a way to move one of two copies without a moment at which the other's loss ends the job. The files that stay behind can stand in, but only with a commit bound, and that arrived a report after the server was stopped.
Now the server is *withdrawn* first. It leaves the in-sync set, so nothing more can be committed, and keeps running. If the other replica goes now, the withdrawn one leads: it has never read its log back from a disk, so it cannot have been rolled back.
Once the bound is saved, it is stopped. Drains with two replicas move the same way.

**Spin found a fault in the first draft,** which let the longest log lead on the withdrawn replica's word. A primary that is merely cut off can still commit with that replica after it has reported. So only the withdrawn replica itself may lead, in a new term. `LEAD_ON_HEARSAY` keeps the counterexample.

**The price.** The shards that have two copies wait while the server is copied, so a job that is about to end stays as it is.

**Not helped** by this rule were [a ring whose placed servers are in the way](bugs/five-servers-stall-on-two-machines.md), and [one with two replicas](bugs/odd-ring-waits-for-third-machine.md). Each has its own.
