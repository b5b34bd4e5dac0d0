# Jobs that started together failed on their probes

- **Found by:** A model acting as an independent tester.
- **How it showed:** Of 12 jobs for one remote `--out`, up to 6 exited 1 with "cannot replace .nightjar-probe".
- **Cause:** All swapped the same file. On a web server, a swap also started again whenever the draft of any other file went while it listed them.
- **Fix:** Each job has its own probe, and a publication removes those of earlier jobs. A swap lists only the drafts' names.
- **Cost:** One or two more listings for each publication.
- **Test:** `tests/bugs/remote-storage/jobs-fight-over-one-probe.py`, `VersionsTest.APublicationRemovesTheProbesOfEarlierJobs`.
