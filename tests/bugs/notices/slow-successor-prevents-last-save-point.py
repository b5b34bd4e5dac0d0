#!/usr/bin/python3
"""A ring's three machines get notice. The one idle machine cannot take a copy in that time, while
storage takes a save point in a second. The job must make one.

--control: the idle machine comes after the notice has run out. Needs root and etcd.
"""

import rig
from rig.fleets import Fleet

fleet = Fleet(rig.begin(200), ["master,worker"] + ["server"] * 7, "--drain-seconds", 15, boot=False)
ring, slow = fleet.boxes[1:4], fleet.boxes[4]
for box in fleet.boxes[:4]:
    box.boot()
job = fleet.submit("night", "--servers", 3, "--agents", 4, "--give-up-after", "10s", megabytes=20)
before = fleet.await_whole("night", 100)
fleet.limit_intake([slow], "2mbit")
if not rig.CONTROL:
    slow.boot()
    rig.until(lambda: len(rig.ask("agents", fleet.store) or []) == 5, 20, "the idle machine")
fleet.preempt(ring, 17)
rig.write("end", "")
fleet.limit_intake([slow], "1gbit")
for box in fleet.boxes[4:]:
    box.boot()
job.wait(100) == 0 or rig.give_up(f"the job exited {job.returncode}")
lost = [each for each in rig.report("night")["continuations"] if not each["save_point"]]
steps = sum(rig.steps_of(before))
rig.conclude(
    lost,
    f"{steps} steps were saved at the notice; the job {'started over' if lost else 'kept them'}",
)
