#!/usr/bin/python3
"""A job with three servers is cancelled. Its three machines get notice, and one other machine takes
one server's files. When more machines have come, the job must resume from that one disk, as it
would on the machine that the files came from.

--control: the job is cancelled after the notice. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 6, "--drain-seconds", 10, boot=False)
for box in fleet.boxes[:5]:
    box.boot()
words = ["night", "--servers", 3, "--give-up-after", "25s"]
job = fleet.submit(*words, "--agents", 5)
before = fleet.await_whole("night", 200)
if rig.CONTROL:
    fleet.preempt(fleet.servers_of(before), 12)
fleet.start("cancel", log="cancel.out").wait()
job.wait()
if not rig.CONTROL:
    fleet.preempt(fleet.servers_of(before), 12)
for box in fleet.boxes[5:]:
    box.boot()
rig.write("end", "")
fleet.submit(*words, "--agents", 4).wait(100) == 0 or rig.give_up("the job did not resume")
lost = rig.report("night")["continuations"]
steps = sum(rig.steps_of(before))
rig.conclude(lost, f"{steps} steps were saved; then {lost[0]['cause'] if lost else 'it resumed'}")
