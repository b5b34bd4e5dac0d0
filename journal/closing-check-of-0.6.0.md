# The closing check of 0.6.0, on real processes

A model that wrote none of the product ran this at 1517bfd9, with new seeds, on one machine of 32 cores that other work shared. Its load average was about 170. The tools are in `tests/audit`.

**No run lost an update or gave a wrong answer, and each kept the five promises.** One of the two runs of 800 workers failed a further demand, [since it moved a worker that was only slow](#800-workers). The [known issues](../docs/known-issues.md) still stand: one gives a wrong model, and several break the fifth promise in cases that this check did not stage.

## The five promises

There were 34 runs, with about 400 faults beside those of `hail.py`, `sharing.py`, `served.py`, the scenarios and the 800 workers. A few faults found nothing to strike. The counts are from the jobs whose workers record what they send and get.

| Promise | Result | Evidence |
| --- | --- | --- |
| 1. Acknowledged updates survive | Kept | 134,294 acknowledged steps, through kills, power cuts, and empty, old or damaged disks. Where a whole shard was lost, a continuation trained the missing rows again, as the manual says. |
| 2. Each update is applied exactly once | Kept | Every published count was exact. Successors found 58 half-saved steps, and 80 superseded attempts were refused. |
| 3. No pull is staler than the bound | Kept | 1,562,540 sampled cells, of which 340,638 were exactly at the bound. None showed an update that the model lacks. |
| 4. Status never goes backward | Kept | 4,463 answers, across killed, paused and cut-off masters. |
| 5. Progress within 30 s | Kept | The longest stall after faults was 14.6 s. After a lost shard, training went on within 22.3 s of the loss, of which 10 s were the job's wait. |

## The other promises

These are from the README and [the conditions](../docs/reference/promises.md), with the seeds in brackets.

| Promise | What ran | Result |
| --- | --- | --- |
| The promises hold under any mix of faults, with threads in the servers. | `drive.py --gradients --overlap 5 --hold 8` (9101), `--spread` (9117), `hail.py` (9120) | Kept |
| They hold on saturated servers, also with row numbers in the log. | `drive.py --saturated` (9104), and with `--sparse` (9105): 45 faults | Kept |
| A continuation counts each row once, from the start or from its newest save point. Zombies of the old job change nothing. | `chain.py` (9113), and with `--save-every 1s` (9106): six lost shards | Kept |
| A resize trains nothing again. | `chain.py --resize-to 6 3 4` (9107), `resizes.py count tracers` (9114) | Kept |
| Any machine can be replaced, and a ring with notice needs no continuation. | `turnover.py` (9115), and with `--notice` (9116) | Kept, with small tables |
| A lead leaves a machine that loses time, and save points stay right. | `leads.py` (9110): four hand-overs with a fault each, and then a lost shard | Kept |
| A reply that stands in meets the bound. | `drive.py --stand-ins` (9131): 16,043 stand-ins | Kept |
| `deep` asks for it at its step's clock. | `deep.py lanes --staleness 6` (9133): 14,749 stand-ins | Kept |
| Each row reaches each lane of `deep` once, through a lost shard and a resize. | `deep.py lanes` (9108) | Kept |
| All replicas of `deep` hold the same bits, also after a delta. | `deep.py deltas` (9112) | Kept |
| With several outputs, faults leave no trace, and each output's rows are exact. | `deep.py funnel` (9111), and `outputs` (9109) with a lost shard and a resize | Kept |
| Nights are trained once, refused, rolled back and published whole. | `week.py --rounds 4` (9103), `endings.py` (9134) | Kept |
| Running scorers take up deltas, and give no wrong answer. | `served.py` (9102): 80,676 answers | Kept |
| Jobs grow, shrink and share a cluster. | `sharing.py --rounds 8` (9118) | Kept |
| Zombies, old disks, a restored store and a death in the export do no harm. | Ten of `scenarios.py` | Kept |

The two runs with stand-ins used a copy of the tree with `stand_ins.patch`. It offers them to the recording worker, and makes `deep` abort if it asks below its step's clocks. The rule for the bound, and the servers, were the product's.

## 800 workers

`full_size.py` ran 800 workers, 64 servers and 20 matrices on 58 agents and etcd, on 16 cores. A step took about 3 s, and workers reported ten times a second.

| | Seed 9100 | Seed 9200 |
| --- | --- | --- |
| Rows, each counted once | 960,000 | 960,000 |
| **Report storm.** The master was held to 4% of a core, where it had used 9%, and its machine paused for 10 s. All tasks had advanced after | 10.7 s | 9.7 s |
| The master was then killed. All had advanced after | 7.5 s | 9.8 s |
| **Zombies.** 20 workers woke after 40 s, one of them just after it had committed a large step. | All refused | All refused |
| **Clock stall.** A server lost its files while 799 reads waited. It was rebuilt in | 1.8 s | 1.7 s |
| Dials meanwhile, and the longest queue | 4,108, 147 kB | 3,080, 300 kB |
| All had advanced, once the hold had ended, after | 9.5 s | 8.8 s |
| The longest stall of any task without a fault | 12.9 s | 10.1 s |
| Other workers replaced | **One, as slow** | None |

**The first run exited with 1,** since the script demands that only the zombies are replaced. The master had moved task 0 as slow. The workload makes that task twice as slow as the others, and holds it so that all wait at the bound. So this looks like the known issue of a worker with a long run of slow steps, but the run's logs were deleted before we could confirm that. No worker was taken for dead. We ran the second seed to see when the move happens, and it did not. The script keeps its demand, and so may fail again.

## The checker catches forgeries

| Forgery | Caught |
| --- | --- |
| One lie at a time in the records of seven of these jobs, both large ones among them. The 13 kinds are in `forgeries.py`. | 81 of 81 |
| Lies about continuations, save points and resizes, in `test_chain.py` | 31 of 31 |
| A real client that takes each stand-in to have one more spare tick (9132) | 641 stale reads, among 3,590 stand-ins |

## Before the freeze

About 45 runs with other seeds, at commits since 2f8793e8, found nothing in the product. `week.py` had rotted: `train` refused its disks of 2 GiB, so they now have 4. [The second reading](changed-tests-of-0.6.0.md) has the trials of the round's last changes.

## Not covered

- Real machines, packet loss and delay, tables of gigabytes, and the night of 3 TB. The 800 workers' matrices were small, and their load was light.
- S3, etcd with TLS, Parquet and PyTorch modules under faults; `forget`; the gate's judgement; and the quality of models.
- Slow disks or links that last, and the other stalls of the known issues.
- A server that moves to a spare machine, and the partition that 4919362b cures. Neither was staged.
- The values that `deep` reads. Its stand-ins are checked only by their clocks.
- The mean of an amount, among several outputs. Only its rows were compared.
- The simulator, and stored data of earlier releases, which other testers checked.

## The whole matrix of tests

`.ci/run --full` ran at 96559bec, whose product is that of 1517bfd9, in a fresh clone on 32 cores. It took 3,098 s. No test failed, and no sanitizer made a report. Each sanitizer ran 997 tests on real processes, and skipped 374.
The stage `safeguards` stopped at once, because that clone's `.tools` was a link, which `.gitignore` does not cover. With the link ignored, the stage was run again beside the others, and passed.
