# Changed tests of forgetting

| Test | Old form | New form | Reason |
| --- | --- | --- | --- |
| `tests/bugs/forgetting/forgotten-value-stays-in-list-of-inputs.py` | As its tester wrote it, `forget` had to exit 0, and no file could then have the address. | Exit code 2 passes too, except in the control. After exit code 0, the check is the same. | `forget` now refuses what it cannot remove, as the scripts for crosses and numeric ids allow. |
