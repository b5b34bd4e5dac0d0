#!/usr/bin/python3
"""Full-sized packets from etcd to the master's machine are lost. The master is then killed, together with
a worker. Every task must advance within 30 s. The next master on that machine used to keep its seat
for ever, since its small beats got through while its reads timed out.

--control loses no packets.
"""

import rig
from rig import timed_steps

job = timed_steps.Job(rig.begin(200), ["master"] * 2 + ["server"] * 5 + ["worker"] * 2, matrices=20)
if not rig.CONTROL:
    timed_steps.drop_large_packets(
        job.box_of(job.status["master"]), 1400, senders=job.machines.etcds
    )
rig.signal_all([job.status["master"]["pid"], job.status["tasks"][0]["pid"]], 9)
seconds = job.seconds_until_all_advance(70)
said = rig.attempt("status", "--store", job.machines.store, seconds=10).last
took = f"after {seconds:.1f} s" if seconds else "not within 70 s"
rig.conclude(not seconds or seconds > 30, f"the tasks went on {took}; status complains of {said!r}")
