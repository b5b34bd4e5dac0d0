# A power cut at the nginx host lost a confirmed model

- **Found by:** A model acting as an independent tester.
- **How it showed:** Seven seconds after exit 0, the disk held an empty `report.json`, and the advised `rollback` failed.
- **Cause:** nginx never syncs.
- **Fix:** `deploy/storage.sh` makes its folders synchronous with `chattr +S`, and warns where it cannot. With no whole version left, `rollback` says what to do. A web server that is set up otherwise can still lose its newest files, since HTTP has no way to ask for a sync.
- **Cost:** One sync for every 4 MB uploaded: 327 against 374 MB/s in one run of `dd` on a busy virtual disk. Each upload buffers 4 MB instead of 1.
- **Test:** `tests/bugs/versions/nginx-power-cut-loses-model.py`.
