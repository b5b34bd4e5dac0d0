#!/usr/bin/python3
# Open in some runs: it takes less if the new master asks the leader of etcd.
"""Every packet between machines takes 100 ms, also between etcd's three members. The master's machine is
lost, with its server and its worker. Every task must go on within 30 s.

Kind: stall
--control: packets take 1 ms. Needs root and etcd.
"""

import collections
import contextlib
import select
import socket
import threading
import time

import rig

DELAY = 0.001 if rig.CONTROL else 0.1
EVERY_PROTOCOL, SOL_PACKET, PACKET_VNET_HDR = 3, 263, 15


def switch(ports):
    """A machine's number is the last byte of its Ethernet address."""
    queue = collections.deque()
    while True:
        wait = max(0, queue[0][0] - time.monotonic()) if queue else None
        for port in select.select(list(ports.values()), [], [], wait)[0]:
            queue.append((time.monotonic() + DELAY, port.recv(1 << 17)))
        while queue and queue[0][0] <= time.monotonic():
            packet = queue.popleft()[1]
            with contextlib.suppress(KeyError, OSError):
                ports[packet[15]].send(packet)


def take_port(box):
    port = socket.socket(socket.AF_PACKET, socket.SOCK_RAW)
    port.setsockopt(SOL_PACKET, PACKET_VNET_HDR, 1)  # Ten bytes, which stand in for the checksum.
    rig.call("ip", "link", "set", f"p{box.number}", "nomaster")
    port.bind((f"p{box.number}", EVERY_PROTOCOL))
    return port


def all_advance(seconds):
    def steps():
        return [(folder / f"steps{n}").stat().st_size for n in range(4)]

    before = steps()
    return rig.wait_for(lambda: all(b > a for a, b in zip(before, steps(), strict=True)), seconds)


folder = rig.begin(250)
toml, worker = rig.ticking_job(folder)
code = (folder / "worker.py").read_text()
beat = "    open(f\"{os.environ['WORK']}/steps{task.id}\", 'a').write('.')\n"
(folder / "worker.py").write_text(code.replace("task.finish()", beat + "task.finish()"))
cluster = rig.Machines(folder, ["master,server,worker"] * 4, worker, etcds=3)
shape = ["--workers", 4, "--servers", 4, "--agents", 4, "--staleness", 0]
cluster.start("run", toml, *shape, "--out", folder / "model")
rig.seconds_until_all_advance(cluster.status, 60) or rig.give_up("the job did not start")
status = rig.until(cluster.status, 20, "the status")
ports = {box.number: take_port(box) for box in cluster.etcds + cluster.boxes}
threading.Thread(target=switch, args=[ports], daemon=True).start()
time.sleep(10)
all_advance(30) or rig.give_up("no steps over the slow links")
cluster.box_at(status["master"]["host"]).crash()
lost = rig.clock()
time.sleep(2)  # For the steps that were under way.
all_advance(90) or rig.give_up("the tasks stood still for 90 s, which is worse than the known bug")
took = rig.clock() - lost
rig.conclude(took > 30, f"the tasks went on after {took:.0f} s")
