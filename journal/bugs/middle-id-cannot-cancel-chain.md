# `cancel` denies an id from the middle of a chain

**Found by** a model that tested release 0.6.0. After two resizes and two other jobs, the second id gave "there is no job".

**Cause.** The cluster forgets an ended job after two more starts, and only the first id was kept in the chain's last record.

**Fix.** That record lists the chain's last 100 ids.

**Test.** `tests/bugs/reporting/middle-id-cannot-cancel-chain.py`.

**Cost.** 21 bytes in the cluster's record for each continuation.
