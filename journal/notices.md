# A machine with notice is already lost

## The problem

On twelve real machines a ring got 30 s of notice. No server moved, although nine machines had room, and no save point was begun, so 416 million rows were trained again. Testers, all models, then showed 13 ways to lose a shard to a notice or to one host's crash. They had one cause: a draining machine counted as a replica's place until it was gone, and so did an agent on its peers' host. Everything that makes room began only after the loss.

A first cure made those 13 scripts hold. A new tester then showed nine more losses in it. Each bug has a file in [bugs](bugs), named after its script.

## The rules

| Who | The rule | Where |
| --- | --- | --- |
| The planner | A server on a draining machine is lost. It gets the search for room at once, and may join a peer. | `planner.cc`, `arrangement.cc` |
| | A shard on fewer than two machines takes room for today's bytes if there is none for the plan. Its only copy even comes before a task. | `MakeRoomForShard`, `Needs::Today` |
| | A copy that clearly outlasts the notice starts again on a machine that is not known to be as slow. | `notices.cc` |
| | A shard on one host gets another. | `LeaveOnlyHost` |
| The master | Unless a copy is sure to be in time, the job pauses near the notice's end and saves. | `last_cut.cc` |
| The scheduler | A loan counts once its agent has come. Each job gets two hosts and two domains. | `scheduler.cc`, `division.cc` |
| The agent | It stays while its job may have no other master. A job without a master is handed over by today's bytes, beside a peer if need be, and with its proof. | `agent.cc`, `handover.cc` |

None of this changes when a live server may end, or how a shard recovers. Every move still passes [the one rule](ending-a-server.md), and a last save point passes the ordinary check of a cut.

## Choices

### Today's memory

| Option | Verdict |
| --- | --- |
| Keep the planned memory, since too little can kill a neighbour. | A kill loses no update, and a lost shard does. |
| Always go by today's size. | Servers would take small machines while workers could have made way on large ones. |
| Try the larger of the two sizes first, then the smaller, and move on once there is room. | Chosen. |

Disk goes by the size of a snapshot, which leaves out rows that were never pushed to. The first version went by the tables' memory, which for a dense table is its planned size, and `suspended-job-wants-planned-size` still failed.

The cost is that a machine may be overfilled until another comes. A worker that restarts on such a machine is placed by the planned sizes, and may then wait for room.

### When to pause

| Option | Verdict |
| --- | --- |
| For 26 s from 2 s after the notice. | The first cure. With the 120 s of the shipped unit, the last 92 s were lost. |
| Until the notice ends. | It stops the job for two minutes, though a successor usually comes. |
| For the last 26 s, which agents now report. A long notice also gets an ordinary save point at once. | Chosen. The early one is for machines that go sooner than their agents were told. |
| Also when a notice will leave a shard with one replica. | Not built. A lone primary now makes its part when its own notice comes, which pauses nothing more. |

A copy prevents the pause only while it needs under half of the time left, and over 10 s are left. So a copy of 13 s in a notice of 20 s now pauses training, where it used to go on.

### When to give up a copy

The first cure moved a copy once, if after 5 s it would take over 30 s more. We replaced the 30 s with the time left, judged each shard by itself after 2 s, and allowed repeated moves. **That lost a shard that would have been saved.** On overloaded cores, `scheduler-waits-out-half-the-notice` had a copy of 13 s with 17 s left. It was moved after 3 s, and again after 6 s more. The shards share the joiner's link, and bytes are confirmed in large pieces, so a short look at one shard says little.

The pace is now that of all the server's shards together, and the estimate must exceed the time left by a factor of 1 + 5 s / (the time measured).

We also first kept a late server in place if it had already caught up on another shard. Seed 81 of the elastic oracle lost a shard that way. Since a job cannot do without any one shard, there is nothing to protect.

## A ring whose copy cannot finish

A server has one attempt at a time, so [one link must carry a whole server](one-planner.md#when-a-whole-ring-gets-notice). That stays, and `ring-outlasts-its-notice` still shows it. But the primaries can upload a save point side by side, each a part of the data, and they now do so beside the copy. In `late-copy-loses-rows`, the first cure trained 7,600 of 7,600 rows again, and this one trains none again. The job still waits for its machines before a continuation takes over.

## The oracle

`simulate --weather lasting --damage notice` gives 20 s of notice to all or most of a shard's machines. Some seeds add a crash just before, notice to the masters' machines, a second wave for a successor, slow machines, small disks, or shards at a tenth of their plan. With `--two-jobs`, the other job's agents cannot come free in time.

If the quick machines that stay could hold two replicas of every shard, none may be lost. Otherwise, a job with save points must have one with every step that was acknowledged.

It found that a late copy needs the search for room too, the case of seed 81, and that a shard with two replicas could make no last save point once its primary had left (seed 82000399).

One sweep of new seeds, from 82000000, ran before the last of those fixes:

| Job | Seeds | Failed | Why |
| --- | --: | --: | --- |
| Fixed size | 3,000 | 7 | One was seed 82000399. In six, the oracle had counted two servers of a ring of five as two replicas of every shard. They pass now that it counts four. |
| Elastic | 1,500 | 4 | One passes with that count too. In three, copies were late on quick machines as well. We traced one to slow simulated disks, which wrote each piece of 200 bytes by itself, so the oracle's disks are now always quick. |
| Spread | 1,000 | 0 | |
| Beside a second job | 500 | 0 | |

Since then only CI's 850 seeds have run, and they pass.

`--damage uneven-notice` gives notices of 20, 35 or 60 s, up to 40 s apart, mostly with nowhere to go. The masters' machines may get them too, idle machines may come late, and the master may be killed in the last 4 s. At 8b155522 it lost steps in 14 of 200 seeds. Its first form, with the spare machines of the other oracle, lost none in 300: a server nearly always found room.

The simulator's agents hand over no files, and each is a host of its own. So only scripts and unit tests cover jobs without a master, and hosts.

## What remains

- The copy in three pairs, which `ring-outlasts-its-notice` demands, is still not built. It needs two live attempts of one server in a shard's configuration, which now names servers and has one address for each.
- While a long notice waits for its pause, the job makes one early save point, and no routine ones. We read that in `Cuts::Review`, and did not test it.
- A copy is judged at its receiver. If the sender's link is the slow one, the lead does not move to a quicker peer, and only the save point helps.
- A lone replica makes a part only if it led the shard when that could last commit, since it cannot tell which of its last entries are committed. So of a shard's last two replicas under notice, the backup leaves first. But after two crashes that include the primary, the survivor's notice gets no last save point.
- A job without save points has no last resort. Nor has one whose last machine for masters goes without notice.
- A suspended job whose files are all on one host gets no twin on another.

## The finer rules

The manual states the rules that a user needs. These complete them.

A draining machine counts as lost already, so [room is made](one-planner.md#the-finer-rules) for its servers at once. A server leaves as soon as its shards can commit without it, so servers that share no shard move at the same time.

If all machines of a shard have notice, the server that has least time leaves at once, even if a task must give up its room. A ring of four or five waits for that copy. A copy that would clearly outlast the notice starts again on another machine.

Training pauses for a last save point before a notice takes all replicas of a shard. The pause begins 26 s before the end, or earlier if save points are slow. It goes on once another machine has taken over. If none does, a [continuation](../docs/reference/continuations.md) lacks no step.
