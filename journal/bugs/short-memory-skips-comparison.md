# A lack of memory skipped a module's comparison

**Found by** two models, by reading.

**Cause.** [An error under the previous model's weights](previous-model-fails-new-module.md) counts as weights that do not suit tonight's code, unless it is a `MemoryError` or an `OSError`. But PyTorch reports a failed allocation as a `RuntimeError`. The night was then published without the `worse` check.

**Fix.** That error ends the attempt too, and the next one scores again.

**Test.** `tests/bugs/modules/short-memory-skips-comparison.py` fails without the fix.

**Cost.** Not timed. By reading, a previous model that never fits in memory now fails every attempt.
