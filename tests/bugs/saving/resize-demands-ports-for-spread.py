#!/usr/bin/python3
"""Four machines have one port each for servers. A job with --replicas 2 runs there on three servers, as a
ring, and is resized to two. It must be possible to resize it back, although spread replicas would not fit.

--control: each machine has two ports. Needs etcd.
"""

import rig
from rig import chains

rig.begin(120)
rig.apply_brake()
store = rig.Etcd().url
rig.agents(store, 1, "--roles", "master,worker", prefix="hub")
for port in range(7000, 7040, 10):
    ports = f"{port}-{port + rig.CONTROL}"
    rig.agents(store, 1, "--roles", "server", "--ports", ports, prefix=f"machine{port}-")
options = ["--store", store, "--workers", 2, "--servers", 3, "--replicas", 2, "--step-rows", 20]
rig.start("train", *chains.write_night(200_000), *options, "--out", "model")
chains.await_training(store)
rig.must("resize", "--store", store, "--servers", 2)
back = rig.attempt("resize", "--store", store, "--servers", 3, seconds=40)
rig.conclude(back.code != 0, f"resize exited {back.code}: {rig.last_line(back.out or back.err)}")
