# A child that is forked while another thread scores files may hang (open)

**Found by** a model acting as an independent tester, at 3aead47. 8 of 224 children hung in their first request. In C, it took a fork while another thread was in `nightjar_model_open`.

**Cause.** A fork waits only for the refreshes of open models. Opening a model and scoring files also take locks of the whole process, which the child inherits as held. Those seen were of the pool of HTTP handles, the logins, and protobuf's descriptors.

**Why it is open.** Two fixes were weighed, and neither was built.

- A fork could wait for every open and every call on files. Those can take hours, and the wait would [freeze thread pools](fork-freezes-thread-pool.md) in programs whose children work today.
- A fork could take each lock. But those of kept heads, AWS credentials and archive indexes are held while storage is read, so each needs a way to start anew in the child. Those inside protobuf, libcurl and OpenSSL are out of reach.

**Test.** `tests/bugs/threads-and-forks/forked-child-inherits-held-locks.py`, which is expected to fail.
