#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""LOSS. One flipped bit in one file of one machine ends a healthy job for good, with the untrue
message that the store is older than the servers' state.

A server's machine reboots, and its 18-byte file `store-mark` comes back with one bit changed. etcd
and all replicas are whole. As soon as that agent reports, the master fails the job and tells the
operator to restore etcd. The same command cannot resume it, not even once that machine has been
emptied, so all acknowledged updates are lost. The same damage to a log costs nothing.

This breaks the promises that acknowledged updates survive the failure of any one server, that a
replica with damaged files catches up (docs/reference/recovery.md), and that every record has a
checksum (docs/reference/architecture.md).

The cause is in KeepStoreMark and RecallStoreMark (src/cluster/store/store_mark.cc), which keep the
mark as a bare protobuf without a checksum. StoreWitnesses::OnReport
(src/core/master/state/store_witnesses.cc) takes one agent's mark as proof, and FailOutdated is
final. A cure is to write the mark as a record with a checksum, and to ignore one that does not match.

--control flips a bit in that server's log instead.
"""

import rig
from rig import timed_steps

job = timed_steps.Job(rig.begin(200), ["master"] * 2 + ["server"] * 4 + ["worker"] * 2)
rig.until(lambda: job.steps_saved(0) >= 30, 40, "some steps")
box = job.box_of(job.status["servers"][0])
mark = rig.until(lambda: next(box.state.glob("servers/*/store-mark"), None), 20, "a mark")
box.crash()
damaged = next(box.state.glob("servers/*/0/shard-0.log-*")) if rig.CONTROL else mark
data = bytearray(damaged.read_bytes())
data[12] ^= 1
damaged.write_bytes(data)
box.boot()

if not rig.wait_for(lambda: job.command.poll() is not None, 10):
    seconds = job.seconds_until_all_advance(30)
    rig.conclude(not seconds, f"the job lives, and its tasks went on: {bool(seconds)}")

acknowledged, failure = job.steps_saved(0), rig.last_line(open("train.out").read())
box.crash()
rig.call("rm", "-r", box.state / "servers")
box.boot()
again = job.repeat_command()
rig.wait_for(lambda: again.poll() is not None or job.steps_saved(0) > acknowledged, 30)
resumed = job.steps_saved(0) > acknowledged and job.last_joined_at(0) >= acknowledged
rig.conclude(
    True,
    f"after {acknowledged} acknowledged steps: {failure}. The same command resumed it: {resumed}"
    f" (exit code {again.poll()}: {rig.last_line(open('again.out').read())[:200]})",
)
