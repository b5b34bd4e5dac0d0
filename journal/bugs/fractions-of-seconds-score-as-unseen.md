# Typed times with decimals scored as unseen

**Found by** a model acting as an independent tester. A category learnt from `03:04:05.120000` gave 0.50 for 0.05 and 0.95, with no error.

**Cause.** A time with any number of decimals was noted as one that a typed value can be spelt like. Typed times drop each trailing `000`.

**Fix.** A column whose sample has a time with other decimals is noted as having another form, so typed times are refused.

**Cost.** Such a category must be scored from its text.

**Test.** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
