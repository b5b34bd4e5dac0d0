# Versions as deltas

Every warm start rewrote the whole model, though an hour of logs changes a seventh of a small one, and far less of a large one.

## Knowing what changed

Only the last was built.

| Option | Against |
| --- | --- |
| The checkpoints' marks of changed rows | A replica forgets them when it loads a checkpoint, so a failover would change the result |
| A bit in each row | `lr`'s rows have no room, nor have the counts. Expired ids would need a list in the replicated state, and the import's own changes a third mechanism |
| **Compare with the parent's files at the export** | The exporting server reads its share of the parent once more, a fourth reading after the three replicas'. It passes over its own rows twice |

The comparison keeps no state, so faults cannot touch it, and no table or log entry changed for it. It also checks the bases just before a version comes to depend on them, without passing them through the master. A server that finds damage writes its part whole.

Both sides are streams in the order of the export, so the memory is a bit for each row, and the removed keys.
Tables with an index export rows in the order of their arrival. A row that has lost its place there is stored as removed and added, which is right in any case, and may make the matrix whole.

## Counts of ids

They are about half of a small model. They were exported page by page, under labels that followed the pages' splits and the day, so no two exports had a row in common.
Now each entry is a row whose position spells its fingerprint, and whose value is its count plus the fades so far. Such a row changes only when its id occurs or fades out, so the code for rows handles it.

- An import used to cut up to two bits off a fingerprint, which would have rewritten each hour's entries in the next. The export cuts them now.
- Sorted positions are stored as distances of a fixed width. With the same for the rows' states, a whole model fell from 160 MB to 138.
- The price is a sort of each page: in a profile on a loaded machine, a pass over that model's counts took about 0.25 CPU-seconds.
- **A mistake.** The fades were first taken from the 16-bit age, and jumped when it wrapped. An old test that starts at 65,526 found it.

## When a version is whole

- **A part is a delta only if that spares over half.** A smaller gain is not worth depending on other files, or a format that older readers refuse.
- A chain ends after 23 deltas, or at twice the model's size, which bounds what a reader passes over.
- For `lr` and `fm`, a new date changes every weight's mark of idleness, so that job is whole. Readers could age the marks themselves. But a series gets a whole version each day anyway.
- Rows other than embeddings are dealt by remainders, so on another number of servers a part's parent would be every old part.
- A candidate or a refused version is no base, since it can be removed without a swap of `report.json`.

A version lists its bases' parts itself, so their own version files may go.

**What we had missed.** After seven deltas, all that `--keep 7` kept shared one base, and one flipped bit left nothing to roll back to. The last version before the chain now stays too, and [a chain needs one](bugs/damaged-base-leaves-no-rollback.md).

## Figures

At d5dd5548, on three cores of a machine at a load of 100 to 300. Sizes include the optimizer's state and the counts.

| | Whole | A delta | Whole versions |
| --- | --: | --: | --: |
| `bench/hourly.py`, 2.4 million rows a day | 86-139 MB | 13-16 MB | 2 of 24 |
| 4.8 million | 105-157 MB | 20-22 MB | 2 of 24 |
| 8 million rows from `fill_model`, and jobs of 20,000 rows | 463 MB | 1.8-3.4 MB | None of 23 |

Readers first applied one delta after another, so each unchanged row was copied 23 times. The deltas are now merged in pairs, and meet the base once.
On the largest of those models, the job that wrote the 23rd delta fell from 13.9-14.8 CPU-seconds to 7.0-7.1. The first takes 5.0. Chains of a small model, whose deltas are large, gained nothing that we could measure: each base adds about 0.4 s to a job of 7.
Matrices other than embedding tables are still merged one delta at a time.
