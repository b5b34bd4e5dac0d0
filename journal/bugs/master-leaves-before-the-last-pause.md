# The master left before the last pause

**Found by** a tester, which is a model.

**How it showed.** The only machine for masters got notice 28 s before the ring. No last save point was made.

**Cause.** The pause was timed by the shards' notices alone.

**Fix.** The job pauses and saves before the last machine for a master goes, whether or not a shard has notice. Counting only notices that the master knows of would have lost the same rows to a ring that gets its notice 40 s later.

**Test.** `tests/bugs/notices/master-leaves-before-the-last-pause.py`, and `simulate --damage uneven-notice`.

**Cost.** A job whose last machine for masters is preempted stands still for up to 26 s before that, and until a new master comes. It used to train on through the splits that it had been granted.
