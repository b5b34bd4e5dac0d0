#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""HANG. A master that cannot finish reading its state from etcd keeps its seat without a limit.

Full-sized packets from etcd to one master machine are lost, as with a tunnel's small MTU. The
running master only writes, and is not troubled. Then it is killed, together with a worker. Its agent
starts the next master, whose reads time out again and again, while its small beats get through. The
other delegate, which has a sound link, never takes over, so the worker is never replaced.

This breaks the promises that a dead master is restarted at once and a silent one replaced in about
4 s, and that every task advances within 30 s.

The cause is in Heartbeat::Poll (src/cluster/agent/heartbeat.cc): while `address_` is empty, the
master counts as working, however long MasterSeat::Retry repeats its reads. So Election::ShouldClaim
always sees a live master. A cure is to beat during loading only while a read has lately got further.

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
