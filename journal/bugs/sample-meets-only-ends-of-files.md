# The sample met only the ends of 32 sorted files

**Found by** a model acting as an independent tester, at 3b752781.

**How it showed.** A number is not learnt if a night comes as 32 like files that are each sorted by it. With 31 or 33 it is. The files are plain CSV.
Each has a random share of the rows, sorted by `latitude`, as the buckets of a table that is CLUSTERED BY an id and SORTED BY a column are. Default
settings, no fault, exit 0. Every place of the sample falls at a file's start or end, so it holds only the smallest and the largest values. The
buckets are cut from those, and most rows land in one. The held-out loss is 3.6% higher.

**Cause.** src/data/input/plan/sampler.h, Sampling::places, is 32, and OffsetOfPlace spaces them evenly. The other samples there use primes, "so that
the places do not all fall at the starts of files". But the survey's does not, and it settles the types, the cuts and the initial bias. 64 files cost
3.5%, but nothing when the number was a long-tailed count. 80 files, which it meets only at their ends and middles, cost 1.6%.

**Fix.** Each place but the first and the last is drawn within its own stretch, from a fixed seed.

**Cost.** None.

**Test.** `tests/bugs/samples/sample-meets-only-ends-of-files.py`, which fails without the fix.
