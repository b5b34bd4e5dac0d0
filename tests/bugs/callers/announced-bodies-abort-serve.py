#!/usr/bin/python3
# Open: see docs/known-issues.md.
"""Slow uploads of legal size abort `serve` where address space is limited, before their bytes arrive.

Kind: CRASH.

`serve` runs under `ulimit -v` of 3 GiB, far more than its small model and the 256 MiB of bodies
need. 300 clients each begin a request of 16,000,000 bytes, which is within the limit, and send its
first kilobyte. The process ends with SIGABRT, from an uncaught std::bad_alloc, and all its other
clients lose their service.

Promise: docs/reference/serving.md says that slow requests get 408, and that requests get 503 once
bodies fill 256 MiB. Promise S9: bad, slow, large or too many requests get the listed statuses.

Cause: HttpService::Peer::Parse() in src/serving/service/http_service.cc counts a body as it arrives,
but Beast's string_body reserves the whole Content-Length as soon as the body begins. Nothing bounds
the sum of those reservations. Only Handle() catches bad_alloc, so one in Parse() leaves io_.run().

Cure: use a body that grows with the bytes that have arrived, and answer 503 for bad_alloc in Parse().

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
