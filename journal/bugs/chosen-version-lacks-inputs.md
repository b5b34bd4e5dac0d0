# rollback and promote did not verify the list of inputs

- **Found by:** The journal, by reasoning.
- **How it showed:** A version whose `.inputs` was damaged or missing became current, and the next night was refused.
- **Cause:** They verified only the parts.
- **Fix:** They verify what a publication does. A bare `rollback` passes over such a version.
- **Cost:** To serve such a version all the same, copy its file to `report.json`.
- **Test:** `tests/bugs/versions/chosen-version-lacks-inputs.py`, which fails without the fix.
