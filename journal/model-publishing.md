# Publishing a model: one file, and no lock

The output folder must hold nothing, the old model or the whole new one, with a matching report.
Any master may pause anywhere in this, and wake after another master or a later job has published.

## The swap

| Option | Why not |
| --- | --- |
| Rename a finished folder | S3 has no rename, and `--init` may be reading the same folder. |
| A manifest beside `report.json` | Two writes: a crash between them pairs a model with another's report. |
| Check leadership in the store, then write | The master can pause between the two. It is still done, as a first filter. |
| `flock` around check and rename | A paused holder blocks its successor for ever. |

So `report.json` is the manifest, and changes by compare-and-swap. On S3 that is `If-Match`. On a
path, each writer leaves a draft, deletes every other draft, reads the file and renames its own
draft. A sleeper's rename fails because its draft is gone, and it looks again.

A list of the jobs published so far cannot order them: a job that paused before its first swap is
on no list. A job therefore gets a generation when it is submitted, the larger of the clock and the
current model's plus one. Part names start with it. Once generation g is published, nothing else up
to g ever can be, so cleaning needs no coordination and is safe however late it runs.

Two faults were found by rereading, not by tests. nginx ignores `If-Match`, so two masters of one
job could each publish and then delete the other's parts; remote storage now keeps a job's spare
parts until the next job. And a master whose parts had just been cleaned away by the winner failed
the job with "part is missing"; it now reads the manifest again first.

That still let a master that slept through a whole later job put its `report.json` over the newer one
on nginx. Looking at the ETag first did not even catch every earlier change, as nginx makes it from the
size and the second. A deadline on the PUT would only narrow the gap. Web servers now use the same drafts
as a path, with `MOVE` for the rename, and one that cannot is refused before training. Deleting the
drafts' whole folder would need no index page, but must come before a writer leaves its own draft, and
then two writers can both keep theirs.

## Through redirects

`deploy/storage.sh` on loopback, one front nginx and three behind it, with 64 servers and 20 matrices: a first model,
then a second over it while a server was killed between its two files. Both were published, but the killed server's
file could never be removed, as the front host lists no parts. `assumptions.md` has that fault and four more. Now the next
job removes it.

A storage host that was down for 100 s failed the job after its training, as an export gave up after a minute while the
publication waited five. Both now wait five, and the same run succeeded. That was checked by hand only, since it takes that long.

We expected the export of a full share to need work, as a server spools a file, sends it, and only then starts the other.
With 35 million non-zero weights a server, the second file (176 MB) took 0.4 and 0.6 s on loopback, so we left it.

## The parts

Serving weights and optimizer state are separate files, so that L1 shrinks what is served. Without
L1 the state holds only the squares. Keys as one-byte gaps cost 5 bytes for each stored number,
against 8 with 32-bit rows. A bitmap would cost 4.1 on a full table, but an eighth of a byte for
each absent row, which loses below one row in eight; it was not built. With every one of 4 billion
weights touched the model is 40 GB, not the 32 of the bare numbers.

Warm starts could have read every part whenever the number of servers changes. Both layouts reduce
the same number, so a shard needs only the parts that agree with it modulo the greatest common
divisor of the two counts, which also covers "only its own" for equal counts.

## The commands

One run each on a shared 32-core machine at load 90 to 560, so wall times are upper bounds. The
large click model has 7.6M non-zero weights.

| Command | Wall s | CPU s |
| --- | --- | --- |
| `eval`, 2,000 rows, small model | 0.07 | 0.09 |
| `predict`, 1 row, large model | 0.13 | 0.36 |
| `eval`, 24M rows | 2.1 | 12.7 |
| `predict`, 24M rows | 3.5 | 14.9 |
| `dump`, large model | 1.3 | 1.3 |
| `eval`, 20M ratings | 1.9, then 1.0 | 7.8, then 3.6 |

Ratings were the worst gap, at 390 ns for two look-ups. Finding a whole batch's rows with
prefetching, before any arithmetic, halved that.

`eval` loaded the whole model for any data: 16 GB for 4 billion weights, so an 8 GiB machine refused it. When the
model is far the larger, a first pass over the data now sets a bit for each key, and loading keeps only those rows.
The bits lie in the order of the parts, so the test for each stored weight reads memory in sequence. Fetching only the
wanted ranges was not built: millions of keys touch every block, and the checksum covers a whole file.

2 million rows against a made-up model of a billion weights, 555 million of them non-zero, in 64 parts over HTTP on loopback.
Two cores of a machine at load 147; two runs each, with the same scores.

| | Wall s | CPU s | Peak MiB |
| --- | --- | --- | --: |
| Whole model | 6.0, 14.5 | 7.6, 14.5 | 3,884 |
| Only the keys that the data uses | 5.7, 6.4 | 7.5, 7.7 | 280 |

