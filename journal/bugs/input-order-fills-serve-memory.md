# Small requests filled `serve`'s memory

**Found by** testers (models).

**How it showed.** A client whose inputs came in varying order took `serve` to 1 GiB, one request at a time. A single request with a long shared list took it to 690 MB.

**Causes.** `serve` kept an idle scorer for each order of inputs, up to 128, and each kept its largest buffers. A shared list was copied for every row of a batch, however long it was.

**Fix.** Any idle scorer of the version is given the request's names, so there are only as many as there were requests at once. Sorting the names would have missed clients that vary the set of inputs. A batch has only as many rows as 4 MiB of shared text allow.

**Tests.** `tests/bugs/callers/input-order-fills-serve-memory.py`, in which `serve` now holds 47 MB, and `long-shared-list-fills-serve-memory.py`.
