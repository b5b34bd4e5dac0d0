# An etcd prefix with `@` was out of reach

**Found by** a model acting as an independent tester. `etcd://HOST:PORT/ads@prod` was refused with the advice to write `%40`, and the agent then joined another, empty cluster.

**Cause.** The prefix was not unescaped.

**Fix.** In a prefix, `%40` stands for `@`, and `%2540` for `%40`.

**Cost.** A prefix that has a literal `%40` must now be written with `%2540`.

**Test.** `tests/bugs/store/etcd-prefix-with-at.py`, which fails without the fix.
