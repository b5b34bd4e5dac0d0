#!/usr/bin/python3
"""A job with five servers on five machines is cancelled, and three neighbours get notice. Both
machines that stay hold peers. The shard that only those three had must be copied beside the peers,
so that the job can be resumed.

--control: the job is cancelled after the notice. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 8, "--drain-seconds", 10, boot=False)
for box in fleet.boxes[:6]:
    box.boot()
words = ["night", "--servers", 5, "--give-up-after", "10s"]
job = fleet.submit(*words, "--agents", 6)
before = fleet.await_whole("night", 200)
if rig.CONTROL:
    fleet.preempt(fleet.servers_of(before)[:3], 12)
fleet.start("cancel", log="cancel.out").wait()
job.wait()
if not rig.CONTROL:
    fleet.preempt(fleet.servers_of(before)[:3], 12)
for box in fleet.boxes[6:]:
    box.boot()
rig.write("end", "")
fleet.submit(*words, "--agents", 6).wait(100) == 0 or rig.give_up("the job did not resume")
lost = rig.report("night")["continuations"]
steps = sum(rig.steps_of(before))
rig.conclude(lost, f"{steps} steps were saved; then {lost[0]['cause'] if lost else 'it resumed'}")
