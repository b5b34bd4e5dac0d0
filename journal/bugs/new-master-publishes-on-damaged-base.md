# A delta was published on a damaged base

**Found by** the model that fixed the related bugs, by looking for [the power cut's mistake](power-cut-publishes-damaged-part.md) elsewhere. A base was damaged while the master was replaced. The job exited 0 with a model that could not be read.

**Cause.** Publishing checked only the sizes of the bases, since the servers had just read them. That was assumed however long ago it was.

**Fix.** The bases are read whenever the new parts are.

A server's disk may hold only its changes to the parent, so the job can need that file restored before it resumes.

**Cost.** See the power cut.

**Test.** `tests/bugs/files/new-master-publishes-on-damaged-base.py`.
