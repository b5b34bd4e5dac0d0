# Two undone resizes deleted the last sound save point

**Found by** a tester (a model).

**How it showed.** Storage lost a part of each resize's save point, so both resizes were undone. Status named the unusable save points, and the second pushed out the sound one. A lost shard then started the job over.

**Cause.** Only the resized job dropped the save point that it could not load. The fallback reopened its own state, which still listed it.

**Fix.** The fallback's record carries the newest save point that the resized job still trusted, and the fallback drops any later one. Always dropping the resize's save point would have been simpler, but a resize is also undone for lack of room, and that may be the job's only one.

**Test.** `tests/bugs/saving/undone-resizes-delete-sound-save-point.py`.
