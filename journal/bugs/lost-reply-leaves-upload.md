# An unfinished S3 upload outlived the next publication

- **Found by:** A model acting as an independent tester.
- **How it showed:** It stayed as long as its version.
- **Cause:** Uploads that were named like a kept part were spared.
- **Fix:** Every upload of a job that is no newer than the latest publication is aborted.
- **Cost:** None.
- **Test:** `tests/bugs/remote-storage/lost-reply-leaves-upload.py`.
