# Earlier releases and the packages, checked for 0.6.0

A model ran these checks by script, on generated data, at 1517bfd9. An earlier run found one bug, which eccd3a68 fixed.

## The bug: a job of 0.5.0 with a time column could not finish

For a day in order of time, release 0.5.0 counted each hour's clicks in the ledgers' further counters. Release 0.6.0 keeps the sums of several outputs there.
The gate therefore looked for outputs that the resumed job did not have, and every master crashed as it published. The published model stayed whole.

All nine interrupted `lr`, `fm` and `deep` jobs with such a column failed in the first run, local and on agents. No archive in `tests/released` held such a job of 0.5.0.
The gate now ignores those counters unless the job lists outputs, and `0.5.0-hours.tar.xz` holds the case.

Our first guess was the new table of levels, which an old job lacks. That code was sound, and a backtrace named the gate.
A comparison of every message's field numbers with those of the five releases did not show the bug, because only the meaning of a list's places had changed.

## Stored data

692b20d, 71d9c1c, b86985e, 3b752781 and a77cfe63 were built, the first four with `-O1`. Each wrote its files with its own program and Python module. A night had 40,000 rows.

| Cases | The old release | The new build |
| --- | --- | --- |
| 66 series | Trained two nights. | Gave the same `dump`, and scores within 2e-7. It did not train the second night again, trained a third, and rolled back to the old weights. |
| 66 local jobs, and 28 on four agents with etcd | Had every process killed, a quarter or more into a second night. | Opened the first night's model, and resumed the same job with the exact number of rows. It then trained a third night, and rolled that back. |
| 6 local jobs of a77cfe63 | Had every process killed while the job exported. | Did the same. |

Each release wrote those of these kinds that it has: `lr` on Criteo's layout, CSV, LIBSVM, Parquet, a cross with a list, `--weight` and `--trials`; `fm`, `mf`, `count`, `deep`, a Python worker and two PyTorch modules.
a77cfe63 also wrote `--level latest`, a range of workers, and `lr`, `fm` and `deep` series with jobs of 14 days and of three hours.
On agents, the kinds were `lr` on CSV, `fm`, `mf`, `count`, `deep`, the worker and one module.

The resumed counts equalled those of the old release's uninterrupted run. Held-out loss was within 0.9% of that run's, but for four `mf` jobs of 0.3.0 and 0.4.0, which ended 5 to 7% lower.
One `deep` job ended 0.8 to 1.0% higher in three runs, and 0.8% higher when a77cfe63 resumed it too.

These steps were needed, and [the upgrade page](../docs/reference/upgrading.md) has each:

- `--accept uncompared` on the third night of a series of 692b20d or 71d9c1c. For those, repeating the second night is refused with exit code 2.
- The same option for a series with `--trials`.
- `--adopt-unsigned` for the agents of 692b20d. The script always gave it.

There is no archive of 0.6.0 in `tests/released`. Each archive was made after its release, by that release's last commit.

## The manual of a77cfe63

The code blocks were taken from that commit's pages, and ran with no change but names, paths and addresses.

- The README's commands by hand and the guide's blocks passed, with the week of nights, `promote`, `rollback` and `replay`.
- The blocks of `client.md`, `export.md`, `options.md`, `schema.md`, `serving.md` and `network-and-store.md` passed. The last one ran against etcd with TLS and a login.
- `metrics`, `--metrics-file` and the page's `/metrics` worked. On loopback the page has no token, as in a77cfe63, so the token itself was not tried.
- Its four Python and two C++ examples passed, and so did a scorer that was linked with the old library.
- Every option that its `--help` lists is still listed, and `helm template` accepts the old values.

Docker, `helm install`, systemd, Slurm, Prometheus itself, S3, SciPy's matrices, the benchmarks, the large run and the commands of `testing.md` were not run.

## The README and the packages

In a fresh clone, `./dev demo`, the README's commands by hand and `./dev package` passed, the last with all six of its tests. `./dev test` was not run there.
The machine already had the Debian packages and the tools that `./dev` installs, but for scikit-build-core.

With the clone and its tools hidden, the unpacked `.deb` and the wheel each trained `deep` on Parquet. The command and Python gave the same scores, within 3e-8.
The `.deb` depends on every library that the wheel links, simdjson among them. `apt install` was only simulated.

The wheel is built in a temporary folder, and under another name of the same compiler, so it misses the compiler cache. On a busy machine that took 18 minutes.
With `CXX=/usr/bin/c++ SKBUILD_BUILD_DIR=build-wheel` it took one, and the run at 1517bfd9 had those settings.

## Later dates

As [before](sanitizers-by-coverage.md#tests-that-depend-on-the-date), a small preloaded library shifted the wall clock, absolute deadlines and files' times together. No test failed because of the date.

| Days ahead | Tests | Commit | Passed |
| --: | --- | --- | --: |
| 400 | 29 files of `tests/cluster` that have dates or are new, without most of `test_released.py`'s interrupted jobs | 22dfa01c | 465 |
| 40 | The same files, with those jobs and without S3 | 6ba4cba0 | 494 |
| 400 | 39 bug scripts with dates, `test_level_table.py`, `test_only_new.py` and the tests that only resume the archives' jobs | 32e46889 | 95 |
| 400 | `test_module_levels.py`, `test_gate_by_heart.py` and `test_level_table.py` | 1517bfd9 | 33 |
| 400 | The unit tests of `submit`, `gate`, `model_io`, `input`, `models` and `calibration` | 2f8793e8 | 614 |

Six tests of S3 failed in the first run, as they made their bucket. SeaweedFS reads the clock without the C library, and refuses signatures from the future.
Those tests, the tests of etcd's certificates, the 14 slowest bug scripts with dates and the rest of the suite are unchecked for later dates.
