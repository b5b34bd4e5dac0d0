# A hang in a start that had no measure cost ten minutes

[The first cure](start-hang-costs-ten-minutes.md) cut a start off only when most other tasks had started, and only once. A lone worker, a job whose workers all hung, and a second hang in a row still waited for the whole `--start-timeout`.

For 30 s, a start that hangs and one that compiles for 31 s do the same. Only a second attempt can tell them apart, so a job that keeps the promise must sometimes restart an honest start. The question is what that costs.

| Option | One hang | Two in a row | An honest start of 150 s | Verdict |
| --- | --: | --: | --- | --- |
| Wait | 600 s | 620 s | Nothing lost | The bug. |
| Double from 20 s | 20 s | 60 s | Three restarts, 140 s lost | Worse for the common case, and it breaks `OneSlowStartAmongQuickOnesCostsOneRestart`. |
| 20 s, 160 s, the timeout | 20 s | 180 s | One restart, 20 s lost | Chosen. |
| Cut only an idle start | 20 s, or 600 s if it spins | | | [Tried before](slow-start-is-restarted.md), and undone. |
| Run a second attempt beside the first | 20 s | 40 s | Nothing lost | Not built. A start includes three commits, and only one attempt of a task may commit. |

The table is arithmetic. On real processes, the script's job went on after 21 s.

**One task tries for all.** Cutting every slow start would restart 800 workers on each night of a model that compiles. So while most tasks are still starting, only one is cut off. The others follow once its successor has started: it has warmed up, or has been heard for 2.5 s without a long piece of work. The old test, that it has joined, would have taken the first seconds of a compilation for that.

**A pause is no start.** In `simulate --costs --seed 242`, a machine paused for 15 s during a first step. That became the job's longest start, and later hangs got 32 s. The session now leaves out the time by which its own thread woke late.

**Cost.** A job whose start takes over 20 s loses 20 s and restarts one worker, and 180 s if it takes over 160 s. The verdict names `--start-timeout`, which switches the rule off.

**What remains is a limit.** Any rule that lets a start of ten minutes through must at some attempt wait that long. Here that is the third hang in a row.

**Scoring can be a start too.** A task with fewer than three steps has not warmed up when it scores. Its first attempt used to get the whole timeout there, since a held-out split passes from task to task, and would have been cut off once in each. The master now counts the cuts of each split, and a first attempt takes its limit from that count. Scorers do not wait for one to try for all: an idle task takes the split of the one that was cut off, so no successor would show that the cut helped. On real processes, scoring went on after 21 s. An honest first score of over 20 s now costs such a job 20 s.

**Tests.** `tests/bugs/hangs/unmeasured-start-hang-costs-ten-minutes.py`, `short-task-hangs-as-it-scores.py` beside it, the custom scorers in `progress_test.cc`, and the starts in `tests/sim/cluster/stalls_test.cc`. The simulator's seeds now demand the promise of every first hang in a start. They still end a hang that follows a cut.
