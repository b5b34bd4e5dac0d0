# A server's trial inside a cut rack stalled the job for five minutes

- **Found by:** A model acting as an independent tester, in a16aab42. The commit before went on after 26 to 53 s.
- **How it showed:** The only machine for workers lost its links to the servers' rack, which had an idle machine. The trial went there, and the job stood still beside machines that the worker could reach.
- **Cause:** After one trial in vain, the next waited five minutes.
- **Fix:** That wait is undone, since a stall is worse than a needless replacement.
- **Cost:** [Healthy servers are again replaced repeatedly](cut-worker-machine-replaces-healthy-servers.md) if the fault is the workers' machine.
- **Test:** `tests/bugs/placement/trial-in-cut-rack-stalls-job.py`.
