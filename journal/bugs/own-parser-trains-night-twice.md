# A worker with its own parser had its nights trained twice

**Found by** the model that fixed the related bugs, by looking for checks that switch themselves off. A copy and an overlapping window were both trained, with only a note: 80,000 rows for 40,000.

**Cause.** Only a `Feed` tallied rows.

**Fix.** Without a `Feed`, the commit that begins a split reads it and carries its tallies. A redone step has the same cursor, so they count once. Refusing such workers would have refused their every night, and the master has one core to read with.

**Cost.** Such a worker's input is read twice, and its jobs now meet the checks `overlap` and `copies`. If Nightjar's parser gives up on a split, the rest of that split is not compared.

**Test.** `tests/bugs/trained-once/own-parser-trains-night-twice.py`.
