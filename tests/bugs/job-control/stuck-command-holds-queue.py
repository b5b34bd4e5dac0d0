#!/usr/bin/python3
"""A command with --deadline 8s waits behind a job. Its web storage then stops answering, and its turn
comes. At the deadline it must fail, and the next job start. --control leaves the storage working."""

import http.server
import os
import threading
import time

import rig
from rig import CONTROL, CannotJudge, main, until


def case():
    rig.days(3, 50000)
    folder = rig.path("days/2/train")
    body = open(os.path.join(folder, os.listdir(folder)[0]), "rb").read()
    silent = threading.Event()

    class Storage(http.server.BaseHTTPRequestHandler):
        def log_message(self, *_):
            pass

        def do_GET(self):
            if silent.is_set():
                return time.sleep(170)
            first, _, last = self.headers.get("Range", "bytes=0-")[6:].partition("-")
            part = body[int(first) : int(last or len(body)) + 1]
            self.send_response(206 if "Range" in self.headers else 200)
            self.send_header(
                "Content-Range", f"bytes {first}-{int(first) + len(part) - 1}/{len(body)}"
            )
            self.send_header("Content-Length", len(part))
            self.send_header("ETag", '"1"')
            self.end_headers()
            if self.command == "GET":
                self.wfile.write(part)

        do_HEAD = do_GET

    http.server.ThreadingHTTPServer.request_queue_size = 512
    server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Storage)
    server.handle_error = lambda *_: None
    threading.Thread(target=server.serve_forever, daemon=True).start()

    store = rig.Etcd().url
    rig.agents(store, 3)
    common = ["--format", "criteo", "--store", store]
    rig.start(
        "train",
        "--data",
        "days/1/train",
        "--out",
        "first",
        *common,
        "--workers",
        2,
        "--step-rows",
        1,
    )
    rig.await_rows(store)
    deadline = time.monotonic() + 8
    second = rig.start(
        "train",
        "--data",
        f"http://127.0.0.1:{server.server_port}/day",
        "--out",
        "second",
        *common,
        "--deadline",
        "8s",
    )
    until(
        lambda: "Queued" in second.err or second.code is not None,
        40,
        "the second's place",
        every=0.1,
    )
    if second.code is not None:
        raise CannotJudge(second.last)
    third = rig.start("train", "--data", "days/3/train", "--out", "third", *common)
    until(lambda: "Queued" in third.err, 40, "the third's place", every=0.1)
    if not CONTROL:
        silent.set()
    rig.must("cancel", "--store", store)
    while "Starting job" not in third.err and time.monotonic() < deadline + 130:
        time.sleep(0.2)
    late = time.monotonic() - deadline
    return (
        late > 30,
        f"the third job started at {late:+.0f} s from the second's deadline; the second: exit {second.code}, {second.last[-110:]}",
    )


main(case)
