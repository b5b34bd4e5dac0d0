# replay took a new night for a correction

- **Found by:** The journal, by reasoning.
- **How it showed:** A new night came under an old name with `--accept overlap`. `replay` left the earlier night out, and exited 0.
- **Cause:** It guessed from the series' history, which can be the same for a new night and a correction.
- **Fix:** It no longer guesses. A night whose paths were read before, and that did not keep all their rows, stops the replay unless `--correction JOB` names it.
- **Cost:** One option, which a correction that was already trained now needs.
- **Test:** `tests/bugs/replay/replay-takes-new-night-for-correction.py` and `tests/cluster/test_candidates.py`.
