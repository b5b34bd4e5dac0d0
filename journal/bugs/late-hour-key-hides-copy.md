# A copy of a folder was trained twice after its key changed its role

**Found by** a model, by reasoning, as what [an earlier fix](copied-hour-trained-twice.md) left. `h=10` and `h=11` were trained. A copy of `h=10` came beside `h=09`, and was trained again.

**Cause.** Whether a folder's key is in a row's hash depends on the night's other folders. `h=09` showed that `h` is a time, which took it out. A key that is constant on one night and varies on the next has the same effect.

**Fix.** Each file gets a second digest, of its rows without any folder's key. It is compared only with nights that had other columns, and only for files that are too varied to be equal by chance. A match exits 2 and names the file.

Two simpler rules are worse. Never hashing a key would take equal rows under two countries for repeats. Hashing a key for ever, once it was, would hide every later copy under another hour.

**Cost.** Rows under a hashed key are hashed twice, and the history takes 8 more bytes for each such file. Across such a change, only whole files are recognized.

**Test.** `tests/bugs/trained-once/late-hour-key-hides-copy.py`, which failed before.
