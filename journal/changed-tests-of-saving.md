# Changed tests of save points and resizes

No limit, timing or workload of a script was loosened. These now demand more.

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `hung-manifest-ends-save-points`, `slow-joiner-stops-save-points` | A new save point, or a reason in status. | A new save point. | A reason is no fix. |
| `unmounted-server-loses-resized-job` | No row is trained again. | Also: a save point is made, the resize exits 0, and the model has each row once. | A resize that waits for ever passed. |
| `resize-beside-unmounted-machine-loses-all` | No step is lost, and the job has not failed. | Also: it runs on six servers. | The same. |
| `unmounted-master-fails-job` | The job does not fail. | Also: save points go on after the first master is lost. | A master that saved nothing passed. |
| `resize-beside-another-job-never-ends` | The command returns. | It exits 0. | A false refusal passed. |
| `bad-block-in-save-point-hangs-job` | The job goes on or ends. | It has not failed. | The save point before is whole. |
| The simulator's `HasDamagedBase` | A damaged save point excuses giving up. | Only before the job has opened. | Replicas then have their own snapshots. |

`--weather resizes` has two more faults, keeps no old replicas in a third of its runs, and `SaveStorage::Damage` draws its numbers in another order, with the same kinds of damage. So the seeds of `resizes` and `lost-rings` are other runs than before.
