# A new night that is sorted by its columns is taken for a repeat (a limit)

**The case.** Each night has 20,000 rows of 10 sites and 20 ads, sorted by those two columns, with 1% clicks. The second night is refused as already trained.

**Cause.** Rows of so few kinds are known only by their runs of 16. In a sorted file, the runs that span two neighbouring groups come once in every night, as a repeated run would. A rule that left such runs out [let a grown file be trained twice](session-rows-trained-twice.md).

**Two worlds.** A night here has only 400 kinds of rows, and sorting has taken their order away, so the file says little more than how many there are of each kind.

- In one world, the second night has 20,000 new impressions.
- In the other, it has 19,000 new ones and 1,000 of the first night's, which were delivered again before the export sorted them. That is 25 times the smallest repeat that the fingerprint is meant to find.

Any file of the first world is also one of the second, byte for byte: about 94% of its rows have an equal row in the first night, and any 1,000 of those could be the repeated ones. The two are also about equally likely. The repeated rows come from the same mix as new ones, and their only trace is a correlation of 0.05 between the two nights' counts. Over 400 counts, chance gives as much, and so does any site that is a little more popular than another.

So a rule that passes the first world passes the second, which is a true repeat and is refused today. Only the user knows which it is. The refusal now names `--id`, which states it. The same rows in a random order pass in both worlds, which is [a stated limit](../repeated-nights.md#what-is-found) of rows that recur by chance.

**Test.** `tests/bugs/trained-once/sorted-night-taken-for-repeat.py` demands that the refusal names `--id`, that the new night passes with it, and that the night with repeated rows is refused with and without it.
