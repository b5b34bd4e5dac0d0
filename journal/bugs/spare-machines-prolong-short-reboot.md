# Spare machines made a short reboot long

- **Found by:** A model acting as an independent tester.
- **How it showed:** Two servers' machines were back within 7 s. The job stood still for 77 s more, while its shards were copied to spares.
- **Cause:** As in [returning-servers-swap-disks](returning-servers-swap-disks.md).
- **Fix:** The same claim calls a joiner back from its spare.
- **Cost:** The joiner is ended even if its copy was nearly done. It then loads its shards from disk instead.
- **Test:** `tests/bugs/placement/spare-machines-prolong-short-reboot.py`, and `simulate --weather lasting --damage slow-copies`.
