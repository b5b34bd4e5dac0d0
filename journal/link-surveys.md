# Surveys of links

## The problem

The master learnt of a broken link only by staking a process on it, at 8 to 18 s a try. Of two servers that missed each other it often ended the healthy one, and with two replicas that is final: the last replica cannot move.

## The rule

When two processes that both report miss each other, the master has up to 64 agents try up to 16 servers' machines, all at once. A survey takes 2 s, and is repeated while the complaint lasts. A server that answers nobody shows no cut.

A survey alone ends no process. It says which end goes, and where to:

- The server goes whose machine misses more of those that carry the job. A link between a shard's last two replicas is judged only after a survey.
- A successor goes where it has the fewest broken links, and no healthy work moves behind a known cut.
- A busy primary is no excuse for a new worker whose agent has missed it in two surveys in a row. That verdict takes 8 s, not 18 or more.

## What went wrong on the way

Guilt first counted all missed machines. Ten idle ones in a cut rack then outvoted the five that had the job, and servers moved into the rack. The simulator showed that in 1 seed of 3,000.

## Cost

A cut between the last two replicas is mended up to 2 s later. A survey opens up to 1,024 connections. Neither was measured on real machines.

## Left

Only servers listen, so nothing is known of a link between two machines that both lack one. In a large cluster, most idle machines are not asked.

## The finer rules

The manual states the rules that a user needs. These complete them.

When two processes cannot reach each other, either machine may be at fault. So the master has [the agents try to connect to the servers](link-surveys.md), and replaces the end that misses more of the job's machines. For example, if server 2 misses only server 5, while server 5 misses every other machine, server 5 is replaced. Its successor goes to a machine with the fewest known broken links. If the link joins a shard's last two replicas, this survey delays the repair by up to 2 s.

Workers that reach no server at all are moved, however many of them there are. The servers move instead only if the survey finds that no machine for workers can reach them.

A machine whose process was `unreachable` gets no new work, if another will do, until its agent reaches the server that it missed. Before the master gives up on a link that has never worked, every machine that is not training tries to reach that server, and those that fail are avoided too. A machine that joins a running job is likewise avoided until its agent has reached a server.
