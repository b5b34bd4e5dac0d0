#!/usr/bin/python3
"""The agents reach etcd through one address, such as a load balancer's. That proxy forgets its open
connections once, without closing them. New connections work at once. Ten
seconds later a worker is killed. Nobody replaces it, and every task stands still for another 111 s.

Kind: hang
--control: the proxy forgets nothing.
"""

import contextlib
import signal
import socket
import threading
import time

import rig

folder = rig.begin(240)
toml, worker = rig.ticking_job(folder)
code = (folder / "worker.py").read_text()
beat = "    open(f\"{os.environ['WORK']}/steps{task.id}\", 'a').write('.')\n"
(folder / "worker.py").write_text(code.replace("task.finish()", beat + "task.finish()"))
cluster = rig.Machines(folder, ["master,worker"] * 2 + ["server"] * 3, worker, boot=False)
forgotten_at, forgotten = 0, []


def carry(source, sink):
    opened = rig.clock()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            if opened < forgotten_at:
                return forgotten.append((source, sink))  # Both stay open.
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection((cluster.etcds[0].ip, 2379))
        for way in (near, far), (far, near):
            way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=way, daemon=True).start()


threading.Thread(
    target=relay, args=[socket.create_server(("10.55.0.1", 2379))], daemon=True
).start()
for box in cluster.boxes:
    box.words[box.words.index(cluster.store)] = "etcd://10.55.0.1:2379"
    box.boot()
cluster.start("run", toml, "--workers", 2, "--servers", 3, "--agents", 5, "--out", folder / "model")
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50, "steps"
)
if not rig.CONTROL:
    forgotten_at = rig.clock()
time.sleep(10)
rig.signal_all([status["tasks"][0]["pid"]], signal.SIGKILL)
began = rig.clock()
time.sleep(1)


def steps():
    return [(folder / f"steps{n}").stat().st_size for n in range(2)]


before = steps()
rig.wait_for(lambda: all(b > a + 20 for a, b in zip(before, steps(), strict=True)), 150)
took = rig.clock() - began
now = cluster.status() or {}
rig.conclude(
    took > 30,
    f"after a worker was killed, the tasks stood still for {took:.0f} s; master: {now.get('master')}",
)
