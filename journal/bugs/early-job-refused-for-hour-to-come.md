# A job that starts an hour earlier is refused for the hour to come

- **Found by:** A model acting as an independent tester.
- **How it showed:** A writer makes a day's `hour=` folders at midnight. A job that found one hour fewer than the last night's was refused with `empty-folder`. So was one that met the running hour's new folder, where the last night's had ended before that hour.
- **Cause:** `RowsOfSiblings` compares the hour with the same hour of earlier days, and does not know that it is still to come. Tables with `dt=` were refused in ccdc6057 too. Since 04741161, so is a growing table of `year=/month=/day=` after its first month, which ccdc6057 and 3b752781 accept.
- **Fix:** The comparison with earlier days is gone. [An empty folder passes if its hour is not over by the clock.](../empty-partitions.md)
- **Test:** `tests/bugs/trained-once/early-job-refused-for-hour-to-come.py`.
