# Rejected: acknowledging each step from an archive

This was the first design for surviving the loss of a whole shard. It was modelled and costed, but never built, and [continuations](continuations.md) were chosen instead.

It would lose no acknowledged update with a shard, and would restore one in about 20 s. But it writes 4 to 8 GB/s and 1.9 TB a night, over the network that limits our speed. It also stops training whenever storage does, and many users have one web server or NFS.
Save points would average under 0.5 GB/s, and the updates that they miss come from logs that can be read again. The rest of this entry is the proposal as it stood.

## The proposal

Each primary streams its log and checkpoints to object storage, the *archive*. **A step is acknowledged only once the archive holds it.** Reads still see a step once the replicas have committed it, so a round trip does not wait for storage.

Workers already keep unacknowledged steps and send them again, and a new attempt already redoes steps that only some shards have. So a shard that loses every replica is restored from the archive, and today's protocol supplies its last second or two. No acknowledged update, clock or grant goes back. The two lanes and the network's blocks are ordinary steps, and need nothing new.

## The protocol

An entry is *committed* as today, and *saved* once it is also archived.

1. **Claim.** A new primary writes an empty file named for its term, and only then lists the shard's folder.
2. **Adopt.** The archive counts as one more replica. The primary takes its own log or the archive's best gapless one, whichever ranks higher by term and index, and appends its opening entry.
3. **Upload.** It writes a segment every half second, or at once if someone waits. A segment's name holds the writer's term, and its head names the entry before it. Uploads begin where the archive can supply this primary's own log.
4. **Check.** After an upload it lists the claims. If none is later than its own, the gapless uploads are archived, provided that they include an entry of its term. This fences a paused primary without conditional writes or the master.
5. **Answer.** `saved_steps`, every Welcome, and the echoes of fences, joins and retirements come from the saved ledger.
6. **Clean.** It deletes what a snapshot covers only when that snapshot's entries are saved, and a check after its upload has passed.
7. **Go on alone.** A primary without an in-sync backup commits what is on its own disk and archived. The archive is its witness, so the shard's size does not matter.
8. **Restore.** When a shard has no in-sync replica, the master appoints any server at once, preferably one with a disk. Empty, old and rolled-back disks all pass through rule 2.
9. **Hold joiners higher.** After a restore, a shard holds a joining task no lower than its highest clock plus `kMaxUnsavedSteps`. Otherwise the task could start below a clock that an earlier read needed. The master postpones new joins until the clocks pass that floor, but one under way must wait for it.

A read may thus show an unacknowledged update that a restore takes back. It returns unchanged if its worker lives, and is otherwise computed again. Built-in trainers and PyTorch modules accept that, and their report lists each restore.

**Custom workers get commits that wait for the archive,** by rule 7's code, unless they ask for early reads. Nothing that they saw is then taken back, whether or not they use `Feed`. The price is at most `staleness` + 1 steps for each round trip to storage.

## What holds for which fault

| Fault | Acknowledged updates | Promise 5 |
| --- | --- | --- |
| One server, or the master | They survive, and so does all that was read. | It holds. Failover gains four storage calls. |
| Two replicas of a shard | They survive. | It holds at any size, with slower commits during the copy. |
| All replicas, or a power cut with any disks missing or rolled back | They survive. | It holds for shards up to about 1 GB. |
| Storage is unreachable | They survive. | **Training stops within seconds,** and resumes with the storage. |
| Storage loses the archive | They survive on the replicas. | It holds once a snapshot is uploaded. |
| The archive and all replicas | They are lost. The job fails if the store or a worker remembers them. | It does not apply. |

Promises 2 to 4 hold throughout. The archive protects neither etcd's data nor a model against bad input.

## Costs at full size

These are calculated for 100 shards of 0.7 GB, 78 bytes of log a row (`journal/disk.md`), a snapshot for each 0.7 GB of log, and 100 MB/s to and from storage. None was measured.

| | 27 million rows a second | 50 million |
| --- | --: | --: |
| Upload from each machine, half of it snapshots | 42 MB/s | 78 MB/s |
| Written in a night of 12 billion rows; kept at once | 1.9 TB; 240 GB | The same |
| Time that a worker's 128 MiB of unsaved steps cover | 6 s | 3 s |
| Read to restore a shard: mean, worst | 1.3, 1.6 GB | 1.5, 1.8 GB |
| Stall, with 3 s for verdicts and 3 s for sending again | 19 to 22 s | 21 to 24 s |
| Rows recomputed if 20 workers die too, at 1.5 s of lag | 8 million | 15 million |

A random fifth then costs such a stall in 23% of draws, and otherwise only the verdicts. If two thirds vanish, about 30 shards are restored side by side on 33 machines. Storage must take 4 to 8 GB/s in all, which is the main risk.

## The alternatives, as this proposal saw them

- **Snapshots alone, with one shard trained again.** Minutes of acknowledged updates would be replaced by other values. Ledgers would need every step's rows since the snapshot, the master every grant, and workers a mode for replay. Meta's CPR simply drops such updates, which promise 2 forbids.
- **Rolling all shards back to a save point,** as Flink, Check-N-Run and Gemini do. A save point every five minutes costs only 2.3 MB/s a machine, and redoes about 160 s. But it loses what was confirmed, and with clocks continuing upward, reads lack updates that promise 3 guarantees. It is honest only as a new job, which is the fallback if stage 1 fails.
- **A log-only witness,** like Aurora's tail segments. It needs the archived base anyway, adds a kind of disk to recovery, and is preempted like any machine. Neon and Socrates acknowledge from a separate log tier and archive later. Our only dependable tier is the storage.
- **Many small shards,** as in Aurora and RAMCloud. They rebuild quickly, but once scattered, nearly every lost fifth takes one whole. Batching would also rewrite the data path.
- **Committing on two of three.** With the archive this could no longer lose an acknowledged update. But its gain was within the noise (`journal/server-cost.md`), and in a ring the slow machine also leads a shard.

