# A master whose write to `--out` hung was never replaced

**Found by** earlier testing. Status explained nothing.

**Cause.** The master went on beating, and nobody judged its own work.

**Fix.** Already fixed by the work for 0.3.0: [a master whose publishing moves no bytes ends itself](../stalls.md#bytes-are-progress), and status names the wait.

**Cost.** None.

**Test.** The scenario `hung-publication` of `tests/audit/hangs.py`.
