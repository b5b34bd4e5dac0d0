# A legal step outgrows the frame

**Found by** a model, from reading the replicator. A step of bfloat16 for 11 million new rows, beside a large Shampoo matrix, made a log entry of 259 MiB. No frame held it, so the shard stopped, and its healthy backup was replaced again and again.

**Cause.** A frame held 256 MiB, twice a step. But numbering turns a new row's 12 bytes into 20, and the same entry must hold the dense window's sums (64 MiB), the mergers' (16 and 8 MiB) and earlier steps (1 MiB): 303 MiB at most.

**Fix.** A frame holds 384 MiB. Sealing sooner would not do, since a step and its own sums must be committed together. Leaving a large step unnumbered would add its rows out of order with those that are reserved.

**Cost.** None: a frame's buffer has the size of that frame.

**Test.** `tests/bugs/waits/legal-step-outgrows-frame.py`.
