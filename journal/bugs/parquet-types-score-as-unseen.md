# Typed values scored as unseen where the model had learnt another spelling

- **Found by:** A model acting as an independent tester.
- **How it showed:** A category learnt as `yes`, `no` and `unknown`, or as `1/1/1950`, scored Parquet's booleans and dates at 0.33, for 0.8 and 0.1. Further tries showed the same for `$5`, `7,5`, `007` among words, the year 0001, 32-bit floats for longer decimals, and the items of lists, also in Python.
- **Cause:** Only Python spelt a typed value as it was learnt. Parquet had a check of its sample, which passed any form that it did not know. Nothing noted how numbers or items were written.
- **Fix:** Every scored typed value goes through `SpellAsLearnt`, which gives the learnt text or refuses. Training notes whether its numbers would get their features back from a typed value, and notes the items of a list as it does a category. The gate's comparison with the previous model still takes such values as unseen, since a refusal would skip it (`tests/bugs/trained-once/respelt-night-is-not-compared.py`).
- **Cost:** Four fields are added to a column's encoding. Some input that scored as unseen is refused. Scored Parquet checks each dictionary entry or plain value of a category, unless it is an integer or plain text. That was not timed.
- **Test:** `src/data/input/schema/typed_forms_test.cc`, which took over from a script.
