# `forget` called a sound base damaged

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** After a `deep` series went from 3 servers to 5, and its base's own version was pruned, `forget` exited 1 with "it holds rows that suit no matrix".

**Cause.** A base's part was checked against the matrices of a later version, whose layers are dealt to other shards. No version reads those layers from the base.

**Fix.** Only the matrices that some version reads from a part are checked. The others are left out of the copy, as before.

**Test.** `tests/bugs/forgetting/forget-calls-sound-base-damaged.py`.
