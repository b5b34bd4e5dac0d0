# Which tests a landing repeats under the sanitizers

## The problem

At a77cfe63, `.ci/run` took 42 to 50 minutes on 32 cores. [The earlier budget](ci.md) shows why: the sanitized tests on real processes took over half of its CPU time.
A job of 100,000 rows takes 2.6 CPU-seconds when optimized, 13 under AddressSanitizer and 41 under ThreadSanitizer, and most of those jobs run the same code.

## The decision

Every test still runs in the optimized build at each landing. The unit tests, the simulator and the fuzzers keep their sanitizers.
Of the tests on real processes, each sanitizer repeats a set that is chosen by coverage. `.ci/run --full` repeats them all.

`./dev coverage` builds with `-fsanitize-coverage=trace-pc`, and records the basic blocks that each test runs.
A greedy set cover then takes the test with the most new blocks for each second, until it has a set share of all blocks that any test ran.
AddressSanitizer's blocks are all 201,649. ThreadSanitizer's are the 104,526 that ran off a process's main thread, since a race needs a second thread.

These figures are from b99b540b, on 12 cores of a busy machine. Its 757 tests that run in a sanitized build took 5,461 s.

| Share of blocks | Tests for AddressSanitizer | Their seconds | Tests for ThreadSanitizer | Their seconds |
| --: | --: | --: | --: | --: |
| 95% | 100 | 571 | 76 | 473 |
| 97% | 138 | 825 | 90 | 670 |
| **98%** | **170** | **1,013** | **102** | **823** |
| 99% | 221 | 1,393 | 139 | 1,103 |
| 99.5% | 270 | 1,762 | 166 | 1,360 |

We chose 98%, which takes a sixth of the time. The next percent would cost over a third more.

**What is lost.** Coverage says that a block ran, and not with which data or beside which other thread. The cover prefers quick tests, so it left out every audit of `tests/audit`, which run the most faults.
A race that needs those faults is now found only by `--full`.

## What a landing takes now

At c9d7aa36, a fresh clone took 1,774 s on 32 cores, so **the aim of 25 minutes is missed.** The compiler's cache held most of the optimized build, and little of the sanitized ones. One test failed, through [a bug of the product](bugs/last-epoch-misses-interaction.md).

| Stage | From, to | CPU-seconds |
| --- | --- | --: |
| The optimized build | 0, 79 s | 1,000 |
| Lint | 0, 1,093 s | 2,000 |
| The two sanitized builds | 79, 1,047 s | 7,600 |
| The optimized tests and the bug scripts | 79, 1,117 s | 17,100 |
| The safeguards | 79, 1,300 s | 1,300 |
| Under AddressSanitizer | 1,117, 1,745 s | 6,500 |
| Under ThreadSanitizer | 1,117, 1,774 s | 11,600 |

The sanitized tests cost three times what we had hoped. The choice was made before this release's new tests were written, so all of those run under both sanitizers: 357 and 291 tests ran, of which 170 and 102 were chosen. Running `./dev coverage` again is the next step.
In an earlier run on a busy machine, ThreadSanitizer's unit tests ended five minutes after all else, so they now get a third of the cores.

## The options

| Option | Result |
| --- | --- |
| gcov | Not built. It writes its counts when a process exits, and the tests kill most servers and workers. Their paths of recovery would have been invisible. |
| Marks in a shared mapping | Chosen. They survive `SIGKILL`, and can say which thread ran a block. The instrumented tests took 4,500 CPU-seconds, and all passed. |
| A list chosen by hand | Not built. Nobody could say what it missed, or when it had gone stale. |
| Listing only the chosen tests | Rejected. A new test would then never be sanitized until someone chose again. The file lists every known test, and an unknown one runs under both. |

## Tests that depend on the date

One test failed from the day after its archive was made. To find its kin, we ran a77cfe63's tests with the wall clock 400 days ahead.

libfaketime did not serve. With the monotonic clock left alone, Python's `sleep` failed with `EINVAL`. It also shifted the times that `stat` returns but not those that a test sets, which failed three unit tests.
A small preloaded library of our own shifted the wall clock, absolute deadlines and files' times together.

All 1,335 unit tests and 1,834 tests on real processes passed, and 42 failed:

| Tests | Cause |
| --: | --- |
| 1 | The known one. |
| 13 | Their own `LD_PRELOAD` displaced ours, so their processes disagreed about files' times. They passed once the clocks agreed. |
| 1 | `test_overload[slow-joiner-count]` sent a fourth snapshot, at a load of 120. It passed at the same date when it was run again, and the cause was not found. |
| 27 | etcd and SeaweedFS are written in Go, and read the clock without the C library. They refused certificates and signatures from the future. **These tests are unchecked for later dates,** but they make their certificates as they start. |
