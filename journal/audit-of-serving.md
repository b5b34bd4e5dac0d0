# The audit of serving and of deltas

A delta that keeps one expired row, or an answer from the wrong version, changes no loss. The features' own tests read a chain with the product's reader, so a mistake that writer and reader share would pass them.
`tests/audit/served.py` therefore judges a series from outside. It keeps two services under traffic, one on the model's folder and one on a copy, while it publishes, strikes, refuses, promotes, rolls back, races, damages and cleans.

## What checks each promise

| Promise | Check | A sabotaged build that it caught |
| --- | --- | --- |
| No request fails | Every answer is recorded. | |
| An answer is of the one version that it names | Its bits equal `predict`'s for that version, which was current at some moment of the request. | |
| A chain is the whole model | A job of one worker has a calm twin that starts from a whole model and writes one. A reader in Python finds the same bits in both: weights, sums and counts. | Each delta omits one removal from each plane. |
| Ids are admitted and expire as the manual says | A count of the input, carried along each version's ancestry | That one |
| Nothing that a kept version needs goes, and all else does | After each command, each listed version's files have their first digest. | Cleaning ignores the bases of a refused version. |

`test_served_audit.py` forges a record against each check.

## Runs

On three cores of a busy machine. The copies were made by the manual's recipe and, but for S3, by `cp -r` too; in the full runs also by `rsync`, with and without `--inplace`. No promise was broken.

| Seed | Storage | Answers | Deltas with twins |
| --- | --- | --- | --- |
| 2 | nginx | 76,064 | 13 |
| 13 | SeaweedFS | 105,280 | 15 |
| 21, at e7d36898 | A folder | 86,031 | 13 |
| 22, likewise | nginx | 86,767 | 14 |
| 31, likewise, of four jobs with chosen faults: old disks, an agent, the master, everything | A folder | 73,657 | 2 |

## What it found

- The manual calls NaN a missing value, but `serve` took it only in binary tensors. Python's `json.dumps` writes `NaN` for a data frame's missing value, and got a 400 that spoke of commas and braces. It now counts as `null`.
- After seven deltas, all versions that the default `--keep` left shared one base. One flipped bit there, and neither `rollback` nor a warm start worked.
  A `--keep` of 4 or more now keeps a version from before the chain. Below that, and in a series' first chain, one damaged base still spoils every version.
- A night of `lr` that is trained late, with no later date in its path, is a delta too, which 0.3.0 refuses. So the upgrade step holds for every series.
- The audit's own reader could not read packed keys, so `deep.py` had stopped working.

## Tried once, outside that script

Served scores equalled `predict`'s to the bit in each of these.

- CSV and Parquet with lists, times, missing values, ids above 2^60 and odd text, for `lr`, `fm` and `deep`.
- Samples of Criteo, Avazu, a9a and MovieLens, in folders, on nginx and on SeaweedFS. Release 0.3.0 wrote the first version of `lr`, `fm` and `mf`. The models of a9a are too small for deltas.
- 27 hours with `--keep 0` on changing numbers of servers.
- A folder that was overwritten by its backup, removed, unpacked again and replaced by a link.
- `cp -r` and `rsync` in a loop onto a served copy of 110 MB, while jobs published.

A cleaning whose master, or whole job, was killed at a `DELETE` left the kept versions readable. An exported table came back through `from` with equal rows.

## Wrong guesses

- The first count was off by a few ids in every run. It numbered days from 0 and the product does from 1, so other slots' counts faded.
- Then one id in one run lacked its row. It shared 23 bits of its code with another. A job tells 24 apart, but a model's file only 22. That is within the manual's 1 in 1,000, and the logs now avoid such pairs.

## Tests changed with serving

| Test | Verdict |
| --- | --- |
| `WarmStartEqualsOneLongRunOnAnyNumberOfServers`, `plain_predict.py`, the check of the agent's unit, `control_plane.py` | As strict |
| `test_deep.py`'s comparison of interfaces | Stricter |
| `AFilterKeepsTheRowsThatItWants` | Weaker: mapping left only one of three parts to the filter. It has all three again. |

## Not covered

A job whose worker is struck has no twin, so only its ids and its answers are judged. Twins use Adam. Chains of `lr`, `fm` and `mf` have no twins here. The clients do not saturate the service.
