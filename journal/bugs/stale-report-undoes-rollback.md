# A stale `report.json` undid a rollback in `serve`

**Found by** a tester (a model), as a lead without a script.

**How it showed.** After a rollback, a cache gave the earlier `report.json`, and `serve` went back to the rejected version.

**Cause.** A scorer took up whatever `report.json` named.

**Fix.** A scorer remembers the report's sequence number. A restored backup lowers that too, so a lower one is compared with `versions/report.copy`, which a restore overwrites. If the copy is newer, the scorer keeps its version and says why. It costs one request, and only then.

**Left.** A cache that gives both files from before the rollback sends the same bytes as a restored backup, so no scorer can tell the two apart. A scorer that has just started has no number to compare with.

**Test.** `test_a_stale_report_undoes_no_rollback_but_a_restored_backup_does` in `tests/cluster/test_forget.py`.
