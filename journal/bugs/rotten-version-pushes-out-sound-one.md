# Pruning kept a version with a flipped bit, and deleted the last sound one

**Found by** a tester (a model).

**How it showed.** With `--keep 1`, a bit of the current version flipped on disk. The next night deleted the version before, and `rollback` had nothing to return to.

**Cause.** Pruning called a version undamaged if its files had the right sizes. Only a warm start happened to read the version that it replaced.

**Options.** The deep night's model has about 36 GB, and the master would read it alone.

| Option | Reads for each publication, with `--keep 7` | Verdict |
| --- | --- | --- |
| Read every version that stays | 250 GB, which is minutes | Too slow for a night of 288 s |
| Read until one is sound | 36 GB, or nothing after a warm start | Ends the loss, but a small model could keep six sound versions instead of seven for no reason |
| That, and the others up to 256 MiB in all | The same, or at most 256 MiB | Chosen |
| Let the servers read their shares during the job | 2.5 GB each | The complete cure, but a new design |

**Fix.** `Pruner` (`src/registry/model_io/pruning.cc`) reads as a rollback would, and only if a version is about to go. The spare of a chain is judged in the same way. A file that storage refuses, such as an archived one, counts as before and stops no publication.

**What is left.** In a large model, a flipped bit in an older version still counts towards `--keep`, once a newer one is known to be sound.

**Cost.** A job that starts from nothing, in a folder that is full, reads one whole version before it publishes. That was not timed at full size.

**Tests.** `tests/bugs/versions/rotten-version-pushes-out-sound-one.py`, and `VersionsTest.AFlippedBitInAnyKeptVersionPushesOutNoSoundOne`.

**The first fix brought a worse bug,** which a new tester found. A bad block in an old version looked like an outage, so the publication waited and failed, night after night. Now such a version neither counts nor goes, and the night publishes (`bad-block-in-old-version-stops-every-night.py`).
