# An audit of the last round

A model acting as an independent tester ran this on real processes at ccdc6057, with new seeds, on five cores of a busy machine. It used the load and checker of `tests/audit`, with more faults, a check of large replies, and forgeries of the real records.

## What ran

| Jobs | Number | Faults | Lost machines among them | Steps | Longest stall after faults |
| --- | --- | --- | --- | --- | --- |
| Saturated servers; slow disks and readers; one lost machine beside each of 35 other kinds of fault | 22 | 725 | 194 | 51,306 | 16.9 s |
| Other layouts, a bound of 60, large steps, links of 2 to 10 Mbit/s, and outages of up to 75 s | 19 | 559 | 176 | 61,944 | 15.1 s, but for one limit |
| `hail.py` and `drive.py --saturated` | 9 | 193 | | | |
| `deep.py lanes` and `admitted` | 3 | 24 | | | 3.5 s |

Saturated servers shared one core, and waited for it 5 to 12 times as long as they ran. A few faults found nothing to strike, such as a file to damage, and are counted all the same.

The checker caught all 432 forgeries, of 12 kinds. Each was one lie in a record that had passed: a lost or doubled update, a zombie's push, a read that was one clock too stale or invented, a clock or attempt that fell by one, or a stall of 30.1 s.

## What it found

No record broke promises 1 to 4. One job waited for a lost machine after a power cut with two replicas, which is [a known limit](lone-disk.md).

- [A queue of slow readers blocks a quick one](bugs/queued-slow-readers-block-replies.md). The fix in 64295626 holds for 16 of them, and not for 24.
- [Status said that a lone server shares its machine](bugs/lone-server-said-to-share-machine.md).

The scripts of 71effafa and b51d5557 held, in one run each. When all servers' syncs stalled for 100 or 280 s, the tasks went on 1 s afterwards. A longer stall failed the job after five minutes, as the manual says.

`deep.py --elastic` raised a false alarm: it reported a stall for a task that never joined, since `by_job` did not know that the job was elastic. It does now.

## Not tried

Shards of over 8 million weights, packet loss and delay, and a spent budget for parked reads. By reading, a read that must be sent again loses its place in the queue, and might starve.
