#!/usr/bin/python3
"""Two machines may run the master, and the idle one crashes. Later one wave gives notice to the
master's machine and to a ring's three. The master's agent must not count on the dead machine, but
stay until the servers have moved.

--control: the machine that crashed never joined. Needs root and etcd.
"""

import time

import rig
from rig.fleets import Fleet

fleet = Fleet(
    rig.begin(200), ["master"] * 3 + ["server,worker"] * 6, "--drain-seconds", 15, boot=False
)
masters, successor = fleet.boxes[rig.CONTROL : 2], fleet.boxes[2]
for box in *masters, *fleet.boxes[3:]:
    box.boot()
job = fleet.submit("night", "--servers", 3, "--agents", 6 + len(masters), "--give-up-after", "20s")
master = fleet.box_at(fleet.await_whole("night")["master"]["host"])
fleet.crash([box for box in masters if box is not master])
time.sleep(20)
before = fleet.await_whole("night")
left = fleet.preempt([*fleet.servers_of(before), master], 17)
rig.write("end", "")
successor.boot()
job.wait(100) == 0 or rig.give_up(f"the job exited {job.returncode}")
lost = rig.report("night")["continuations"]
rig.conclude(
    lost, f"the agents left after {left} s; {lost[0]['cause'] if lost else 'nothing was lost'}"
)
