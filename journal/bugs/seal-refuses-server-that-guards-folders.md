# The seal failed on a web server that guards its folders

**Found by** a model acting as a tester of the fixes, at e622a6e. With 404 for a folder's DELETE and 403 for the PUT in its place, every job failed. It was shown with a mock, and on no real server.

**Cause.** Only some refusals of that PUT counted as a sign that the folder was still there.

**Fix.** After a 404, a 403 does too.

**Cost.** A server that answers 500 there is still refused, since that looks like a passing fault.

**Test.** `tests/bugs/remote-storage/seal-refuses-server-that-guards-folders.py`, which fails without the fix.
