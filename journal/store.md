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
and after every 8 MiB, and compacts above 64 MiB, [unless the etcd is shared](bugs/etcd-history-of-others-compacted.md). A test writes 160 MB from eight clients in turn
under a quota of 130 MB.

## A timeout must not add load

The first client gave each try 0.7 to 2.8 s, closed its connection when that passed, and dialled the next member. Each thread had
its own connections and logged in by itself. etcd goes on hashing a password whose sender has left, so a slow etcd got more work.

Now a process makes one call at a time. A request that gets no answer stays in flight, also after its call has returned, and that
member gets no other. A login is never given up, and its token serves whichever call comes next.

300 agents started at once against three etcd 3.5.16 members that shared one core, with a password at the default cost. A client that was already
logged in wrote three times a second. The machine was busy with other work, so trust the counts more than the times.

| Client | Registered | Logins | Leaders | Longest gap between writes |
| --- | --- | --: | --: | --: |
| 71d9c1c, one run | None after 100 s | 1,739 | 23 | 65 s |
| One request a member, one login | All in 33 and 33 s | 301, 308 | 1 | 13, 11 s |
| **And few logins at a slow member** | All in 29 and 35 s | 301, 301 | 1 | 2.8, 3.4 s |

The last row logs in with a chance of 50 ms over the time that the member took to ask for it. Without that, all logins share the core
with raft, and a running master could not save meanwhile. A fixed threshold would shut out a client that is merely far away.
The 300 logins are 24 s of that core by themselves. No client can beat that: only fewer logins, or a lower `--bcrypt-cost`, can.

| Not built | Why |
| --- | --- |
| One request in flight over all members | A paused member looks like a slow one, and would stop the process. The next member is asked only after twice the last answer's time, so steady slowness does not cause that. |
| Plain waiting for each answer | A follower holds a request that a dead leader has lost for 7 s, so an election would tie up every member. The `Grpc-Timeout` header has etcd end it sooner, on the same connection. |
| Using a late answer for the next call | A read that was sent before the call began is not linearizable. |

A connection is closed only when the member's kernel is silent for 5 s, or [when its request seems lost](bugs/lost-etcd-request-stalls-two-minutes.md). A login holds up the other members [for 8 s](bugs/paused-member-holds-login.md).

## Is etcd full?

`maintenance/status` says so, but several releases answer only root, and 3.5.28 does the same for the list of alarms. A transaction whose put can never
happen is still refused by a full etcd, and needs only the right to write. The tests run 3.4.23 and 3.5.16, behind a stand-in that refuses maintenance calls.
By hand, Debian unstable's 3.5.30 passed `test_etcd_tls.py`. It refused `maintenance/status` to Nightjar's user, and once it was full, `status` and `train` named the cause.

## The finer rules

The manual states the rules that a user needs. These complete them.

- Credentials that are refused at their first use end the command; a later refusal is waited out. A new master waits about a minute on each machine that may run it, and then the job fails. Meanwhile `status` and the job's command print the refusal.
- Nightjar compacts an etcd that exceeds 64 MiB, and only if it can see that no key outside its prefix exists or has a history.

Twins are made for a job that is suspended, has failed or was cancelled, unless a continuation has taken over. In [the proofs of a shard's last replicas](../docs/reference/recovery.md#a-shards-last-replicas), a twin and its original count as one disk, since the twin would repeat any rollback of the original.

If the master and a worker are lost together, the repair needs about 45 of etcd's answers.

A request that gets no answer is sent again on a new connection. That happens after about 3 s if etcd has been quick, and after 30 s at most.

An idle cluster writes nothing to etcd.
