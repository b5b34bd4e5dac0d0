# Sound Parquet files with delta strings were refused as corrupt

- **Found by:** A model acting as an independent tester.
- **How it showed:** `train` exited 1 with "MemoryPool bytes_allocated cap exceeded". 0.2.0 read the file.
- **Cause:** The cap for one page's decoder was compared with all that the process held, other threads' pages included.
- **Fix:** The decoder has a pool that counts only its own bytes.
- **Cost:** None.
- **Test:** `tests/bugs/reading/delta-parquet-called-corrupt.py`.