## Fuzzing

`tests/fuzz/model_fuzzer.cc` covers manifests, parts and snapshot chunks, and checks that whatever
is accepted trains on to a state that can itself be restored. Under ASan and UBSan it ran 1.67M
inputs in 7 minutes, and 0.68M in 4 more after the tables were rewritten, with no finding.

## What storage is asked for

A path is synced and then renamed into place. S3 gets multipart uploads of 16 MiB, and a bucket in another region is followed there. An output bucket must grant `s3:ListBucket`, since S3 otherwise answers 403 for a model
that is not there yet. For a web server each file is kept on the local disk until it is stored, and one over 24 MiB is first tried in chunks. nginx needs
`autoindex on; dav_methods PUT DELETE MOVE; create_full_put_path on; client_max_body_size 0`. A transfer counts as stalled after 10 s of silence, and is retried with growing random waits.

## The finer rules

The manual states the rules that a user needs. These complete them.

- Every export has new file names, so a published part is never written again. A master that starts asks `--out` whether its job has already published, as it may have if the store was restored from a backup.
- On a path, the swap takes no lock, and [does not trust a listing](bugs/stale-listing-defeats-swap.md).
- On ext4, a folder that is moved in while `deploy/storage.sh` runs is not made synchronous. Uploads still come from one that is, and one follows each swap. A copy of the disk just after a publication or a rollback had it in 4 of 4 runs.
- On a web server, each swap leaves an empty file in `.drafts/` for a week. If the server deletes folders, that keeps a proxy's repeats of its requests from taking effect.
- The state is that of AdaGrad; Adam's is not stored. Plane 2 is Z, the sum of squared gradients. Plane 1, present only with
  L1, is the weight before it is moved towards zero by `l1 / (beta + sqrt(Z) / learning_rate)`.
  In a matrix with `expire_after`, bit 0 of Z is set if the job did not use the weight. Bits 1 to 8 then count the rises of its `day`
  since its last use, and bits 9 to 12 the table's doublings in that time.
- In `report.json`, `continues` is true if the job was to add to this folder's model and not to replace it, and `replayed` if it was a night of a `replay`. `keep` is the job's `--keep`, if it had one. `history` also has the folder's `keep`, the highest `generation` so far, the highest version `seen`, the `sequence` number and names of the latest `swaps`, and a `checksum` of its own.
- `job.series` has the rows learnt so far, `job.averages.level` the bias and its variance, `job.averages.stretches` the levels of recent nights, and `job.input.absent` the columns that earlier jobs had.
- An S3 service must honour conditional writes. One that matches ETags only without their quotes, as Ceph is reported to, works.
- `deploy/storage.sh` can use Python 3 and `deploy/sync_writes.py`. With those and `libxxhash`, it also computes the checksum of a large part itself, so that the part need not be read back over the network.
- WebDAV allows a server to delete `report.json` in the middle of a MOVE. While the file is missing, readers use its copy in `versions/`, and the next job writes it again. So `rollback` and `promote` succeed only once they have written that copy. If they cannot, they print the command that finishes the change. Each change of `report.json` also leaves an empty file in `.drafts/` for a week.
- Only the current report has `history`, which lists the `earlier` and `set_aside` versions that are kept.

Only Nightjar itself needs the other files:

| File | What it is for |
| --- | --- |
| `versions/*.inputs` | It lists the nights that a version holds, as an `InputHistory` message. |
| `versions/report-N.copy` | It is a copy of `report.json` after one of its last three changes. |
| `versions/report.copy` | It is the latest of those copies, under a fixed name, so that restoring a backup overwrites it. |
| `versions/*.hold` | It says that a running job starts from one of these versions. |
| `versions/*.claim` | It keeps the files of a `--no-publish` job while later jobs publish. |
| `versions/*.reported` | It says that `run` has reported this version's job, so that the same command trains again. |
| `parts/*.piece`, `parts/*.pieces` | They hold a running job's share of the model that it starts from. |
| `parts/*-saveN*` | They are an unfinished job's [save points](../docs/reference/save-points.md). |
| `_refused`, `_changed`, `_held` | The input files that `--only-new` has refused, or counts as trained. |
| `_ratings/JOB` | It holds a night's ratings, while a series of `mf` is young. |

- Jobs, `rollback` and `promote` refuse a web server that does not sync. They also refuse a server that deletes the destination of a MOVE whose source is missing.
- Scorers read `job.series.forgotten_at`. A scorer can ignore the rest of `job.series`, and also `job.factor_beta_share`, `job.averages.level`, `job.averages.tables[]` and `job.input.absent[]`. Only warm starts read those.
- A model has as many parts as `job.servers` says. If a large model was written to remote storage, that is a multiple of the job's `--servers`.
