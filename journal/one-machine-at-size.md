# The full night's size on one machine

A model acting as an independent tester ran 99f2ece on 8 cores, with a rig and a checker of its own. State was on a tmpfs and all links on loopback, so no sync or partition was tested.

## 870 agents at once

Three etcd members had TLS, client certificates and a password. No agent exited in 12 runs.

| etcd | Seconds until all are listed |
| --- | --: |
| Shares the 8 cores | 12 to 17 |
| All members on one busy core, 3.4 or 3.5 | 25 to 38 |

## 800 workers and 64 servers

Each step pushed to 20 matrices on all shards, and read every task's cell of one. The matrices held 6 million values. One core was kept for etcd and the masters, four for the servers and three for the workers.

| Faults | Steps | Longest wait after them | Healthy workers replaced as hung |
| --- | --: | --: | --: |
| A server, the master, and a pause of 40 s | 22,991 | 13.7 s | 47 |
| The same | 24,938 | 8.1 s | 26 |
| The same at once, then 140 workers' machines, then etcd | 34,512 | 8.3 s | 0 |

All five promises held in each. The replacements were [a bug](bugs/new-master-kills-long-steps.md), and so was [a job that never started](bugs/redials-swamp-slow-server.md) when the cores were shared evenly.

## Also tried

- **etcd 3.4 and 3.5:** 44 rounds with expiring tokens, killed members, new leaders, changed passwords, compaction and a full quota. The longest wait was 8 s.
- **Dense matrices** of 4.4 billion and 2³³ rows, under `sum` or `count`, were right through a lost server and a warm start. With 2³² rows in a shard, that loss stalled the job for 25 s. `adagrad` was not tried.
- **Malformed frames** after the handshake: 11,927 connections, and no process ended.
