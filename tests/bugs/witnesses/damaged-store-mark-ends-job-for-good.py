#!/usr/bin/python3
"""A server's machine reboots, and its file `store-mark` comes back with one bit changed. etcd and all
replicas are whole, so the job must go on. The master used to take that mark for proof of a restored
store, and ended the job for good.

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
