# A child that is forked while another thread scores files could hang or crash

**Found by** a model acting as an independent tester, at 3aead47. 8 of 224 children hung in their first request. In C, it took a fork while another thread was in `nightjar_model_open`.

**Cause.** A fork waits only for the refreshes of open models. Opening a model and scoring files also take locks of the whole process, which the child inherits as held. Those seen were of the pool of HTTP handles, the logins, and protobuf's descriptors.

**Options.** Two fixes were weighed, and neither was built.

- A fork could wait for every open and every call on files. Those can take hours, and the wait would [freeze thread pools](fork-freezes-thread-pool.md) in programs whose children work today.
- A fork could take each lock. But those of kept heads, AWS credentials and archive indexes are held while storage is read, so each needs a way to start anew in the child. Those inside protobuf, libcurl and OpenSSL are out of reach.

**Fix.** [Such calls are counted](operators-word.md), and a child that was forked during one raises in its own. Nightjar starts no thread in that child.

**The first fix still crashed.** CI saw a child abort with `double free or corruption`. Python's `predict` started its reading thread first, and was refused on that thread.
glibc 2.36 frees a cached stack's thread-local storage when it reuses the stack. A fork in the middle seems to leave the child pointers that are already freed, and the child frees them again when it starts or joins a thread.
A C program without Nightjar shows it: six threads start and join threads that use a loaded library's thread-local variable, while another forks. 2 of 1,359 children that started a thread failed, with an abort in `_dl_deallocate_tls`, and 0 of 1,955 that started none.
So the refusal now comes before the thread, the count covers that thread's start and end, and such a child gets no poller.
With twelve threads that score a missing file, and so start threads often, 5 of 6,878 children aborted before, and 0 of 15,336 after. The load was over 100 on 32 cores.

**Left.** A program that forks while it starts threads of its own can meet the same fault of glibc.

**Tests.** `tests/bugs/threads-and-forks/forked-child-inherits-held-locks.py`, and `test_a_child_forked_while_files_are_scored_starts_no_thread`, which needs no luck.
