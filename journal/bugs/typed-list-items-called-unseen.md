# The gate refused a Parquet night whose lists held padded codes as integers

**Found by** a model acting as an independent tester.

**How it showed.** It said that the usual values were gone, though training filled in the zeros.

**Cause.** The gate hashed the items from the sample's texts, which lacked the zeros.

**Fix.** That of [the later zeros](parquet-night-ends-later-zeros.md).

**Test.** `tests/bugs/spelling/typed-list-items-called-unseen.py`, which failed without the fix.
