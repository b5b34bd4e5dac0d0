# A job was abandoned beside agents that had just joined

- **Found by** a model acting as an independent tester.
- **Showed:** the master's disk turned read-only just after two other agents had taken seats. Five starts failed within a second, and the job ended.
- **Cause:** the agent went by the seats as it had last read them.
- **Fix:** it abandons a job only after a read of the seats that began after its last master ended.
- **Cost:** a job whose master cannot run anywhere fails up to a second later.
- **Tests:** `tests/bugs/store/new-agents-never-tried-for-master.py`.
