# The master's own agent made queued reports look missing

- **Found by:** The simulator: seed 130 of `--two-jobs` at bb927ef7.
- **How it showed:** With the master's links at 3,000 bytes a second, reports queued for 10 s. Two healthy workers were replaced as lost.
- **Cause:** A report counts as missing once a later call to any machine has been answered. The master's own agent has a connection of its own, and answered at once.
- **Fix:** Its answer counts only if no other machine has been heard for a report interval.
- **Cost:** None measured: while other machines are heard, one of them is called.
- **Test:** `Liveness.TheMastersOwnAgentProvesNothingAboutTheQueue`. Other changes had already shifted the seed, so its expected failure is gone.
