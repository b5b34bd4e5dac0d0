# A stale `report.json` undid a rollback in `serve`

**Found by** a tester (a model), as a lead without a script.

**How it showed.** After a rollback, a cache gave the earlier `report.json`, and `serve` went back to the rejected version.

**Cause.** A scorer took up whatever `report.json` named.

**Fix.** A scorer remembers the report's sequence number. A restored backup lowers that too, so a lower one is compared with `versions/report.copy`, which a restore overwrites. If the copy is newer, the scorer keeps its version and says why. It costs one request, and only then.

**Still open.** A cache that gives both files from before the rollback passes for a restored backup. We first called that impossible to tell. A second reader (a model) showed that it is not: if a restore had to publish a higher number, a running scorer could refuse every lower one. That was not built, so the case is in the known issues, and its test is expected to fail. A scorer that has just started has no number to compare with either.

**Test.** `test_a_stale_report_undoes_no_rollback_but_a_restored_backup_does` in `tests/cluster/test_forget.py`.
