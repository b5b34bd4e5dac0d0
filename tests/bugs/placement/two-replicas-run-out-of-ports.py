#!/usr/bin/python3
"""Four agents have the four ports that 0.2.0 asked for, and the job has `--servers 4 --replicas 2`, which
0.2.0 ran. It must still run. The control has three replicas."""

import os

from rig import CONTROL, Etcd, days, end, run, until

days(1, 50000, "logs", 20000)
etcd = Etcd()
for i, port in enumerate(range(7000, 7040, 10)):
    etcd.agent(f"a{i}", "--ports", f"{port}-{port + 3}")
    until(lambda: os.path.exists("secret"), 10, "secret", every=0.05)
data = ["--data", "logs/1/train", "--format", "criteo", "--out", "m", "--store", etcd.url]
done = run("train", *data, "--agents", 4, "--servers", 4, "--replicas", 3 if CONTROL else 2)
end(int(done.returncode != 0), f"{done.returncode}: {done.last}")
