# The store

## A paused process and SQLite's lock

A master can be paused at any instruction, and its successor must then write to the same file.
SQLite's write lock belongs to a process until it runs again or dies, and a commit holds it
throughout a sync. Write-ahead logging frees readers, but not writers.

| Option | Verdict |
| --- | --- |
| A long busy timeout | The pause has no bound. |
| Find the lock's holder and kill it | Safe for the protocol, but a library should not kill processes, and the holder may be the user's own command. |
| Seal the file, copy it and carry on in the copy | Survives any kind of pause, but is a small consensus protocol of its own, and a slow sync would set it off. |
| No SQLite: one file for each version, published by `link` | Free of locks, but removing old versions lets a late writer reuse a name. |
| **Run SQLite in a child process** | Chosen. |

Only the last was built. The child has its own session, runs one statement for each call, and holds
no lock while it talks to its parent, so pausing the caller or its process group leaves nothing
locked. A test pauses a writer 20 times in the middle of its calls, and writes each time. Pausing the
child itself still blocks writers; a pause of the whole machine blocks nobody who could run.

The first version forked without `exec`, to save the program's start-up time. I judged the risk small,
since glibc's allocator is safe across a fork. AddressSanitizer's is not: in the first sanitized run
of 40 cluster tests, five children hung on a lock that another thread had held. Any library's lock
could do the same, so the child now starts the program afresh.

## etcd

A write whose reply is lost is sent again, to the next member, as the same transaction: compare the
revision, then put, or else read. If the repeat finds our value at a newer revision, the first try
landed. If it finds another value, nobody can tell whether ours came between, so the caller gets
"unavailable" and not "conflict". libcurl also repeats a request by itself when a kept connection is
dead, so repeats are counted in its callback and not in our loop.

A delete is conditional on the revision just read, so that a late try cannot remove a newer value. A
late create can still bring back a key that was created and deleted meanwhile: do not give a key's
absence a meaning that must last.

At 100 KB several times a second, history fills etcd's default 2 GB quota in about an hour. Counting
our own writes would miss many short jobs, so each client asks etcd for its size at its first write
and after every 8 MiB, and compacts above 64 MiB. A test writes 160 MB from eight clients in turn
under a quota of 130 MB.
