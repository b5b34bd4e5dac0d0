# Rows that were judged as noise were served as zeros

**Found by** a model acting as a tester, at b86985e. A worker read a table of noise, never pushed to it, and trained a layer above it. The served model scored like a coin's toss.

**Cause.** A server draws an untouched row's noise at each read, and exports only the rows that were pushed to. The scorer gave zeros for all others.

**Options.** Storing every row that is read would make reads change a shard, so they would have to be logged and replicated, and held-out rows would still be missed. Refusing such models would forbid embeddings. Drawing the noise again in the scorer costs one hash for each value, and no storage.

**Fix.** `Noise` in `core/table/noise.h` draws the row as a pull would have read it, with L1 applied. A matrix with noise is always served from an index, since an array cannot tell a stored row of zeros from an absent one. `mf` still serves zeros: its formula ignores the factors of an unseen id, in training's scores too.

`dump` cannot list the noise of 2^64 keys. It lists stored rows, now with those that are all zero, and warns that the rest are noise.

**Cost.** Old custom models give other values for such rows, namely those that they were judged with.

**Test.** `tests/cluster/test_noise.py`.