## Resizing, and jobs that run for weeks

To shrink, keep the shards and stack their servers: 33 machines need about 9 GB each. To grow, unstack them, and double the shards before one passes 1 GB. Two hundred servers cost 2% (`journal/deep-night.md`).

Doubling and publishing from a running job both need a *cut*, at which all ledgers are equal. The master tells workers to send no new steps, apart from those to redo. They flush the rest, the master compares the ledgers, and it gives up after 5 s. Logged sums mix many steps, so no cut can be made from the logs afterwards.

To publish, each shard begins a snapshot, and training goes on after about a second. To double, shards export, and their successors import the rows and the same ledger, in about 20 s. Cuts are not modelled yet. An endless job also needs a growing list of splits, and reuse of its 15,000 task numbers.

## The stages

Paths without a top folder are under `src/core`.

**1. Write the archive, and rely on nothing.**
- Add a blocking `Archive` port to `protocol/ports.h`. Implement it in `src/cli/commands/server_command.cc`, and with delays, outages and late writes in `tests/sim/world`.
- Add `storage/archive_files` for names and for choosing a log, and `replica/archiver`, whose states are claiming, listing, uploading and deposed.
- `replica/replica_storage.cc` keeps unarchived log on every replica, and `replication.proto` carries the saved index.
- `src/registry/model_io/cleaning.cc` removes a finished job's archive.
- The simulator's audit restores from the archive and compares. Then run the full night. Go on only if it slows by under 10%, and the slowest 1% of steps are archived within 2 s.

**2. Acknowledge from it, and restore.**
- `replica/primary.cc` gains a third ledger and `AfterSaved`, which `read_service.cc` uses for `saved_steps`.
- `replica/replica.cc` gains an adopting state before `Primary`, fed through `checkpoint_loader.cc`. `ledger.cc` and `changes.cc` record rule 9's floor.
- `master/safety/recovery.cc` appoints without proofs. `master/state/reports.cc` and `master/judgement` learn a wait for storage.
- `replica/replicator.cc` gets the commit that waits for the archive, for custom workers.

This would end the losses of a whole shard, of a lone disk and of two rolled-back disks.

**3. Go on alone.** Change `Replicator::Commit`, `MayCommit`, `master/safety/membership.cc` and `ending.cc`, and let placement spread restores. This ends "A large shard with one replica" and the wait for a stopped last replica.

**4. Delete.** Require an archive on clusters, and keep only the proof that all disks are back, for local jobs. Remove commit bounds, withdrawal, `on_hold`, `sync_note.h`, the 8 s grace, `MustYield`, twins, `master/stored_files` and `src/cli/roles/handover*` and `parcels*`. That is over 1,000 lines, most of `docs/reference/recovery.md`, and most of `RECOVERY` in `spec/shard.pml`. Jobs of earlier releases must finish first. If some cluster's storage cannot carry the log, skip this stage and keep today's rules as an option.

**5. Cut and publish.** Add `master/safety/cuts`, and a hold in `session/session.cc`.

**6. Double the shards.** `protocol/shard_map.h`, the master's state and the archive's names gain a layout number.

## Traps

- `ReplicaStorage::KeepThrough` fails a replica that has applied entries which its primary lacks. Above the saved index it must start over instead.
- `RaiseCommitIndex`, `lost_through` and `CountRows` must follow saved entries. Otherwise `FindShortfall` refuses a sound archive. Keep that check, since it notices a damaged one.
- `ShardLink` probes after 0.6 s without an acknowledgement, and the master blames silent shards. An outage of storage must replace nobody. A primary that alone cannot reach it must hand over its lead.
- The slowest of 100 uploads holds every worker's window. Repeat a slow upload with the same name and bytes, and raise `kMaxUnsavedBytes`. Jobs with over about 40 steps a second for each task also need a larger `kMaxUnsavedSteps`.
- `deploy/storage.sh` spreads files by redirects, which the first host's index does not show. Redirect each shard's whole folder. Listings must never be cached.
- A lost ring's three shards must be restored on three machines. One machine would need 50 s.
- A lone survivor uploads three logs, 63 to 117 MB/s, so it should put off snapshots. Under sustained overload, training must slow until they are uploaded.
- A ring that had only paused may return during a restore. Give it a newer term.
- A model's export omits Adam's moments, and its import expires rows. Doubling must keep both.

## The models

Three Spin models are in [models](models). Each holds, and each switch in its header breaks it.

| Model | What it covers | Switches |
| --- | --- | --: |
| `archive.pml` | Three primaries that may all still run, any disks, and listings that race with deletions. | 12 |
| `resend.pml` | Two shards that are restored at any moment, three attempts, and each row once. | 5 |
| `join-after-restore.pml` | Rule 9, on top of `join.pml`. | 11 |

The first found a mistake in rule 3. Uploading from where two logs part leaves a hole if a snapshot spans that point (`UPLOAD_FROM_FORK`). The models say nothing of time, and the spans of `lanes.pml` were not checked together with restores.
