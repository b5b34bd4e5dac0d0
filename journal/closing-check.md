# The closing check

Models ran these by script, on generated data, at 94d1f950. No later commit of the round changes the product. Only the simulator found bugs.

## The promises on real processes

| Check | What ran | Result |
| --- | --- | --- |
| [The recorded check](audit-of-the-last-round.md), with a new seed | 7 jobs on 16 cores, two of them with saturated servers. 359 faults of 41 kinds, with 105 lost machines. 22,738 steps and 23,080 reads. | All five promises were kept. The longest stall after faults was 14.9 s. The checker caught all 76 forgeries. |
| 800 workers, 64 servers and 20 matrices | One job on 51 agents and etcd, on one machine of 32 cores. Under a storm of reports, the master was starved, paused and killed. 20 workers woke after 40 s, one in mid-push. A server lost its files while 795 reads waited at the bound. | Each of 640,000 rows and every update counted once. All tasks advanced within 9.7, 5.6 and 8.7 s. No healthy worker was replaced. |

## The simulator

`build/simulate --weather lasting --seed 3000000 --seeds 100000`, in ten parts: [four seeds fail](bugs/seeds-of-the-closing-sweep.md). Three move a healthy worker, and one fails its job. None breaks the first four promises, and the slowest recovery took 20.6 s. The other weathers ran only with CI's seeds.

## Stored data

692b20d, 71d9c1c, b86985e and 3b752781 were built, and each wrote the files with its own binary. A night had 100,000 rows.
The figures are of a first run, at 04741161, and the repeat passed the same checks. Unlike the archives in `tests/released`, the series have two nights, the paths are real, and the jobs on agents include the two oldest releases.

| Cases | The old release | The new build |
| --- | --- | --- |
| 35 series | Trained two nights of each kind that it has: `lr` on Criteo, CSV, LIBSVM, Parquet and a cross; `fm`, `mf`, `count`, `deep`, a Python worker and a PyTorch module | Gave the same `dump` and scores, but for one model's, which moved by 6e-8. It did not train the second night again, trained a third, and rolled back to the old weights. |
| 21 local jobs, and 13 on four agents with etcd | Had every process killed, a quarter or more into a second night | Resumed the same job with the exact number of rows, and then trained a third night. Counts equalled an uninterrupted run's. Held-out loss was from 0.7% below that run's to 0.05% above. |

Only 692b20d needed steps, both in the changelog: `--accept uncompared` and `--adopt-unsigned`. Interrupted `mf`, `fm` and PyTorch jobs were only local.

## The manual of 3b752781

Its README's commands, its guide's code blocks, those of `client.md`, `schema.md` and `options.md`, and its four Python and two C++ examples ran with no change but names, paths and ports.
So did a scorer that was linked with the old library. Every option that its `--help` lists is still listed.

Not run: Docker, Helm, systemd, Slurm, Prometheus's token, etcd with TLS, S3, SciPy's matrices, the benchmarks and the large run.

## The README and the packages

In a fresh clone, `./dev demo`, the commands by hand (`serve` on another port) and `./dev package` passed. Its test of pip with a git URL ran only at ccdc6057.
The machine already had the Debian packages that `./dev` installs.

With the clone moved away, the CMake install, the unpacked `.deb` and the wheel each trained `deep`, and the command and Python gave the same scores.
Both C++ examples were built with `find_package` against the first two, and counted exactly and ranked rightly. `apt install` was only simulated.

## Counts

The round added 360 scripts, among them the 126 that it began with. 304 hold, and 56 are open. Many show regressions of the round's own fixes.
In all, the known issues have 74 entries, four of them without a test. The others' tests are 64 scripts, of which 11 fail only in some runs, 16 cases of ctest and those of `test_old_nights.py`.
