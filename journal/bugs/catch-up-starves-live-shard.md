# A catch-up starves a shard that is in sync

**Found by** a model, in [runs on slow links](../stalls.md), as a stall of 22 s. With five replicas it passed 30 s.

**Cause.** Each shard has its own connection to a server, and TCP shares the link evenly. A shard that has caught up waits for that server in every commit, with only its share of the link while the others are copied.

**Fix.** The server sees all its streams. While an entry that commits wait for takes over half a second to arrive, `LinkShare` asks all but one of the copies to pause. A shard that cannot commit ignores that.
A pause needs little to be under way, so a copy now runs about 2 s ahead of its link, and not always 16 MiB.

**Cost.** A copy's window starts at 64 KiB, and takes eight round trips to open. Paused copies end later, and the others sooner. Not measured on quick links.

**Later runs.** Since a row's bytes were halved, the script held in 6 of 6 runs at a load of about 130, and is no longer marked as open. Before, it held in 4 of 4. It failed in 2 of 4 on a far busier machine, with [a change that was then dropped](slowest-joiner-never-catches-up.md), and we did not tell those two causes apart.

**The rest of it.** Its rounds still took 15 to 26 s of the 30 allowed, and it failed in 1 of 37 runs. The live shard had only half of a link that needs 9 s for a round, and its commits waited for that without a bound. The server now goes on [probation](../probation.md) after 6 s of such waits, and the rounds then run at the pace of the other replicas.

**Test.** `tests/bugs/waits/catch-up-starves-live-shard.py`.
