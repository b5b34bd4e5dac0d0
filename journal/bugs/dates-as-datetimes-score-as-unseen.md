# Dates in a category scored as unseen from data frames

**Found by** a model acting as an independent tester, at 9f74fe1. pandas holds dates as `datetime64`, and all 20,000 scores differed from the file's.

**Cause.** Python spelt them with a time of midnight, and the category had learnt bare dates.

**Fix.** They get [the training files' form](encode-misspells-booleans.md). Another time of day is an error.

**Cost.** None.

**Test.** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
