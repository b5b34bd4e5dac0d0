# A `run` that published at its deadline is run again

**Found by** a model that tried to break c0767bff. Agents died just after publishing, and came back after the deadline. The repeated command added its night twice.

**Cause.** The fix of [upgrade-steps-run-night-twice](upgrade-steps-run-night-twice.md) marked a job as unreported only when it succeeded. The command's half had been left out.

**Fix.** The command marks each run that it starts.

**Cost.** None.

**Tests.** `tests/bugs/trained-once/deadline-at-publication-runs-night-twice.py`.
