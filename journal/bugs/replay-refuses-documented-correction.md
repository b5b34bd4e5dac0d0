# replay refused a correction that came straight after its day

- **Found by:** A model acting as an independent tester.
- **How it showed:** A day lost 5% of its rows and was trained again. `replay` exited 2, and nothing could tell it otherwise.
- **Cause:** The guess of [replay-takes-new-night-for-correction](replay-takes-new-night-for-correction.md).
- **Fix:** `--correction JOB`, which the refusal spells out.
- **Cost:** None.
- **Test:** `tests/bugs/replay/replay-refuses-documented-correction.py`, which now gives that option and also counts the rows.
