# Six cases that Nightjar cannot settle by itself

Each now asks, raises or says why. Five of the scripts demanded more than can be safely done, and were rewritten to demand this.

| Script | Cause | Fix, and what was rejected |
| --- | --- | --- |
| `open-store-and-page` | Signatures do not stop a deletion. | An agent refuses an etcd beyond loopback without a login or certificate, until `--allow-open-store`. Other commands do not ask: no cluster exists without agents, and their operator is the one who knows. Whether etcd really demands what it is given is not checked. |
| `unsigned-records-adopted` | A marker file stood in for consent. | `--adopt-unsigned`, for that start only. Deleting adoption would strand the interrupted jobs of 0.1.0. |
| `new-secret-leaks-replicas` | An earlier secret's jobs look like another cluster's. | The agent names each folder and its size, once it has its cluster's record. Deleting them could destroy a job after a start with the wrong file. |
| `forked-child-inherits-held-locks` | Libraries below the readers have locks that no fork handler of ours can take. | Such calls are counted, and a child that was forked during one raises in its own. Making `fork` wait would freeze a server behind a long file. |
| `fresh-waits-for-old-jobs-storage` | The wait keeps the discarded job from publishing later. | It stays, and is announced. |
| `lost-report-hidden-by-unfinished-job` | The unfinished job was refused before the folder was looked at. | The folder comes first, unless its one version is that job's own. |
