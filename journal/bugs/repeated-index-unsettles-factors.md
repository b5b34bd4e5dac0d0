# A `libsvm` index that is repeated without meaning costs 3% of loss

**Found by** a model acting as an independent tester. A tenth of the rows have one index 48 times, which says nothing about their clicks.

**Cause.** Repeats add up, so that feature has the value 48 there and 1 elsewhere. No one weight fits both: the best linear weights, fitted to the test rows themselves, are 1.9% above the planted loss.

**Two worlds.** In one, a join has duplicated entries, and `7:1 7:1 7:1` means `7:1`. In the other, each entry is an event, and it means `7:3`. Their files can have the same features, byte for byte, so no reader can tell them apart. Only the labels differ, and a night whose repeated indices are rare can have the same labels in both.

| Rule | Loss above the planted one, meaningless repeats | Repeats that are counts |
| --- | --: | --: |
| Sum | 2.8% | |
| Once | 0.4% | 4.8% |
| A second weight for presence | 0.8% | 1.3% |

These are single runs of a prototype. The second weight lets the labels decide where they are plenty, and needs no option. But it doubles every row's features, changes the model's format, and is best in neither world. Refusing repeats would break input that the manual accepts.

**Fix.** `--repeats once` states the first world. The sum stays the default, and training warns when its sample has repeats, until either rule is given.

The repeats are dropped where a row is read, in the parser and for callers' sparse rows. Dropping them where values are scaled was the first plan, but `deep` counts a row's entries before that, and custom workers scale nothing. The price is that rows' hashes depend on the rule, so a series cannot change it. SciPy's `tocsr` adds up a COO matrix's repeats, so Python sorts such a matrix itself.

**Tests.** `tests/bugs/learning/repeated-index-unsettles-factors.py`, which now gives the option, and `tests/cluster/test_requests.py`.

**Later: the warning became a refusal.** A new `lr`, `fm` or `deep` model needs `--repeats` if the sums make its sampled rows over a tenth longer, in squares. Our first rule counted the rows with a repeat, and would have refused hashed features, which collide in a tenth of the rows at 30 features among 4,096. Those keep the warning. A warm start cannot change the rule, and is not asked.
