# A 0/1 column passed as booleans scored as unseen

**Found by** a model acting as an independent tester. All 20,000 scores were wrong, by up to 0.27.

**Cause.** Python spelt the value `True`, and only files were checked for respelt categories.

**Fix.** Already fixed by the work for 0.3.0: values in memory go through [the files' encoder](../one-encoder.md), and booleans score as 0 and 1 where the model learnt digits.

**Cost.** None.

**Test.** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
