# One hung write ends a job's save points

**Found by** a model that reviewed the code, and shown by another. After one sync of a manifest hung, no further save point came. The same held for a part, which turned up as this was fixed.

**Cause.** A manifest's write had no deadline, and a part's had 30 minutes. Each also kept the one thread on which the next would have run.

**Fix.** A manifest gets 30 s, or twice as long as the slowest that has ended. Without that second rule, which another model saw was missing, storage that always takes longer got no save point. A part's maker gives up after a minute without progress, and doubles that for the next time, since the sync of a large file shows none. Later writes take another thread. One dropped cut earns no rest: with a minute's rest, the first fix still had no save point after 80 s.

**Test.** `tests/bugs/saving/hung-manifest-ends-save-points.py`, `tests/bugs/saving/hung-upload-ends-save-points.py`, `tests/bugs/saving/slow-manifest-is-never-accepted.py`.

**Cost.** A thread for each write that hangs.
