# A damaged list of inputs blocked its night

- **Found by:** A model acting as an independent tester.
- **How it showed:** The same command resumed the job and failed, every time.
- **Cause:** Resuming asked only whether the list existed, and nothing wrote it again.
- **Fix:** See [damaged-inputs-list-is-published](damaged-inputs-list-is-published.md). If the stored list is damaged later, the same command starts a new job.
- **Cost:** None beyond that.
- **Test:** `tests/bugs/trained-once/damaged-inputs-list-blocks-night.py`.
