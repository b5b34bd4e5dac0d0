# The closing check

A model ran these by script, on generated data, with four cores of a busy machine. None found a bug.

## Stored data, at 04741161

692b20d, 71d9c1c, b86985e and 3b752781 were built, and each wrote the files with its own binary. A night had 100,000 rows.
Unlike the archives in `tests/released`, the series have two nights, the paths are real, and the jobs on agents include the two oldest releases.

| Cases | The old release | The new build |
| --- | --- | --- |
| 35 series | Trained two nights of each kind that it has: `lr` on Criteo, CSV, LIBSVM, Parquet and a cross; `fm`, `mf`, `count`, `deep`, a Python worker and a PyTorch module | Gave the same `dump` and scores, but for one model's, which moved by 6e-8. It did not train the second night again, trained a third, and rolled back to the old weights. |
| 21 local jobs, and 13 on four agents with etcd | Had every process killed, a quarter or more into a second night | Resumed the same job with the exact number of rows, and then trained a third night. Counts equalled an uninterrupted run's. Held-out loss was from 0.7% below that run's to 0.05% above. |

Only 692b20d needed steps, both in the changelog: `--accept uncompared` and `--adopt-unsigned`. Interrupted `mf`, `fm` and PyTorch jobs were only local.

## The manual of 3b752781, at 04741161

Its README's commands, its guide's code blocks, those of `client.md`, `schema.md` and `options.md`, and its four Python and two C++ examples ran with no change but names, paths and ports.
So did a scorer that was linked with the old library. Every option that its `--help` lists is still listed.

Not run: Docker, Helm, systemd, Slurm, Prometheus's token, etcd with TLS, S3, SciPy's matrices, the benchmarks and the large run.

## The README and the packages, at 04741161

In a fresh clone, `./dev demo`, the commands by hand (`serve` on another port) and `./dev package` passed. Its test of pip with a git URL ran only at ccdc6057.
The machine already had the Debian packages that `./dev` installs.

With the clone moved away, the CMake install, the unpacked `.deb` and the wheel each trained `deep`, and the command and Python gave the same scores.
Both C++ examples were built with `find_package` against the first two, and counted exactly and ranked rightly. `apt install` was only simulated.
