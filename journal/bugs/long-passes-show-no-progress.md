# Long passes over a table showed no progress

- **Found by** a model acting as an independent tester, by reading. No server was seen to be replaced for it.
- **Cause:** a load or an export is cut off after 5 to 15 s without progress. Ordering a table's rows, dropping expired ones, rebuilding the index and searching a damaged log all grow with the shard, and reported none.
- **Fix:** each reports progress after every million rows, or each piece of the log.
- **Cost:** not measured. It is a comparison for each row.
- **Test:** `src/core/table/long_passes_test.cc`. The search of the log has none.
