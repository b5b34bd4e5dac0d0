# Changed tests of stalls

No second reader has checked these yet.

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `shared-etcd-fills` | It passed if the job was refused with the remedy. | It demands that the job runs, and is expected to fail. The old script is unchanged, as `full-shared-etcd-names-its-remedy`. | A test that passes at the failure [hid an open bug](bugs/shared-etcd-fills.md). |
| `Placement.MachinesThatWakeOneByOneDoNotHoldUpANewMaster` | Expected to fail. | The same body must pass. | [Fixed](bugs/waking-machines-hold-up-new-master.md). |
| `slow-disks-stop-summing` | It might pass or fail. | It must pass, with the same limits. | [It held in 20 runs of 20](bugs/slow-disks-stop-summing.md). |
