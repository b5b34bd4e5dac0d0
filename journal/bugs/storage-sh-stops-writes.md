# `deploy/storage.sh` stopped taking writes after a hangup or a second start

**Found by** a model acting as a tester of [the fix that added `sync_writes.py`](unsynced-server-loses-night.md). Off ext4, every write got 502 after a SIGHUP, or after a second start for the same folder had failed. With a relative `PATH`, the script did not find nginx.

**Cause.** Nothing tied the helper to nginx, and a hangup killed only the helper. All starts used the same two sockets, and the script changed its directory to keep their paths short.

**Fix.** The helper is nginx's parent and passes signals on. If it dies, the kernel sends nginx SIGTERM. If nginx's master is killed, the helper kills the workers, which would otherwise share the port with the next server. Each start keeps its sockets and configuration in a new folder, `DIR/run.*`, and names the sockets through an open descriptor.

**Cost.** A SIGKILL of the helper or a power cut leaves that small folder behind.

**Test.** In `tests/bugs/deployment`: `storage-sh-hangup-stops-writes.py`, `storage-sh-second-start-stops-writes.py`, `storage-sh-relative-path-loses-nginx.py` and `storage-sh-outlives-its-half.py`. All failed before.
