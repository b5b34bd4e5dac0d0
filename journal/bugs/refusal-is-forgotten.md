# A refusal was forgotten

**Found by** a model acting as a tester. A refused hour was published with the next one if its command had died, or if a trial was refused meanwhile.

**Cause.** Only a command that saw the refusal wrote `_refused`, and it replaced the whole note, even under `--no-publish`.

**Fix.** A run also reads the lists of inputs of refused versions, which the master keeps. The note is changed line by line, and only by jobs that add to the folder.

**Test.** `tests/bugs/growing/unwatched-refusal-passes-next-hour.py`, `tests/bugs/growing/refused-trial-erases-note-of-refusals.py`.

**Cost.** A run with new files reads the list of each version that was refused since the last publication.
