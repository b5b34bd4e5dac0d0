# A column is its exact name

**The problem.** Writers respell names, so Nightjar finds `ad_id` as `AD_ID` or `logs.ad_id`. The readers do that with `NameIndex`, which takes the exact name first, and a looser one only if it fits one column. But fifteen other places compared `FoldName` of two names, which makes `user.id` and `ad.id` both `id`. Testers showed four of them: [`forget` erased other columns](bugs/forget-erases-other-columns.md), [a lost column passed](bugs/ignored-namesake-hides-lost-column.md), [two labels were one](bugs/labels-under-two-tables-taken-for-one.md), and [a night was trained twice](bugs/changed-id-of-like-name-hides-repeat.md).

**The options.**

| Option | Why not, or why |
| --- | --- |
| Compare two names pairwise, and keep names under two tables apart. | It mends the four scripts, but not `id` beside `user.id`, or `ad_id` beside `adid`. Whether two names mean one column depends on the other columns. |
| Rewrite every option to exact names when the header is read. | The cleanest, but stored jobs have the typed names, and a repeated command is matched against those. |
| **Resolve a name among all the columns, and compare the results exactly.** | Taken. It is the readers' own rule, and changes nothing that is stored. |

**The other places.** `--accept CHECK:COL`, `eval --by`, the tables and shares of `--init-tables`, a module's tables in `forget`, columns that stay out under `--accept overlap`, the refusal of hashed vectors, the columns that an earlier night's hashes need, and folder keys in a row's hash. Also, once `ad.id` had gone from the logs, `--ignore ad.id` ignored the column `id`. A model's learnt columns are now rivals when options are resolved.

`FoldName` remains where a name's meaning is guessed (`hour`, `rowid`), and to order the columns of `--id`.

**What stays loose.** If a model knows only `id`, then `user.id` finds it, as it does in scoring. Nothing in the model says that it is another column.

**The general test** is `tests/cluster/test_column_names.py`. It runs one series of `train`, `predict` and `forget` with plain names, and again with seeded names that all fold to `id`, and demands the same exit codes and scores.
