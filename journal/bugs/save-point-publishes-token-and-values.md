# A save point published a token and raw values

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** Its manifest had the examples of damaged lines, with their file's signed URL.

**Cause.** The manifest copied them from the master's state.

**Fix.** The examples now reach a continuation through the store. Each message is also [redacted by its marks](../stored-fields.md) as it is written to a model's folder.

**Test.** `tests/bugs/forgetting/save-point-publishes-token-and-values.py`.
