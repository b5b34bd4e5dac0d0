# A new master shortened the time for scoring

- **Found by** a model acting as an independent tester.
- **Showed:** a custom worker took 24 s to start and 23 s to score. The master was killed 20 s into that start. Scoring then got 20 s instead of 48, and the trained job failed.
- **Cause:** each master timed a start from when it first saw the process, and saved that as the job's longest.
- **Fix:** the master infers nothing. The worker reports the longest pause of its first steps, and its agent includes the time before its first report. A pause counts once its step is committed, so a hang is never taken for a long start.
- **It came back** once a first start was cut off after 20 s. The successor was a warm spare, whose agent timed only the last 5 s. A worker now also reports the age of its process when it asks for its task.
- **Cost:** on a crowded machine, a start includes the time that its neighbours' starts took from it.
- **Tests:** `tests/bugs/hangs/new-master-shortens-start-timeout.py`.
