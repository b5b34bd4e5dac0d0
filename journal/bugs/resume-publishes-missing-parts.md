# A resumed job published parts that were gone

- **Found by:** A model acting as an independent tester.
- **How it showed:** A job failed before its swap, lost its parts, and was resumed. It published the old list, and removed the good model.
- **Cause:** An existing version of the job was swapped in unchecked.
- **Fix:** Every version is verified before its swap. One that is damaged is replaced by the new export.
- **Cost:** See [damaged-part-is-published](damaged-part-is-published.md).
- **Test:** `tests/bugs/versions/resume-publishes-missing-parts.py`.
