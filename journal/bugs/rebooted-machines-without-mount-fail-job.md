# Machines without the input failed a job after a reboot, or under a new master

- **Found by:** A model acting as an independent tester.
- **How it showed:** Four crashes on such machines ended the job, though another machine trained.
- **Cause:** A machine still counted as proven after its reboot. A new master knew of none, while all tasks waited at the bound.
- **Fix:** A new agent must prove its machine anew. A worker that says it has warmed up proves its own.
- **Cost:** None known.
- **Test:** In `tests/bugs/placement`: `rebooted-machines-without-mount-fail-job.py` and `new-master-forgets-where-tasks-trained.py`.
