# Three seeds of 100,000, after save points

At 4c39f64b we ran 80,000 new seeds from 20270000, and 20,000 from 20370000 with `--weather lost-rings`. None lost an update or counted a row twice, and all of the lost rings passed. Three of the others fail. **We have not looked for their causes,** and they have no pinned test yet.

| `simulate --seed` | Check | What it said |
| --- | --- | --- |
| 20276368 | Progress in 30 s | A shard had one replica while a server caught up. |
| 20293738 | The job succeeds | A server failed four times with `--init has moved`. |
| 20342898 | No healthy process is replaced | A worker was replaced that no fault had touched. |
