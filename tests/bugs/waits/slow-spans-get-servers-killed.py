#!/usr/bin/python3
"""After a loss, a `deep` job with spans stands still for 50 s, and the master keeps killing healthy servers.

Three servers have links of 64 Mbit/s, on which a clock waits 15 s at most. One server's machine and one
worker's restart, the first with an empty disk. Nothing fails after that. But both clocks then stand still
for 46 to 52 s, and in 90 s servers are replaced four to six times as `hung`. With the disks in memory, an
in-sync backup was replaced since "it had acknowledged nothing more to its primary after 8.7 s", which
left every shard with one replica. At 80 Mbit/s the resumed worker stood still for 34 s, and nobody was
replaced. The manual allows long waits on such links, but not that working servers are taken for hung.

Kind: hang.
--control: --span-steps 1, with the same links and the same loss.
"""

import shutil
import time

import rig

folder = rig.begin(400)
sizes = ["--rows", 1_500_000, "--test-rows", 5000, "--files", 4, "--tail", 0.15]
rig.must("generate", "clicks", "--out", "logs", *sizes)
cluster = rig.Machines(folder, ["master,server"] * 3 + ["worker"] * 2, agent_options=("--cores", 2))
data = ["--data", "logs/train", "--eval", "logs/test", "--format", "criteo", "--epochs", 40]
model = ["--model", "deep", "--min-count", 1, *["--span-steps", 1] * rig.CONTROL]
model += ["--step-rows", 32768]  # As one epoch of so many rows has, with spans of 262,144 rows.
shape = ["--agents", 5, "--workers", 2, "--threads", 1]
job = cluster.start("train", *data, *model, *shape, "--out", folder / "model")
rig.until(lambda: (now := cluster.status()) and now["rows_trained"] > 2e6, 150, "rows", 0.5)
shaper = ["root", "tbf", "rate", "64mbit", "burst", "256kb", "limit", "1mb"]
for box in cluster.boxes[:3]:
    rig.call("tc", "qdisc", "replace", "dev", f"p{box.number}", *shaper)
    rig.call(*box.inside, "tc", "qdisc", "replace", "dev", "eth0", *shaper)


def longest_stalls(seconds):
    began = rig.clock()
    before, moved, longest = None, [began, began], [0, 0]
    while rig.clock() < began + seconds:
        now = rig.steps_of(rig.until(cluster.status, 30, "status", 0.3))
        for task, steps in enumerate(now):
            longest[task] = max(longest[task], round(rig.clock() - moved[task]))
            moved[task] = rig.clock() if before and steps > before[task] else moved[task]
        before = now
        time.sleep(0.4)
    return longest


calm = longest_stalls(20)
server, worker = cluster.boxes[1], cluster.boxes[3]
server.crash()
worker.crash()
shutil.rmtree(server.state)
server.boot()
worker.boot()
stalls = longest_stalls(90)
status = cluster.status() or {}
rig.conclude(
    max(stalls) > 30,
    f"the tasks' clocks stood still for up to {calm} s before the loss and {stalls} s after it; "
    f"replaced: {rig.replacements(status)}; degraded shards: {status.get('degraded_shards')}",
)
