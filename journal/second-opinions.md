# Second opinions on a master

## The problem

A master that does not hear a shard's machines cannot tell whether they are lost or its own machine is deaf. It gave the shard up all the same. A master that was held up again and again reached no verdicts, and one that could not load waited for ever. All three went on beating, so nobody replaced them. Five scripts showed this.

## The first attempt

A prototype (87e81c0e) set the flag `isolated` if the master had lost a job that it once heard, or its loop had stood still again and again for 8 s. It also withheld its beats while a call for its state was failing. The five scripts held. Reading it showed five faults:

| Fault | What we did |
| --- | --- |
| A master that is deaf from its start, as after a restart on the same machine, kept its seat and gave the shards up. | It can be in doubt once it has had 3.5 s to hear everybody, and 10 ms for each machine. No master gives up on a silent machine before four of its beats have shown its doubt. |
| It timed only gaps of 0.5 s. Shorter ones slow the listening clock without counting as pauses. | The listening clock measures the distraction itself. |
| On a busy host, every master would hand over after 8 s, for ever, even while the job was fine. | A held-up master is in doubt only while some task stands still, and each delegate gets one turn. |
| A master learns that it was replaced only from a beat. So during an outage of `--out`, each deposed master would have stayed alive. | A master that cannot load beats on, in doubt. |
| Each handover started the wait for a lost shard again. The new master also forgot the silent machines that had no work, so a power cut would have got 60 s and not five minutes. | The saved state has the time waited and the silent machines. |

## The rule

`SelfCheck` says whether the master is in doubt, and its beats carry that. A delegate that is not in the record's `opinions` then claims the master, and adds itself and the doubter. With three in the list, nobody claims. The list is cleared once every task has advanced.

The claimer adds itself, and not its master, because a master that cannot load never says anything. It would otherwise take the seat again and again. A master that stays stuck in loading clears the list every 12 s in which a call has failed, since storage may have come back for the others. At first it did so [even if its read was only slow](bugs/slow-manifest-read-unseats-every-master.md).

## When to doubt

We first had a master doubt itself after 3 s of hearing too few machines. The five scripts held, but the simulator showed the price: a new master times every silence anew. In seed 150 of `--costs`, a master was deposed 2 s before it would have replaced a lost server. In seed 355 of `--weather one-loss`, two handovers turned a stall of 11.5 s into one of over 30 s.

So a master now doubts itself early only on evidence: workers report new saved steps, which need every shard, while it hears no replica of one. Without that, it waits 20 s, or until it would give the shard up. One such step is not enough: in seed 355 a worker reported a step 7 s after the shard had gone. We had wrongly blamed that failure on the timing of the doubt, twice. The early doubt also lost a shard in every seed of the trial `drains`, since the notice ran out while masters changed.

Seed 228 of `--weather one-loss` found another mistake. With all tasks finished, each new master counted as proven and cleared the list, so the masters changed every 9 s for ever.

## Options that we did not build

- **Asking the other delegates whether they hear the machines.** Their links carry only small messages, which the deaf machine gets too. Only a master gets the reports.
- **Two opinions in place of three.** That would save one handover for each real loss. But two of three delegates may well sit behind one bad switch, and the handovers no longer lengthen the wait.
- **A deadline on loading.** It would depose every master of a large job.

## What stays

A cluster with one machine for the master has no second opinion. If a real outage has used up the three turns, and the third master alone stays deaf when it ends, that master still decides by itself.

## The finer rules

The manual states the rules that a user needs. These complete them.

A master cannot tell lost machines from a fault of its own machine. So it hands over to another delegate, for a *second opinion*, in three cases:

- It has heard too few machines to go on for 20 s. That time is shorter if workers are saving steps on a shard that it does not hear, or if `--give-up-after` is short.
- Its machine has been held up again and again for 12 s, and some task stands still.
- It gets no answer from etcd or `--out` as it starts.

If masters on three machines find the same, the third stays. No job gives up a shard before they have had their turns.
