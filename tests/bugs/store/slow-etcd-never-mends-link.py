#!/usr/bin/python3
"""etcd keeps its quorum, but answers each request after 0.6 s. The job trains on, and the master saves.
Then the link between two servers is cut. The master never replaces either, so the job stands still beside
a free machine. In a job's first 256 saves, 0.2 s a request was enough (one run, on a busy machine).

Kind: hang
--control: the relay to etcd adds no delay.
"""

import contextlib
import socket
import threading
import time

import rig

folder = rig.begin(200)
toml, worker = rig.ticking_job(folder)
code = (folder / "worker.py").read_text()
beat = "    open(f\"{os.environ['WORK']}/steps{task.id}\", 'a').write('.')\n"
(folder / "worker.py").write_text(code.replace("task.finish()", beat + "task.finish()"))
cluster = rig.Machines(folder, ["master,worker"] + ["server"] * 4, worker, boot=False)


def carry(source, sink, is_reply):
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 20):
            time.sleep(0 if is_reply or not data.startswith(b"POST") else delay)
            sink.sendall(data)
        sink.shutdown(socket.SHUT_WR)


def relay(listener):
    while True:
        near, far = listener.accept()[0], socket.create_connection((cluster.etcds[0].ip, 2379))
        for way in (near, far, False), (far, near, True):
            way[0].setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=way, daemon=True).start()


delay = 0
threading.Thread(
    target=relay, args=[socket.create_server(("10.55.0.1", 2379))], daemon=True
).start()
for box in cluster.boxes:
    box.words[box.words.index(cluster.store)] = "etcd://10.55.0.1:2379"
    box.boot()
job = cluster.start(
    "run", toml, "--workers", 4, "--servers", 3, "--agents", 5, "--out", folder / "model"
)
status = rig.until(
    lambda: (s := cluster.status()) and s["tasks"] and min(rig.steps_of(s)) > 50 and s, 50, "steps"
)


def all_advance(seconds):
    def steps():
        return [(folder / f"steps{n}").stat().st_size for n in range(4)]

    before = steps()
    return rig.wait_for(
        lambda: all(b > a + 20 for a, b in zip(before, steps(), strict=True)), seconds
    )


delay = 0 if rig.CONTROL else 0.6
time.sleep(10)
all_advance(10) or rig.give_up("no steps with a slow etcd")
a, b = (cluster.box_at(s["host"]) for s in status["servers"][:2])
cluster.cut([(a, b), (b, a)])
began = rig.clock()
time.sleep(1)
went_on = all_advance(90)
rig.conclude(
    not went_on,
    f"etcd answers in {delay} s; {rig.clock() - began:.0f} s after the cut, the tasks {'went on' if went_on else 'still stood still'}",
)
