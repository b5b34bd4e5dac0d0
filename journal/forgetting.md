# Forgetting values

**The problem.** After a user's rows were removed from the logs and the nights were replayed, the user's row was still in the model, since it came from a night before the replay. Every kept version held it too.

## New versions, or the same ones

| Option | Verdict |
| --- | --- |
| A list of forgotten keys, which scorers obey | It keeps the rows, and adds a list of exactly those who asked to be forgotten. |
| Publish one new version, and drop all others | No rollback is left. |
| Write each version whole, without the rows | 24 hourly deltas would become 24 whole models. |
| Rewrite each part by itself, under the same version and job | Chosen. Deltas stay deltas, a shared base is rewritten once, and a part without the keys is only read. |

A job's id no longer names its weights, so `Series.forgotten_at` tells revisions apart. Scorers compare it. So does a replica that reads its parent again: it would otherwise start from other weights than its peers.

## Without a lock

Cleaning rests on one rule: a file of an old job that no kept version names is never needed again, however stale the cleaner's view. Our first plan gave the new parts their old job's name, which breaks that rule: a paused cleaner would delete them after the swap. So `forget` acts as the newest job, with a candidate's claim, and names its parts accordingly.

Its swap of `report.json` raises the folder's generation. That overtakes every job under way by the existing rule, and makes their save points dead files. A job that begins *during* the command is newer still, and has the old weights. It is stopped at publication, because its parent's `forgotten_at` is later than its own.

We planned a second rise of the generation, to remove such a job's files at once. It could delete the parts of a second `forget` that was about to swap them in, so it was dropped.

If a job publishes first, `forget` starts over: see [taking turns](#taking-turns).

## Where values hide

| Place | Treatment |
| --- | --- |
| Counts of ids without a row | An entry stands for a range of hashes, so each entry whose range has a forgotten id goes. |
| A base's matrices that no delta builds on | Dropped. A hashed matrix may have grown since, and its old size is recorded nowhere. |
| The level table's probe | A row's other columns may tell whose it is, so the whole row is replaced by a copy of another. Dropping rows would shrink the probe for good. |
| `zeros` | An empty list changes the score of every unseen value, so a last entry is replaced by a random one. |
| Kept ratings | They become zeros, so that the copies still add up to the series' rows. A refit no longer falls back on old logs, which may not have been scrubbed. |
| Crosses | Refused. A key is a hash of two values, and the other one is unknown. |

## Times

The models of [the hourly jobs](only-new.md#times), on three cores of a machine at a load of about 170, with the files in its cache. One run each.

| Seconds | 5 versions, 40 MB | 5 versions, 105 MB | 28 versions, 218 MB |
| --- | --: | --: | --: |
| 1,000 values | 0.45 | 0.58 | 1.8 |
| 100,000 values | 1.2 | 1.3 | |
| The same again, which only reads | 0.46 | 0.52 | |

The second model had ten times the rows, but only 2.4 times the ids. Each part with one of the values is written and read back once, so the folder needs room for twice its size.

## A trial of the races

For 70 s, two loops of `forget`, one of hourly `deep` jobs, one of rollbacks and one of `predict` shared a local folder. All 45 forgettings, 11 rollbacks and 963 predictions succeeded, and no file had a forgotten key at the end. Of 55 runs of `train`, 21 succeeded and 5 were refused with exit code 3. The other 29 exited 1: 23 were overtaken, and in 6 a server failed as it loaded its shard.

The times and that trial are from before the next three sections.

## The proof

Testers found users left in buckets, crosses and other spellings, each time with exit code 0. The keys to remove came from a second implementation of the model's format, and nothing compared it with the first.

Before any swap, each version and its revision are now loaded with the scorer's code, with only the rows that the check needs:

1. A row with each value is encoded as a scorer would, and the model's own `Batch` lists its keys. Those that an empty or unseen row does not read must have no weight in the revision. Comparing scores with an unseen value's would not do, since an unseen value of `deep` is its own noise.
2. The rows of the level table's probe that read no removed key must score the same, to the bit. `mf` has no probe, so this step checks nothing there.
3. No feature of the values may be anywhere in the report, as a decimal or inside base64. This needs no list of fields, so it also covers those that are added later.

A PyTorch module gets only the third step, since only its own code can score it.

On a `deep` series of six versions and 20 MB, on four cores of a busy machine, three alternating runs took 0.20 to 0.22 s for 1,000 values before and 0.41 to 0.43 s after. For 100,000 values they took 0.7 to 1.2 s and 1.0 to 1.5 s. A large model was not timed. Each version's hashed weights are read twice more, so a chain of deltas of `lr` will cost most.

## Taking turns

A lock would stop everything behind a paused process, so the swaps stay the only guard, and every wait ends by itself.

| Meeting | Rule |
| --- | --- |
| A new command finds another's claim | It gives each version's file a new text, which makes the other's swaps fail, and removes the other's unused copies. Waiting first would cost each repeat after a crash a timeout. |
| A command has lost a race | It waits for the others, for up to twice its own longest pass and 10 s. Without that, two would evict each other for ever. At first two losers also waited for each other's claims, and six commands took 16 s. A loser now marks its claim as ended, and they take 6. |
| A job has published during a pass | The next pass asks new jobs to wait, for the same time. So frequent jobs can no longer starve it. |
| A job is under way at the swap | It fails. It now ends at its next save point, which it removes, and does not write the values to `--out` again and again. |

We also designed a pass that keeps its copies for the next one, and dropped it on paper. The copies would carry an older generation than the job that had published. That job's cleaning could read `report.json` before the swap and the listing after the claim had gone, and would then delete the current version's parts.

## What stays open

- **The job under way loses its work.** Its servers hold the values, so its parts would have to be reduced as they are published. The folder would have to keep the forgotten keys until then, which is the list that we rejected above, and a delta's parent would have changed under it. We did not build that.
- **Copies in a doubled table.** A doubling copies each weight to two keys, and the other key then belongs to other values, which train it on. After several doublings, removing all copies would zero the weights of that many further values for each forgotten one, against the promise that others score as before. Removing only the copies that nothing has trained since needs a record for each weight.

Each has a test in `test_forget.py` that is expected to fail.

A tester also showed that a cross is missed if release 2f8793e8 trained it from a signed URL and dropped it, since that night recorded no options. Refusing every such series would refuse many that never had a cross. Its script needs that release's program, so no test shows it.

Crosses, `libsvm` and custom workers stay refused. In a hashed table, a crossed key is a few bits of a hash of the value and an unknown other one, so any key may be the value's or not.

## The finer rules

The manual states the rules that a user needs. These complete them.

- `forget` makes the values score as unseen. Before it replaces a version, it checks that with the scorer's code, and checks that the model's sampled rows of other values score as before. Only a PyTorch module is not scored.
- If a job publishes first, `forget` starts over, and new jobs then wait for it. Several `forget` commands take turns.
