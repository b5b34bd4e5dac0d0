# An unreachable machine with two servers was never blamed

- **Found by:** A model acting as an independent tester.
- **How it showed:** The workers' only machine was cut from a machine with two primaries. The workers were restarted in place every 9 s, for ever.
- **Cause:** A complaint counted against a server only if the task missed no other server.
- **Fix:** Complaints and their history are kept by machine, and all of its primaries that workers miss go together. A worker with nowhere else to go may also miss several machines, if it reaches another. A machine without room no longer counts as somewhere to go. A server on a machine that workers have missed does not take the lead until a worker's agent has reached it.
- **Cost:** None measured.
- **Test:** `tests/bugs/placement/unreachable-machine-keeps-two-servers.py`, and `simulate --weather lasting --damage cuts`.
