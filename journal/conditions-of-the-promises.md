# The manual's contradictions, and the promises' conditions

A reading of 0.4.0's manual found 23 contradictions, and 26 conditions that made the five promises weaker than they sound.
A model checked each again, by reading the manual, `--help`, the journal and the code's constants. It ran nothing for this but `--help`.

*Design* means that the condition stays and is stated. *Open* means that it is a bug, and that the manual links it to the [known issues](../docs/known-issues.md).

| No. | Promise | Condition | Verdict |
| --- | --- | --- | --- |
| b1 | 1 | Disks and the store keep what they sync | Design. |
| b2 | 1 | Two rolled-back disks | Open; link added. |
| b3 | 1, 5 | A power cut with two replicas in sync | Open. It stood under limits; links added. |
| b4 | 1, 2 | Shards may keep different attempts' values | Design. |
| b5 | 2 | Rounding, and outside effects | Design. |
| b6, b7 | 2 | Ids without a row, and shared counts | Design. |
| b8 | 2 | Gradients that workers thin or leave out | Design; added to the promises' page. |
| b9 | 1 | A new primary estimates Shampoo's statistics afresh | Design. Still true, but it had left the manual; restored. |
| b10 | 3, 5 | A task that stops ticking, or runs ahead | Design. |
| b11 | 3 | Rare values are pulled once a span | Design; added to the promises' page. |
| b12, b13 | 4 | One job, lagging status, a restored store | Design. |
| b14 | 5 | A quorum, readable input, and room | Design. A slow etcd, a wrong clock and a missed placement are open. |
| b15 | 5 | Writes take well under a second | Partly fixed, and gone as a condition. Very slow or uneven disks are open. |
| b16 | 5 | A link carries a round of steps in 12 s | Open. It was stated as behaviour; links added. |
| b17 | 5 | A shard that is down needs two disks | Design. Losing all three for good is open; links added. |
| b18 | 5 | A shard with one replica waits for its copy | Open. Removed from the conditions; the limits link to it. |
| b19 | 5 | Resuming in an archive | Design. |
| b20 | 5 | A custom worker's hang | Fixed once another worker has started. Before that it is open; link added. |
| b21 | 5 | Long work gets up to 2 minutes | Design; added to the promises' page. |
| b22 | 5 | The first byte within 15 s | Fixed; the manual has 55 s. |
| b23 | 5 | Repeated crashes fail the job | Design; added to the promises' page. |
| b24 | 5 | 10,000 workers | Design; added to the promises' page. |
| b25 | 5 | etcd's quota, and a refused login | The quota is open; link added. The login is design. |
| b26 | 1 | Stopped jobs' replicas | Fixed for failed and cancelled jobs. The fourth machine is design. |

| No. | Contradiction | Verdict |
| --- | --- | --- |
| a1 | `run` needs `[[matrix]]` tables | Settled in the manual and in `run --help`. |
| a2 to a6 | `--help` on `--min-count`, `--span-steps`, `--process`, `--expire-after`, `--out` and `cancel` | Settled. |
| a7 | Every open bug has a test | No page says so. The known issues name those without one. |
| a8, a9, a12 to a19, a21, a22 | Figures, and words such as "never" | Settled. |
| a10 | The promises' page lacked six conditions | Added. |
| a11 | A catch-up delays by "12 s at most" | Rewritten. |
| a20 | Zeros "always" fail a job | Rewritten. |
| a23 | The version | The programs and the chart have the last release's number, and the changelog's next is unreleased. `find_package` with 0.3 accepts it. |
