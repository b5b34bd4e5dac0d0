# A part that was damaged on its way was published

- **Found by:** A model acting as an independent tester.
- **How it showed:** One flipped bit in an upload gave exit 0 and a model that did not load.
- **Cause:** Publishing compared only sizes. The script already held, since S3 uploads had gained `Content-MD5`, but paths and web servers had no check.
- **Fix:** The master reads back every part and the list of inputs before it makes a version, and `report.json` before it moves that into place on a web server. Each read counts as progress, so a long check is no hang.
- **Cost:** The master reads the whole model once more at the end of a night: about 8 bytes for each used weight, 12 with L1. Servers have since taken that over: see [start-and-end](../start-and-end.md#work-that-passed-through-one-machine).
- **Test:** `tests/bugs/versions/damaged-part-is-published.py`, `VersionsTest.APartThatWasDamagedOnItsWayIsNotPublished`.
