# An outage let a repeated first command wipe later nights

- **Found by:** A model acting as an independent tester.
- **How it showed:** With nginx down for 9 s, the first command was trained again and replaced the model.
- **Cause:** Any failure to read `report.json` or the list of inputs was taken for their absence.
- **Fix:** `ReadManifestIfAny` gives nothing only for "not found", and every other error ends the command.
- **Cost:** Such a command fails during an outage.
- **Test:** `tests/bugs/versions/outage-lets-first-night-replace-model.py`.
