# A rig for the pace of the deep night

## The problem

The [deep night](deep-night.md) leaves two thirds of its cores idle. A simulator blamed the slowest machine: its tunnel and its server's one thread are full, and every step needs it. That was inferred, and a cluster costs 50 to 300 core-hours for each answer.
`bench/pace/run.py` runs a copy of 18 machines on one host of 32 cores, in about a minute and a half.

## The design

| Choice | Why | Not chosen |
| --- | --- | --- |
| A real job: etcd, agents, the master, servers, and `RunTrainer` | Frames, the log, pacing and threads are about to change, and the rig follows them. | Extending `bench/server`, which has its own worker loop and master, and knows no spans. |
| The batch parses and numbers real rows, and sleeps 0.5 µs a row in place of the network | The arithmetic alone would take 14 cores at 4.2 million rows a second. | Replaying numbered spans. It would save about 1.25 µs a row, but the pacer chooses each span's length, and filling on several threads could not be timed. |
| The input links to 32 files. In each span, 21% of the ids that occur once get a new name. | A real night has rows for 82% of a span's rare ids, a short run for half, and repeated files for all. | Fresh input, which needs billions of rows to reach that share. |
| A thread for each machine relays IP packets between tunnel devices | TCP, its windows and encryption stay real, and the relay knows no frame. Ports tell the kinds of bytes apart. | Spinning for the cost of 1.8 ns a byte, which would take seven cores. The relay sleeps. |
| The relay freezes its machine's control group, in spells of 12 ms | It stops all threads, and the relay with them. | `SIGSTOP`, for which the agent would report the process as stopped. |

Each connection carries 70 MB/s at most, with 1.1 ms each way. Disks are in memory, and write 170 MB/s. The usual neighbours leave one machine 45% of its time, and three 72%.

## First figures

The product at 359e457f, with 18 machines, on a virtual machine of 32 AMD EPYC cores. Each line is one job, measured for 14 s with the usual neighbours and then for 14 s without.
**That host was not quiet.** Its cores waited for their own host for 330 to 760 s in a run, against 980 to 1,290 s of work. A first job did not end within 130 s and printed nothing; the cause was not found.

| Options | Slowed: million rows/s | Slowest machine's relay; server thread, and its wait for a core | Round trip | None slowed: million rows/s | Host busy or waiting |
| --- | --: | --- | --: | --: | --: |
| `--seed 2` | 1.27 | 42%; 50% + 14% | 2.8 s | 2.66 | 78% |
| `--seed 3` | 2.12 | 54%; 75% + 11% | 1.6 s | 3.50 | 78% |
| `--relay-ns 0` | 2.74 | 33%; 95% + 19% | 1.2 s | 3.73 | 88% |
| `--disk-mb-s 10000` | 2.73 | 62%; 84% + 14% | 1.3 s | 2.88 | 77% |
| Both, and `--flow-mb-s 1000` | 2.38 | 37%; 87% + 23% | 1.2 s | 3.66 | 90% |
| The simulator | 4.2 | | 0.9 s | 6.2 | |

Shares are of the time in which the machine was not stopped. They can add up to over 100%, since a thread needs a core in order to be frozen.

- **The bytes are as calculated.** A row took 824 to 944 bytes through the relays, against an estimate of 890: 370 to 400 for replication, 190 to 260 for replies, 175 to 200 for requests and 80 to 115 for input. Spans had 3.74 rare ids a row, and 82% of them had rows.
- **The rig did not give the simulator's 4.2 million.** With no machine slowed, the host itself was nearly full. So those speeds are the host's, and the differences between the lines are within its noise.
- **The slowest machine's server thread was full, and its relay was not,** in the four quicker jobs. Other machines' server threads were 33 to 42% busy. In every job the master named the slowest machine as the pace setter.
- A server's thread took 2.6 to 3.1 µs a row in those four, where the simulator assumes 1.5. How much of that is this host is not known.
- **A wrong guess:** we expected a relay's copies to cost far less than 1.8 ns a byte. With `--relay-ns 0` they took over 2 ns on this host, with the kernel's TCP and the lost time. So that option did not make the links free.
- In two periods, 28 and 43 bytes a row belonged to no open connection of a server or a worker. They were not traced.

## What it cannot show

- Loss. The gradients are invented, so roundings are judged on [returning users](rare-ids.md).
- More than the host can carry. Where its last line shows it over about 70% busy, or losing time, use `--machines 9 --files 16`, and compare speeds for each machine.
- Arithmetic that competes with a server for its machine's eight cores, memory and caches.
- Steal. A frozen machine's `/proc/stat` shows none, so a worker that yields on steal needs the rig to supply that file.
- A hundred shards' frames, and tables of ten million ids a shard. Hardly any id is admitted while it measures.
- Faults, the start and the end. Several servers on a machine each get a whole disk.
- Threads that are stopped one by one, as on real machines. The rig stops a machine's threads together.
