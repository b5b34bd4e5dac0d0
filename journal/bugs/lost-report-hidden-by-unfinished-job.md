# A lost report.json is named late behind an unfinished job

**Found by** a model acting as a tester of the fixes, at bb09267. The command exits 1 and loses nothing, but first advises `--fresh`. **Still open.**

**Cause.** [So that a first job can resume](old-first-job-stuck-at-swap.md), a folder of 0.2.0 with one version is checked only when a new job is prepared, or at publication.

**Tried.** Nothing. The check could be skipped for that version's own job alone.

**Test.** `tests/bugs/versions/lost-report-hidden-by-unfinished-job.py`, which is expected to fail.
