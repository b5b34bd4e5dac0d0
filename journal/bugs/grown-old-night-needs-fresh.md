# Grown files of 0.2.0's first job need `--fresh`

**Found by** a model, while it went through the refusals of new nights. **Still open.**

**Cause.** 0.2.0 recorded too little to tell such files from a correction.

**Tried.** Nothing: [a wrong pass would replace the later nights](../repeated-nights.md#new-nights-that-are-still-refused).

**Test.** `tests/bugs/trained-once/grown-old-night-needs-fresh.py`, which is expected to fail.
