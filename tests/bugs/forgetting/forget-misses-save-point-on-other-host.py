#!/usr/bin/python3
"""SECURITY. deploy/storage.sh spreads a model's parts over three hosts. The kept versions have two
shards, and an interrupted job has three. `forget` exits 0, but that job's save point of the third
shard stays on the third host, with the forgotten users' embeddings.

That broke the promise of docs/reference/forgetting.md that all files of unfinished jobs are removed,
"save points included".

--control gives the kept version three shards too."""

import struct
from pathlib import Path

from rig import (
    CONTROL,
    STORAGE_SH,
    Nginx,
    apply_brake,
    end,
    free_port,
    key,
    must,
    path,
    release_brake,
    spawn,
    start,
    stop,
    until,
    write,
)
from rig.cron_hours import deliver, text_of
from rig.processes import listens

hosts, port = [Nginx(path(f"host{n}")) for n in range(3)], free_port()
spawn([STORAGE_SH, path("front"), f"127.0.0.1:{port}", *(host.url[7:] for host in hosts)])
until(lambda: listens(port), 10, "nginx")
model = f"http://127.0.0.1:{port}/models/m"
USERS = [f"u{n}" for n in range(100)]
KEYS = [struct.pack("<Q", key("user", user)) for user in USERS]


def night(number, servers, *more):
    deliver(Path(f"{number}.csv"), text_of(number, rows=100000))
    words = ["--format=csv", "--label=click", "--model=deep", "--min-count", 1, "--workers", 1]
    places = ["--data", f"{number}.csv", "--init", model, "--out", model]
    return ["train", *words, "--servers", servers, *places, *more]


def stored(pattern="*"):
    return [file for host in hosts for file in Path(host.files).glob(f"models/m/parts/{pattern}")]


must(*night(0, 3 if CONTROL else 2))
apply_brake()
job = start(*night(1, 3, "--save-every", "1s", "--step-rows", 20, "--staleness", 0))
until(lambda: stored("*-shard2-part.snapshot"), 60, "a save point")
stop(job)
release_brake()
write("gone.txt", "".join(user + "\n" for user in USERS))
must("forget", model, "--column", "user", "--values", "gone.txt")
left = {file: sum(each in file.read_bytes() for each in KEYS) for file in stored("*.snapshot")}
end(
    bool(left),
    f"forget exited 0, and {len(left)} parts of save points are left, with the keys of "
    f"{max(left.values(), default=0)} of the {len(USERS)} forgotten users",
)
