# Second reading: changed tests of scoring and of the learners

A model that wrote none of these changes read each against release 0.5.0. The rule was that a script which demanded a guess may get the new option and nothing else, and that no limit, timing, workload or seed may be looser.

## Kinds of categories

| Test | Verdict |
| --- | --- |
| `typed-7-misses-007-among-thousands`, `parquet-night-ends-later-zeros` | Accepted. They got `:number` and nothing else. |
| `test_declared_categories.py`, the postcode | Accepted. The unseen control had to change from `2134` to `2135`, since `:number` makes `2134` the learnt value. Its factor of 1.5 stands. |
| `test_declared_categories.py`, later spellings | Accepted. The first night must still score typed values. After the second, each of the three must be refused by name, and the boolean must still score. |
| `typed_forms_test.cc`, later nights | Accepted. It excuses any refusal that goes away with the new doubts, so by itself it would pass a program that doubted everything. `ALaterSpellingPutsOnlyItsOwnNumberInDoubt` forbids that. |
| `typed_forms_test.cc`, zeros that come later | Accepted. It tested the deleted guess, which a new case still checks for released models. |
| `survey_test.cc`, lost zeros | Accepted for scorers, whose refusal `test_category_kinds.py` checks. It is weaker for `train --eval`, which [no longer refuses such a file](kinds-of-categories.md#costs). That can misstate a held-out loss, but changes no model and no score. |

## Requests

| Test | Verdict |
| --- | --- |
| `repeated-index-unsettles-factors` | Accepted. It got `--repeats once`, and keeps its 2%. |
| `plain_onnx.py` | Accepted. The keys have the same bits in another type. |
| `request-without-hour-folder-is-skewed`, `shared-column-looks-up-zeros`, `decimal-keys-refused` | Stricter than the testers' originals, with the same data and limits. |

## Learners

| Test | Verdict |
| --- | --- |
| `lane_logs.py` | Accepted, with a gap. The tolerance is the same, and one epoch's sums allow fewer values than two epochs' did. But a row that an earlier epoch lost or doubled no longer shows in the embeddings. Only the totals cover those epochs. |
| The two scripts of `mf`'s nights, `fm-sticks-on-pure-interactions`, `deep-weighted-epochs-score-high` | Stricter. They keep their limits, and must now pass. |
| `embeddings_test.cc` | Stricter. Reads go through the real parser and check. |
| `tests/reference/replay` | Accepted. It refuses what it could only get wrong. |
| `slow-spans-get-servers-killed` | Weakened without an edit, and mended. `deep`'s default steps now follow one of its 40 epochs, which cut its spans to a third. It now gives `--step-rows 32768`, and so has its old steps and spans. It has fewer steps in flight than before, which no option sets. |
| `deep-workers-outgrow-their-machine` | Accepted. Both programs refuse its job as too large, as it allows. |
| `redone-span-stalls-every-task`, `cut-rack-takes-task-machine-by-machine` | Accepted. The first names its steps, and the second tests placement. |

## Two worlds

**[A repeated index](bugs/repeated-index-unsettles-factors.md): agreed.** The sum is the documented meaning of the format, and `7:1 7:1 7:1` has the same bytes as a slip and as a count. The argument is exact for a rare index. In the script's own night the labels could tell the worlds apart, as the page's third rule shows, so there it is a choice of a documented default with an option, and not an impossibility.

**[A typed 4.1](kinds-of-categories.md): agreed.** A price and a version give the same number and the same training text, and the scorer refuses it with a remedy that works.
The argument does not cover a spelling that the sample misses, since a program that read every row would see it. That case is rightly still a known issue.

**[A word such as `None`](missing-values-in-requests.md): not agreed as it stood.** The training rows told the worlds apart, and only the sample had missed them. Workers now count such words.

## What else was tried

On new logs, these gave one score through `predict` (CSV and Parquet), `serve`, Python and C, or one refusal: both kinds and none, small floats, missing values and padded lists. A PyTorch module scored `nan` as empty, and refused a request without its folder of hours. A stray `4.10` stopped no night. Models of 0.5.0 printed the same scores, and their series went on.

| Run | Result |
| --- | --- |
| `deep`, 60,000 rows with Zipf ids, 1 and 3 epochs | Held-out loss 0.3478 and 0.3464 |
| 4 epochs with 1 to 3 workers | 0.3466 |
| 3 epochs with `--min-count 3`, calm, and with a continuation and two kills | 0.3474 both times |
| A job of 3 epochs that 0.5.0 began, resumed | All 180,000 rows, and 0.3555, since it keeps its embeddings |
| `mf`, six nights with refits, from files, or after three nights of 0.5.0 | RMSE 0.383 both times |
| Four of those nights over HTTP, also with a token in the address | 0.407, as from files |
| With the web server gone, or an earlier file changed | The night says so, and starts from its parent |
| `fm`, five nights of 8,000 rows with a pure interaction | 0.5322, where the true model has 0.5278 |

With three epochs, `--min-count 3` kept all 21,493 ids, and with one epoch 4,932. The manual says that it counts over all epochs.
