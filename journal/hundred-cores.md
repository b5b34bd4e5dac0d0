# The full night on a hundred cores

The figures are in `docs/reference/large-runs.md`. This is how they came about, and what bounds them.

## A sixth of the size first

Four machines of four cores, 8 storage hosts, 800M rows and 640M weights, at dc0039b. One run each.

| Workers | Launch to model | Million rows/s | Idle | Workers' time in input |
| --: | --: | --: | --: | --: |
| 15, the default | 126 s | 8.1 | 20-40% | 39% |
| 28 | 116 s | 8.9 | 5-16% | 26% |

That projected to about 290 s, with 26 s of start and end. More workers filled the idle time, but doubled the step time. So the default
stayed, and input is fetched ahead instead (`input-speed.md`). Planning and loading took 15 s, and now take 9 (`start-and-end.md`).

We had guessed that a machine's one tunnel would be the limit. It took about a fifth of the machine, and was not.

## What bounds it

The processors. A row costs 0.92 µs of Nightjar's processes, of which zstd is a third, and the tunnels add about 0.35 µs. With no idle time, 96 cores
would then train 75M rows a second. They trained 52M: about 14% of the time was idle and 6% stolen by the host, and the sampled machines may be the faster ones.

- **The export** took 18 to 29 s with 24 servers and 9 s with 64. A server sends its 1.3 GB to one storage host, whose one core takes about 135 MB a second or less.
  Parts spread over more hosts should bring it to the 9 s. Not built.
- **Faults cost 47 and 60 s.** With no spare machine, the lost servers doubled up on others, and did not move back to the machines that returned.
  Two machines stayed lost, which alone is 8% of the cores for two thirds of the night.
- **The aimed faults were timed, not fired by share,** from the calm run's progress. They came 15 to 40 s later than meant. The seeded preemptions were left out: at the
  earlier night's rate for each machine, 24 machines would see less than one.

## What was not run

- **800 workers on machines of their own.** What remained of the machine budget, 85 core-hours, was less than it costs to start them. The one attempt trained at 85M to 122M rows a second (`turns.md`).
  With today's start and end that would be 125 to 170 s without faults. This is an extrapolation.
- In its place, 800 workers, 64 servers and 864 agents shared the 24 machines. That tests the election, the master and the quality at full size, but not a network of 900 machines.
- Release 0.1.0 on the same machines, and a faulted `count` at this size.
