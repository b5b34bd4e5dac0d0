#!/usr/bin/python3
"""HANG. With no fault, a `deep` job on 3 million shuffled rows of 60 dates trains to its end, and then stays in
"exporting" for ever. Status gives no reason, and nothing is replaced. Shard 0's server logs "a frame to send is over
the limit of 402653184 bytes" every three seconds.

Where rows have a date but no time of day, the job counts each level cell for each split and output, at 48 bytes and
without a cap, in shard 0's ledger. Here 48 workers make some 800 splits. By estimate, 3 TB of 42 dates with three outputs
would do the same without any other column. The final read of those counters does not fit in a frame.

It breaks the fifth promise, and "every queue is bounded".

--control: all rows have one date. Needs several GB of memory and of disk.
"""

import rig
from rig import wide_ledger as wide

rig.begin(500)
job = rig.start(*wide.command(days=1 if rig.CONTROL else wide.DAYS))
rig.until(
    lambda: job.code is not None or wide.status().get("state") == "exporting",
    300,
    "the training",
    1,
)
rig.wait_for(lambda: job.code is not None, 75, 1)
now = wide.status()
rig.conclude(
    job.code not in (0, 2),
    f"75 s after its training the job is {now.get('state')} ({now.get('explanation')!r})"
    if job.code is None
    else f"exit code {job.code}: {job.last}",
)
