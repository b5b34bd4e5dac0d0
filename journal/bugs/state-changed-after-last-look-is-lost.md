# An attribute that begins to change the scores after a worker's last look is lost without a word

**Found by** a model acting as an independent tester of [this family's fixes](../pytorch-as-it-is.md). The module switches a branch on after 64 of its 80 steps, by a counter. The job must fail and name that. It exits 0, and scorers have the branch off, unlike the module that trained.

**Cause.** StateWatch looks at steps 1, 4, 16 and so on, and not at the last. So up to three quarters of a job go unwatched. Kind: wrong answer

**Fix.** A worker also looks whenever the job's estimated remaining rows have halved, which leads up to its last steps. A change after the estimate has run out is still seen only at steps that are four times apart. A look after training would have blamed sound caches, which are then some steps old.

**Cost.** Not timed.

**Tests.** `tests/bugs/modules/state-changed-after-last-look-is-lost.py`.
