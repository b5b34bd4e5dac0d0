# `forget` left a save point on a host that no version used

**Found by** a tester (a model), on release 2f8793e8.

**How it showed.** An interrupted job had three shards and the versions two, so the third host was never listed.

**Cause.** The hosts were found through the versions' parts.

**Fix.** Before it changes anything, `forget` asks where the files of shards 0 to 7 go, and then of twice as many, until no further host shows. That costs at least 8 requests.

**Test.** `tests/bugs/forgetting/forget-misses-save-point-on-other-host.py`.
