# A NaN in JSON scored otherwise than in a binary tensor

**Found by** a model acting as an independent tester. It was a regression of a35e7a60: 0.16 against 0.52.

**Cause.** The service read JSON's `NaN` as `null`.

**Fix.** In a tensor of floats it is a NaN.

**Test.** `tests/bugs/spelling/json-nan-differs-from-binary.py` fails without the fix.

**Cost.** Not timed.
