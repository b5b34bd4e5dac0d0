# Status lagged with every machine that a job had ever seen

- **Found by** a model acting as an independent tester.
- **Showed:** 2,000 machines came and went. The five that were left then reported every 18 s, for good.
- **Cause:** the reports were shared among all machines in the master's list, which never shrinks, or among those at submission.
- **Fix:** a machine without work that has been silent for 30 s no longer counts. The number at submission counts only for a master's first 30 s. A new master's allowance for first contacts still uses the list's length, but is at most 8 s. The list stays, since saved disks name machines by their place in it.
- **Cost:** one more pass over that list in each review.
- **Tests:** `tests/bugs/hangs/status-lags-with-every-machine-ever-seen.py`.
