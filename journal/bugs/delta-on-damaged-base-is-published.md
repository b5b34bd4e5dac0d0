# A job published a delta on a damaged base

**Found by:** a model that acted as an independent tester.

**How it showed.** One bit changed in a part of the parent while a warm start trained. The job exited 0, and no scorer could open its version. If the part was removed, the job failed, and could not resume, since its servers' logs also start from the parent. Either way a night was lost that the servers held whole.

**Cause.** The server that met the damage wrote its part whole. The others wrote deltas, so the version listed every part of the bases, and the master checked only their sizes. A server also reads only the rows of a base that are still in use, while scorers and `rollback` check whole files.

**Fix.** A server verifies every file under a part before it makes that part a delta. If any part is whole, the master verifies the bases. If they are damaged, it merges the other parts with their sound bases, and publishes a whole version.
Failing the job and exporting again would have been simpler, but a short job has no checkpoint, and cannot start again without its parent.

**Cost.** A server that writes a delta reads its share of the chain once more. The master reads the chain when only some parts are deltas.

**Tests.** `tests/bugs/deltas/delta-on-damaged-base-is-published.py`, and `DeltasTest.DamageUnderOnePartMakesTheWholeVersionWhole`.
