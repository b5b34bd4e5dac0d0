# Fuzzing frames, logs and snapshots

Random bytes stop at the first checksum or job id. So two of these targets start from sound data and
read their input as a list of edits: to one field of a message, or to a few bytes of a record, which
then gets a new checksum. `tests/fuzz/CMakeLists.txt` says how to build them. The machine was busy.

| Target | Covers | Runs | Time |
| --- | --- | --: | --- |
| `stream_fuzzer` | Framing under any cuts; the handshake | 92,000 | 4 min |
| `recovery_fuzzer` | Snapshot and log recovery | 612,000 | 16 min over all processes |
| `frames_fuzzer` | The master, servers and sessions in a simulated job | 10,600 | 48 min over all processes |
| The same, with library assertions in place of sanitizers | | 26,000 | About 20 min over all processes |

None found a fault in the product. Two were in the simulator's own code: its worker assumed that a
split has a piece, and its audit looped over a garbled count. To check that the recovery target can
see faults, we removed the bounds check on a fence's task; it crashed after about 5,000 runs.

The frames target is the weak one. Each run is a whole job with up to 255 edits, at 4 runs a second
under the sanitizers, and its coverage was still rising. It looks only for crashes and hangs: a peer
that has proved the secret is trusted, so a well-formed lie may spoil a job. Frames to agents are
not covered, as the simulator's agent is a stand-in.
