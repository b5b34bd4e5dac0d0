# The previous model failed a new module's job

**Found by** a model acting as an independent tester.

**How it showed.** A module was trained from nothing, with `--eval`, into a folder whose model had the same shapes. After all its training the job failed, if a column had become a list or had ceased to be one, or if the old tensors gave the new code a NaN or a wrong index. The error blamed the new module.

**Cause.** The gate scores the previous weights with tonight's code, and treated a failure there as one of tonight's model.

**Fix.** Such a model counts as one that cannot be read. The report's `gate.comparison.error` says so, `--no-worse` refuses, and a changed module is still held to the previous report.

**Cost.** Not measured: one pass over the previous model's scores.

**Test.** `tests/bugs/modules/previous-model-fails-new-module.py`, which failed without the fix.
