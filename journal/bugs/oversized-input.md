# Oversized input crashed or crawled

- **Found by:** A model acting as an independent tester, and the journal for `--workers`.
- **How it showed:** Thirty brace groups ended in `bad_alloc`, and so did 300,000 columns under 4 GiB. A label-sorted CSV with quoted newlines took many times as long as one without. `--workers` took more than the master's state can hold, which was reasoned and not run.
- **Cause:** None of the three had a fitting limit. Each of the sorted file's many small pieces parsed the megabyte before it to find its first row.
- **Fix:** Braces may stand for 100,000 names, 50,000 columns may be features, and a job may have 15,000 workers. A piece first looks for a nearby line that cannot be inside quotes, since stray text would follow the closing one.
- **Cost:** Those three limits.
- **Test:** `tests/bugs/reading/oversized-input.py`.
