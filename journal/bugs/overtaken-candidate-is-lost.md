# A `--no-publish` job that a later night overtook kept no candidate

**Found by** a model acting as an independent tester. The job exits 1, since the folder "holds the model of a newer job". Its command starts over, and no published night is lost.

**Cause.** A publication removes the files of every earlier generation that has no version. That is what lets [cleaning need no coordination](../model-publishing.md#the-swap).

**The first attempt, which was kept out.** A `--no-publish` job wrote a *claim* at its submission, which was a hold on its own id. For a week, or until the job had its version, cleaning spared its files and its parent, and neither publication nor withdrawal took it for overtaken.

| Trial | Result |
| --- | --- |
| The bug's script, and three later nights under `--keep 1` | The candidate was kept, with all its rows. |
| The candidate, or the later night, paused before each of its changes to storage | The candidate was kept, and was whole. |
| The claim written while the later night was paused in its publication | At the 30th such point, **the job succeeded, and the night then removed the candidate's parts.** That night had read the folder before the claim was there. |
| The later nights trained by the last release | It removed the claim, and the job failed as before. |

So the attempt turned a failure that is reported into the loss of a confirmed candidate.

Exporting again under a new generation would be sound, but a job's generation is fixed in its spec and in all its files' names. That was not built either.

**Fix.** The claim is back, with a rule for each of those two failures.

- The command reads the folder again after writing its claim, and plans anew if a later night has published. Cleaning lists the folder after its swap, so one of the two always sees the other.
- A job relies on its claim only if the latest published version has format 6, since earlier releases ignore claims. Otherwise it fails as before.

The claim stays until a cleaning has seen the job's version. Removing it sooner could let a slow listing miss both.

**Cost.** The files and the parent of an abandoned `--no-publish` job stay for up to a week. An interrupted one still starts over once it has been overtaken.

**Tests.** `tests/bugs/job-control/overtaken-candidate-is-lost.py`, which failed before. Two cases of `versions_test.cc` pause the candidate and the later night before each of their changes to storage, and write the claim at each point of the later night. The rule about earlier releases has no test.
