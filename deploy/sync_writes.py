#!/usr/bin/env python3
"""Syncs what nginx has just written, for storage.sh. nginx answers its client only afterwards.

Usage: sync_writes.py ROOT SOCKET PID

Returns once it listens, and serves in the background until the process PID has ended.
"""

from __future__ import annotations

import os
import sys
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingUnixStreamServer
from urllib.parse import unquote, urlsplit


def sync(root: Path, url: str) -> None:
    """The file, and each folder above it, since the request may have made those too."""
    name = unquote(urlsplit(url).path, errors="surrogateescape")
    below = Path(os.path.normpath("/" + name).lstrip("/"))
    for path in (below, *below.parents):
        try:
            file = os.open(root / path, os.O_RDONLY)
        except (FileNotFoundError, NotADirectoryError):
            continue  # It was moved or deleted.
        try:
            os.fsync(file)
        finally:
            os.close(file)


def serve(root: Path, socket: str, owner: int) -> None:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            # After a failure there is no reply, and nginx says 502.
            for header in ("Destination", "Written"):
                if header in self.headers:
                    sync(root, self.headers[header])
            self.send_response_only(204)
            self.end_headers()

    class Server(ThreadingUnixStreamServer):
        daemon_threads = True
        request_queue_size = 4096

        def service_actions(self) -> None:
            if not Path(f"/proc/{owner}").exists():
                sys.exit()

    server = Server(socket, Handler)
    if os.fork() == 0:
        server.serve_forever(poll_interval=0.1)


if __name__ == "__main__":
    serve(Path(sys.argv[1]), sys.argv[2], int(sys.argv[3]))
