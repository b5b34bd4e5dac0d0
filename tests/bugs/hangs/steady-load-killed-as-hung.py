#!/usr/bin/python3
"""After a power cut, servers that are steadily reading their files are killed as hung, again and again, if that takes over 15 s.

The disks deliver 25 MB/s. --control: 60 MB/s, so that loading takes under 15 s. Needs root, etcd, a C compiler and 2 GB of disk.
"""

import signal
import sys

import rig

folder, control = rig.begin(260), "--control" in sys.argv
toml, worker = rig.ticking_job(folder)
toml.write_text(toml.read_text() + '[[matrix]]\nname = "embeddings"\nwidth = 64\n')
source = (folder / "worker.py").read_text()
(folder / "worker.py").write_text(
    source.replace(
        "    task.commit()",
        """\
    if task.step < 110:
        fresh = numpy.arange(8000, dtype=numpy.uint64) + numpy.uint64((task.step * 2 + task.id) * 8000)
        task.push(task.route(1, fresh), numpy.ones((8000, 64), dtype=numpy.float32))
    task.commit()""",
    )
)
cluster = rig.Machines(folder, ["master,server,worker"] * 3, worker, agent_env=rig.faulty_storage())
job = cluster.start(
    "run", toml, "--workers", 2, "--servers", 3, "--agents", 3, "--out", folder / "model"
)
before = rig.wait_for(
    lambda: (
        (s := cluster.status())
        and s["tasks"]
        and min(rig.steps_of(s)) > 130
        and s["degraded_shards"] == 0
        and s
    ),
    90,
    0.5,
)
before or rig.give_up("the job did not start")
rig.signal_all([pid for box in cluster.boxes for pid in box.pids()], signal.SIGSTOP)
for box in cluster.boxes:
    box.crash()
size = max(
    sum(f.stat().st_size for f in (box.state / "servers").rglob("shard-*")) for box in cluster.boxes
)
rate = 60_000_000 if control else 25_000_000
(folder / "slow-read.server.0").write_text(f"/servers/ {rate}")
for box in cluster.boxes:
    box.boot()
took = rig.seconds_until_all_advance(cluster.status, 130, by=40)
after = cluster.status() or rig.give_up("no status")
hung = [
    e
    for e in after["timeline"][len(before["timeline"]) :]
    if e["role"] == "server" and e["cause"] == "hung"
]
for entry in hung:
    print(
        f"  {entry['seconds']:.0f} s: server {entry['id']} attempt {entry['attempt']}: {entry['detail']}"
    )
rig.conclude(
    bool(hung),
    f"at most {size / 1e6:.0f} MB a server, {size / rate:.0f} s of reading; {len(hung)} loading servers were replaced as hung; "
    f"the tasks went on after {'over 130' if took is None else round(took)} s",
)
