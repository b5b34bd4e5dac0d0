# A first night's NaN outlasted later empty fields

**Found by** a model acting as an independent tester. It was a regression of a35e7a60. When later files left the field empty, a frame's NaN scored 0.16 and the file's row 0.49.

**Cause.** The spelling of a typed NaN was settled once, and its weight went stale.

**Fix.** A night with more empty values than that word ends the spelling for good.

**Test.** `tests/bugs/spelling/first-nights-nan-outlasts-empties.py` fails without the fix.

**Cost.** Not timed.
