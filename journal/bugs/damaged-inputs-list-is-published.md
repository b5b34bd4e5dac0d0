# A damaged list of inputs was published

- **Found by:** A model acting as an independent tester.
- **How it showed:** A bit flipped in the upload at submission, and `replay` later trained another file.
- **Cause:** The list had no checksum until the master computed one from what it had read.
- **Fix:** The list ends in its own checksum. Each upload is read back, and repeated if it differs.
- **Cost:** 18 bytes that earlier releases pass over, and four more readings of the list in a job.
- **Test:** `tests/bugs/versions/damaged-inputs-list-is-published.py`, `VersionsTest.AJobKnowsDamageToItsListOfInputsThatStillParses`.
