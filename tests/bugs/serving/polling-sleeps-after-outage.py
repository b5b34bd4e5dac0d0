#!/usr/bin/python3
"""A model is followed over HTTP with poll_seconds=1. The server is away for a while, and then the
folder is rolled back. The library must follow within a few polls."""

import functools
import http.server
import os
import threading
import time

from rig import CONTROL, allow_commands, end, must, scratch

allow_commands(120)

OUTAGE = 0 if CONTROL else 75
PATIENCE = 60
state = {"down": False, "asked": 0.0}


class Files(http.server.SimpleHTTPRequestHandler):
    def log_message(self, *_):
        pass

    def send_head(self):
        state["asked"] = time.time()
        if state["down"]:
            return self.send_error(503)
        wanted = self.headers.get("Range")
        if not wanted:
            return super().send_head()
        import io

        data = open(self.translate_path(self.path), "rb").read()
        first, last = wanted[6:].split("-")
        first, last = int(first), min(int(last or len(data)), len(data) - 1)
        self.send_response(206)
        self.send_header("Content-Range", f"bytes {first}-{last}/{len(data)}")
        self.send_header("Content-Length", str(last + 1 - first))
        self.send_header(
            "Last-Modified", self.date_time_string(os.stat(self.translate_path(self.path)).st_mtime)
        )
        self.end_headers()
        return io.BytesIO(data[first : last + 1])


with scratch() as folder:
    must("generate", "clicks", "--out", "logs", "--rows", 20000, "--test-rows", 100)
    for seed in (1, 2):
        must(
            "train",
            "--data",
            "logs/train",
            "--format",
            "criteo",
            "--out",
            "m",
            "--seed",
            seed,
            "--fresh",
            "--accept",
            "all",
        )
    server = http.server.ThreadingHTTPServer(
        ("127.0.0.1", 0), functools.partial(Files, directory=folder)
    )
    threading.Thread(target=server.serve_forever, daemon=True).start()
    import nightjar as library

    model = library.load(f"http://127.0.0.1:{server.server_port}/m", poll_seconds=1)
    if model.version != 2:
        end(2, f"could not judge: version {model.version} was loaded")
    state["down"] = True
    time.sleep(OUTAGE)
    state["down"] = False
    must("rollback", "m")
    began = time.time()
    while model.version != 1 and time.time() < began + PATIENCE:
        time.sleep(0.2)
    if model.version == 1:
        end(0, f"the rollback was followed after {time.time() - began:.1f} s")
    end(
        1,
        f"{PATIENCE} s after the rollback, version {model.version} is still served; with "
        f"poll_seconds=1, the last request came {time.time() - state['asked']:.0f} s ago",
    )
