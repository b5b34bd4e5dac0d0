# A wide series trained its first night and no other

**Found by** a model acting as a tester. It is a regression: release 3b752781 trains these nights.

**How it showed.** With 1,000 columns of the numbers 0 to 4 and `--eval`, the second night of `deep` exits 2: `the value for 'jobs/.../spec' has 1587084 bytes, and the store takes at most 1400000`. So does that of `lr` with 1,300 columns, and its first with 3,200. No option lifts it but leaving out `--eval`, `--init` or columns.

**Cause.** `Settle`, in `src/data/input/schema/typed_forms.cc`, gives each category with numbers a `seen_numbers` of fixed size: 256 bytes since d6052d47, and 381 since aced56d7. A job's record holds the encodings up to three times, in `input`, `baseline.model` and `parent_sample.model`.

**Fix.** A job's record of over 1 MB is stored compressed. That also makes room for whatever else has been added to a column since the release. Smaller records are stored as before.

**Test.** `tests/bugs/columns/wide-series-outgrows-its-record.py` fails without the fix.

**Cost.** Not timed.
