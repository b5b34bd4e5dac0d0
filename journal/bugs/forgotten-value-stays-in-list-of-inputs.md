# A forgotten value stayed in the list of inputs

**Found by** a tester (a model), on aac659cd.

**How it showed.** A column's only value on a first night, an e-mail address, was still in `versions/*.inputs` after `forget` had exited 0.

**Cause.** When a column gets its type, the list keeps the earlier night's whole `InputSpec`, by which that night's rows are recognized. `forget` edited only the reports.

**Fix.** It is refused. Removing the value needs a new list and checksum for each version, in the same swap, and that was not built. The tester's script demanded exit code 0, and now also takes this refusal.

**Test.** `tests/bugs/forgetting/forgotten-value-stays-in-list-of-inputs.py`.
