# Running production from the guide alone

**The question.** Can a team run nightly and hourly jobs, serve, compare and forget with only the guide? A tester, which was a model and had written none of this, tried it. It read no source before its first finding.

**The logs.** 57 hours of Parquet in `date=/hour=` folders, with 3,000 rows an hour. Users were UUIDs, devices 63-bit integers, and histories lists. Each request showed five ads. Clicks, conversions and values came from planted effects. Three series followed the folder: `deep`, `deep` with three outputs, and a PyTorch module. Each had a server, and a client that sent every ranking request twice: with the user once, and in full. These sizes test answers, and say nothing of speed.

## What held

| Trial | Result |
| --- | --- |
| 55,262 answers, through 29 changes of version, a replay, rollbacks and forgettings | None failed. Each of the 27,631 pairs from one version was equal. 55,040 equalled `predict` of their version bit for bit. The other 222 were for users whom that version forgot before the tester had scored it, so they could not be checked. |
| An outage, a half-written file, three overlapping runs, a changed file and a bad hour | Each did what the guide said, and no job trained an hour that its parent had. |
| `eval A B --by site,price --group request`, against NumPy | Loss, normalized entropy, calibration, difference and AUC within groups agreed to eight digits. The plain AUC agreed to 0.00001 overall, and to 0.0004 in slices of 260 rows. |
| `forget` of 3 users from the 17 versions of `deep`, and from the other series | They scored as unseen in every version, and the other nine probed users kept every bit. In the module, their embeddings equalled those of a model that had never seen them. |
| `forget` at six moments of an hourly job | Five jobs exited 1 and said why, and one had published. No version had the users afterwards. |
| `forget` beside a module's job, and after an interrupted job | The first exited 1, and both started anew at the next run. Python scorers that poll followed, also when pinned to a version. |
| `predict --with`, a gzip file, shared columns in C and Python, two trials of `nightjar.train` at once, embeddings by raw id, and `evaluate` of a module | As documented. A job of three seconds has only two points in its `curve`. |

## What did not

**Following the recipe for forgetting stopped all training.** It said to remove the users from the logs. That changes trained files, so every later run exited 2. The message offered `--accept overlap`, which trains all history twice, and `replay`, which cannot reach the first job or repeat a module's. Both features had tests, but none used them together.

| Cure | Verdict |
| --- | --- |
| Tell users to move scrubbed files out of the folder | The nightly job still needs today's files. |
| Pass files that changed before the last `forget` | A guess: a corrected file looks the same, and remote files have no usable time. |
| Prove that a file has only lost rows | The model keeps only a sample of each job's ids, and none without `--id`. |
| An accept that stays in the job file | A file that was trained too early would then lose its later rows in silence. |
| `--accept changed`, once, with the files' new identities noted in the model's folder | Chosen. The user states the fact, and the next change is refused again. |

**A Parquet file without a footer waited for ever, with exit code 0.** So an hour whose writer had crashed was lost unless someone read cron's output. After a day, each run now trains the rest and exits 2.

**A job that had yet to load its parent during `forget`** said "server 0 failed 4 times", and advised `--fresh`. It now names the cause, as a job that is stopped later does.

**The recipe's nightly job lost days.** It named yesterday's folder, so a missed night or a late file never reached the nightly model. It now takes all that is new. The recipe also forgot users in the live model first, so a night between the two commands would have brought them back. Its `id = "request"` was refused, since a request showed several ads. These three are mended in the guide; the first two were found by reading it.

**The standard error was 18% above NumPy's,** 0.00087 against 0.00074. That is by design, since it treats runs of rows as observations, but the reference did not say so.

## Left as it is

- An unmounted share looks like an empty folder, and exits 0. So does an inbox whose trained files were deleted. The guide now asks for an alert on the model's age.
- Files that arrive together are judged together. After an outage, and in the nightly job, a bad hour can pass among good ones.
- `eval --by ts` gives a slice for each second, and not for each hour. The folder's `hour` does that.
