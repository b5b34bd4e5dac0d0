#!/usr/bin/python3
"""Slow uploads of legal size must not abort `serve` where address space is limited.

`serve` runs under `ulimit -v` of 3 GiB. 300 clients each begin a request of 16,000,000 bytes, and
send its first kilobyte. `serve` must go on answering.
--control: each client announces 16,000 bytes.
"""

import contextlib
import json
import socket
import time
import urllib.request

import numpy as np
import rig

rig.begin(100)
rng = np.random.default_rng(0)
ads = rng.integers(0, 300, 20_000)
clicks = rig.clicks(rng, rng.normal(0, 0.7, 300)[ads] - 2)
rig.write_csv("logs.csv", {"ad": rig.named("a", ads), "click": clicks})
rig.must("train", *"--format csv --label click --data logs.csv --out m".split())
port = rig.free_port()
server = rig.spawn(
    [
        "prlimit",
        f"--as={3 << 30}",
        rig.NIGHTJAR,
        "serve",
        "m",
        "--threads=2",
        f"--listen=127.0.0.1:{port}",
    ]
)
rig.until(lambda: "Serving version" in server.err, 20, "serve")


def is_answered():
    body = json.dumps({"inputs": [dict(name="ad", datatype="BYTES", shape=[1], data=["a1"])]})
    try:
        urllib.request.urlopen(f"http://127.0.0.1:{port}/v2/models/m/infer", body.encode(), 10)
    except OSError:
        return False
    return True


if not is_answered():
    rig.give_up("serve does not answer under this limit")
length = 16_000 if rig.CONTROL else 16_000_000
head = f"POST /v2/models/m/infer HTTP/1.1\r\nHost: m\r\nContent-Length: {length}\r\n\r\n"
clients = []
with contextlib.suppress(OSError):
    while len(clients) < 300:
        clients.append(socket.create_connection(("127.0.0.1", port)))
        clients[-1].sendall(head.encode() + b" " * 1024)
time.sleep(7)
rig.conclude(
    server.code is not None or not is_answered(),
    f"after {len(clients)} slow uploads, serve's exit code is {server.code}: {server.last.strip()}",
)
