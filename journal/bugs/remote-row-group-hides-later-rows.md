# A large remote row group hid its later rows from the sample

**Found by** a model, by reading.

**How it showed.** A week in time order lay in one row group on a web server, and only Saturday had prices. The sample saw none, so the price became a category.

**Cause.** Reaching a place in a remote row group fetches every page before it. To save that, `PlacesInFile` moved a deep place back to its group's start.

**Fix.** The samples that choose a job's schema and order now go to the place that they drew. Scoring's sample and the gate's, which only have to meet many files, still move back.

**Cost.** For one group of five million rows and 5.1 MB, `inspect` fetched 4.4 MB instead of 4.0 MB. Groups of gigabytes were not measured. Smaller groups avoid the cost.

**Test.** `tests/bugs/samples/remote-row-group-hides-later-rows.py`, which failed without the fix.
