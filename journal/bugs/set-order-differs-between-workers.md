# A module that takes its columns from a set trains another function in each worker

**Found by** a model that tried its own modules on the fixes of [this family](../pytorch-as-it-is.md), at b1716d3a. The order of `list(set(columns))` differs between processes. The job published, and `nt.load` refused the model in about half of all processes.

**Cause.** Workers compared only arrays and numbers with the submitter's, which is a list of cases and no rule.

**Fix.** The submitter records what the module gives for made-up rows under made-up parameters, and each worker must give the same before its first step. The message names the attributes whose number or order differs.

**What remains.** A set of two strings has the same order in a lone worker and the submitter every other time. There is no trial for a `forward` that is random or fails on made-up rows, nor in a warm start whose random constants are not tonight's. A scorer's own check then still applies. Fixing `PYTHONHASHSEED` would not do, since a scorer is the user's process.

**Cost.** Two calls of `forward` on 16 rows in each process. It was not timed.

**Tests.** `tests/bugs/modules/set-order-differs-between-workers.py`.
