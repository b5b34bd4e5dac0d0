# A healthy start that is far slower than the others is begun twice

- **Found by:** The model that fixed [start-hang-costs-ten-minutes](start-hang-costs-ten-minutes.md), as that fix's cost. 3b752781 let such a start be.
- **How it shows:** One worker compiles for 30 s beside two that start at once, and is replaced once.
- **Cause:** Starts are compared only by their length.
- **Open.** No rule can be right about all starts. A program that spins or sleeps for 31 s and then trains does, for 30 s, exactly what one does that never stops.
- **Tried:** The agent measured each worker and its descendants. A start was cut off after 20 s only if none on its machine had used 2% of a core, or moved 64 KiB a second, for 10 s. This script then held, and `unmeasured-start-hang-costs-ten-minutes` went on after 21 s. But a start that spins cost ten minutes instead of 20 s, and a lone worker that only waits was restarted. That trades two bugs for two new ones, and was undone.
- **Test:** `tests/bugs/hangs/slow-start-is-restarted.py` is expected to fail. An explicit `--start-timeout` avoids it.
