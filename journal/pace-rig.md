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

## What binds

The product at 08abca01, on a quiet virtual machine of 32 AMD EPYC cores. Each job was measured for 10 s with slowed machines, and then for 10 s without. The table lists every run.

```sh
bench/pace/run.py --seconds 10 --periods 0.45,0.72,0.72,0.72 1                      # Seeds 5 and 6.
bench/pace/run.py --seconds 10 --periods 0.45,0.72 1 --machines 9 --files 16        # Seeds 1 to 4.
```

| | 18 machines | 9 machines |
| --- | --- | --- |
| **Slowed:** million rows a second | 3.12, 2.84 | 1.65, 1.79, 1.46, 1.74 |
| The simulator's | 4.2 | 2.1 |
| The slowest machine's server thread; its relay | 97-103%; 62-66% | 96-101%; 58-69% |
| Those of a machine that is not slowed | 45-51%; 31-32% | 45-51%; 29-35% |
| Mean round trip | 1.1 s | 1.1-1.25 s |
| The host's cores are busy | 57-64% | 28-32% |
| **None slowed:** million rows a second | 3.99, 4.09 | 2.75, 2.57, 3.00, 2.59 |
| The simulator's | 6.2 | 3.3 |
| Server threads: the mean; the busiest | 70-71%; 73% | 78-89%; 92-94% |
| Mean round trip | 1.1-1.2 s | 0.8-0.96 s |
| The host's cores are busy | 89% | 48-56% |

A machine's shares are of the time in which it was not stopped. They can pass 100%, since a thread still runs while it is being frozen.

- **The slowest machine is full, as inferred, but here it is its server's thread.** Its relay has a third to spare. The master named that machine as the pace setter in all six jobs.
- **The rig gives 3.0 million rows a second, and not 4.2.** A server's thread takes about 2.6 µs a row with 9 machines, and 2.9 to 3.2 with 18, where the simulator assumes 1.5 and a cluster took 1.76. We did not find out why. The host's shared memory and cores, and the relays' TCP, are suspects.
  So the rig probably overrates a cheaper server, and underrates fewer bytes. On the cluster, the tunnel and the server were about equally busy.
- **The slowed machines cost 39% of the speed** with 9 machines. Without them the busiest server's thread is over 90% busy, so sparing a slow machine gains that much at most, until a row costs the server less.
- **With 18 machines and none slowed, the host binds.** Use `--machines 9 --files 16` to measure gains, since it leaves the host room for about twice today's slowed speed.
- A row took 830 to 910 bytes through the relays, and 365 to 417 to the disks. In two slowed periods, 61 and 75 of those bytes were on connections that no server or worker had open at the end.
- Like runs differ by up to a fifth in 10 s. Measure for longer before you trust a smaller gain.

## Earlier figures, from a noisy host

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

- **The bytes are as calculated.** A row took 824 to 944 bytes through the relays, against an estimate of 890: 370 to 400 for replication, 190 to 260 for replies, 175 to 200 for requests and 80 to 115 for input. Spans had 3.74 rare ids a row, and 82% of them had rows.
- **The rig did not give the simulator's 4.2 million.** With no machine slowed, the host itself was nearly full. So those speeds are the host's, and the differences between the lines are within its noise.
- **The slowest machine's server thread was full, and its relay was not,** in the four quicker jobs. Other machines' server threads were 33 to 42% busy. In every job the master named the slowest machine as the pace setter.
- A server's thread took 2.6 to 3.1 µs a row in those four, where the simulator assumes 1.5. We blamed the noise, but the quiet host gave the same.
- **A wrong guess:** we expected a relay's copies to cost far less than 1.8 ns a byte. With `--relay-ns 0` they took over 2 ns on this host, with the kernel's TCP and the lost time. So that option did not make the links free.
- In two periods, 28 and 43 bytes a row belonged to no open connection of a server or a worker. They were not traced.

## What it cannot show

- Loss. The gradients are invented, so roundings are judged on [returning users](rare-ids.md).
- More than the host can carry. Where its last line shows it over about 70% busy, or losing time, use `--machines 9 --files 16`, and compare speeds for each machine.
- Arithmetic that competes with a server for its machine's eight cores, memory and caches.
- Real steal. A frozen machine's `/proc/stat` shows none, so the rig writes one for each machine from its speed.
- A hundred shards' frames, and tables of ten million ids a shard. Hardly any id is admitted while it measures.
- Faults, the start and the end. Several servers on a machine each get a whole disk.
- Threads that are stopped one by one, as on real machines. The rig stops a machine's threads together.

## What it needs

The rig needs root and 60 GB. It prints the rows a second, the bytes a row, the time of each stage of a step, and how busy the relay and the server of each kind of machine are.
