# A repeated night led a script to promote a refused model

- **Found by:** A model acting as an independent tester.
- **How it showed:** `train --no-publish && promote` of a night that the model held exited 0 twice, and published a later night that the gate had refused.
- **Cause:** The repeat left no candidate, and a bare `promote` took the latest withheld version, refused or not.
- **Fix:** A version that was refused under `--no-publish` must be named. If a bare `promote` would publish any other refusal, a `--no-publish` command that leaves no candidate exits 2.
- **Cost:** Such a repeat ends with exit 2 until the refused night is trained again.
- **Test:** `tests/bugs/versions/held-night-promotes-refused-model.py`, which fails without the fix. `tests/cluster/test_candidates.py` has the second case, which exited 0.
