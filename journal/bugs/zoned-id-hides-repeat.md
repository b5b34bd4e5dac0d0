# A zone in an id's time hid a repeated night, and binary ids passed for copies

**Found by** models acting as testers. The binary ids were a lead without a script.

**How it showed.** One data frame with `--id user,ts` was trained as CSV and again as Parquet, with exit code 0. A night whose ids were big-endian counters was refused as `copies`.

**Cause.** The hash of an id dropped only the zones that mean UTC, while Parquet stores the moment. It also trimmed spaces, which are digits like any other in a binary counter. And pandas writes `True` where Parquet gives `true`.

**Fix.** A second hash converts a time to UTC, takes a text with control bytes as it is, and has one spelling for a boolean. Other ids keep their hash. A time with an abbreviation such as `CEST` stays text, since only that parts the two hours at the end of summer time.

Stored nights say which hash they have. These were the ways to keep finding their repeats:

| Design | Outcome |
| --- | --- |
| An old series keeps the first hash | It would keep the bug for good. |
| Compare old nights by their features | That loses small partial repeats, and brings back the refusals that `--id` exists to end. |
| Hash both ways if the first rows' hashes differ | A guess: London's winter rows agree, and its summer rows do not. |
| **Hash both ways while the history has an old night** | Chosen. Each id column is hashed twice in such a series. |

The zone of an old CSV night cannot be recovered from Parquet. So a night whose rows have the digest of such a night is refused as an overlap, unless they are totals or ratings, which may equal yesterday's.

**Left.** A part of a night that was stored by the first hash with a zone, and that comes again as Parquet, is not found.

**Tests.** `zoned-id-trains-night-twice.py`, `id-with-time-zone-hides-repeat.py`, `binary-counters-taken-for-copies.py`, and `first-hash-of-ids-finds-repeats.py`, which continues a series that 2f8793e8 stored. All four failed before. `row_id_test.cc` has the spellings.

**A bug that this fix brought.** Another tester's ids were a time and a counter, as in `07:00:12Z-0003`. The parser of features' times took the counter for an offset, and the night was refused as `copies`. An id's offset now counts only in the forms that programs write. Two of those can still be a counter: `-02` to `-11` after a date and a space, and `-0200` to `-1130`. They stay zones, because that mistake ends in a refusal, and the other in a night that is trained twice. `time-and-counter-as-id-is-taken-for-copies.py` failed before this.
