# Keeping a resized job's replicas

## The problem

A resize ended the job once its uploads had returned, and deleted every replica. All acknowledged updates then rested on one copy in `--out` that nobody had read. They went on resting there until each new replica had written its first snapshot, which could take the rest of the job. [One wrong byte](bugs/spoilt-part-loses-resized-job.md), [a missing mount](bugs/unmounted-machine-loses-resized-job.md) or [a removed file](bugs/resized-job-depends-on-its-save-point.md) lost them, with no machine lost.

## What was built

Three things, each of which covers a gap in the others.

| Step | What it covers |
| --- | --- |
| A backup reads each part back before the job ends. | Damage on the way to storage, also where the disks have no room for the old replicas. A failed try costs only its pause. |
| The old replicas stay, as the new job's *fallback*. | Later damage, and servers or workers that keep crashing before the new job opens. |
| The new job opens only when two replicas of each shard have snapshots. | Damage after the first acknowledged step, when no fallback is allowed any more. |

The last gives one moment, the save of `opened`, before which the old job may go on and after which nothing needs it.

## Options that were not built

Only the design above was built and run. These were rejected on paper.

- **The master reads the parts.** One link would carry all shards. Backups read in parallel, and each reads one part.
- **Read back only where the old replicas cannot stay.** That saves a quarter of the reading, but makes two kinds of resize, of which the riskier would seldom run.
- **Open at once, and write the snapshots in the background.** That saves the time of one local write. But a restart in that time needs the save point, and the old replicas lack the new steps.
- **A third job adopts the old files.** Ids would then only rise. But every file names its job, so each would need a second id. The old job resumes instead, as after a suspension, in a higher run.
- **Leave the old job undiscarded.** It would count as dormant, get twins and handovers, and could be resumed by a command. So it is discarded, and the new job's record names it. Whatever ends the chain then frees it, with no further rule.
- **Drop the resize's save point on going back.** The new job may have failed for another reason than damage, and the old job's machines may have gone meanwhile. That save point is then the only whole copy. If it is damaged, keeping it costs one short continuation after a loss.

## Wrong guesses

- The Spin model was meant to break if a master released the old replicas before `opened` was saved. It does not, since the new replicas have their snapshots by then. The code waits for the save all the same.
- The shape of a resized job was first derived from its number of servers on each reading. [That misread stored jobs](bugs/resize-keeps-the-shape-of-the-old-job.md).

## What was run

`simulate --weather resizes` now spoils or loses parts as they are uploaded, damages the save point while the new job loads, and deletes old replicas by the agents' rule. In 200 seeds, 31 found a spoilt part by reading it back, and in 24 the old job went on. No seed failed among 400 of that weather, 500 of `lost-rings`, and 100 of each with `--elastic`.

The added pause was not timed on large tables or real machines.

## What remains

- The room for both sets of replicas is an estimate that errs towards no. Without it, damage between the read-back and the new snapshots still costs the training since the save point before.
- A resized job that finds no machines waits for them, and does not go back.
- The report does not list a resize that was undone.
