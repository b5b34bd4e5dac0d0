#!/usr/bin/env python3
"""Syncs what nginx has just written, for storage.sh. nginx answers its client only afterwards.
Also gives a file's XXH3-64 checksum for a HEAD, if the system has libxxhash.

Usage: sync_writes.py ROOT SOCKET [NGINX...]

Runs the command NGINX, passes signals on to it, and serves until it ends. Neither outlives the
other, since nginx alone would refuse every write. Then removes the folder that holds SOCKET.
Without a command, only checks that it could serve.
"""

from __future__ import annotations

import contextlib
import ctypes
import os
import shutil
import signal
import subprocess
import sys
from http.server import BaseHTTPRequestHandler
from pathlib import Path
from socketserver import ThreadingUnixStreamServer
from urllib.parse import unquote, urlsplit

PR_SET_PDEATHSIG = 1
PR_SET_CHILD_SUBREAPER = 36
PASSED_ON = (signal.SIGHUP, signal.SIGINT, signal.SIGQUIT, signal.SIGTERM, signal.SIGUSR1)


def path_of(url: str) -> Path:
    """Relative to the root, and never above it."""
    name = unquote(urlsplit(url).path, errors="surrogateescape")
    return Path(os.path.normpath("/" + name).lstrip("/"))


def checksum(path: Path) -> int:
    xxhash = ctypes.CDLL("libxxhash.so.0")
    xxhash.XXH3_createState.restype = ctypes.c_void_p
    xxhash.XXH3_64bits_digest.restype = ctypes.c_uint64
    block = ctypes.create_string_buffer(1 << 20)
    state = ctypes.c_void_p(xxhash.XXH3_createState())
    try:
        xxhash.XXH3_64bits_reset(state)
        with path.open("rb", buffering=0) as file:
            while count := file.readinto(block):
                xxhash.XXH3_64bits_update(state, block, ctypes.c_size_t(count))
        return int(xxhash.XXH3_64bits_digest(state))
    finally:
        xxhash.XXH3_freeState(state)


def sync(root: Path, url: str) -> None:
    """The file, and each folder above it, since the request may have made those too."""
    below = path_of(url)
    for path in (below, *below.parents):
        try:
            file = os.open(root / path, os.O_RDONLY)
        except (FileNotFoundError, NotADirectoryError):
            continue  # It was moved or deleted.
        try:
            os.fsync(file)
        finally:
            os.close(file)


def listen(root: Path, socket: Path) -> ThreadingUnixStreamServer:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            # After a failure there is no reply, and nginx says 502.
            for header in ("Destination", "Written"):
                if header in self.headers:
                    sync(root, self.headers[header])
            self.send_response_only(204)
            self.end_headers()

        def do_HEAD(self) -> None:
            self.send_response_only(204)
            # Without this header, the client reads the file itself, and finds any fault.
            with contextlib.suppress(OSError, AttributeError):
                self.send_header("Nightjar-Checksum", str(checksum(root / path_of(self.path))))
            self.end_headers()

    class Server(ThreadingUnixStreamServer):
        daemon_threads = True
        request_queue_size = 4096
        timeout = 0.1

    return Server(str(socket), Handler)


def prctl(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value)) != 0:
        raise OSError(ctypes.get_errno(), "prctl failed")


def kill_children() -> None:
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if b"\nPPid:\t%d\n" % os.getpid() in (process / "status").read_bytes():
                os.kill(int(process.name), signal.SIGKILL)


def serve_beside(server: ThreadingUnixStreamServer, command: list[str]) -> int:
    """Returns the command's exit code, as a shell would."""
    nginx = subprocess.Popen(
        command, close_fds=False, preexec_fn=lambda: prctl(PR_SET_PDEATHSIG, signal.SIGTERM)
    )
    for number in PASSED_ON:
        signal.signal(number, lambda received, _: nginx.send_signal(received))
    while nginx.poll() is None:
        server.handle_request()
    if nginx.returncode >= 0:
        return nginx.returncode
    kill_children()
    return 128 - nginx.returncode


def main(root: Path, socket: Path, command: list[str]) -> int:
    # If nginx's master is killed, its workers become children of this process.
    prctl(PR_SET_CHILD_SUBREAPER, 1)
    server = listen(root, socket)
    if not command:
        socket.unlink()
        return 0
    try:
        return serve_beside(server, command)
    finally:
        shutil.rmtree(socket.parent.resolve(), ignore_errors=True)


if __name__ == "__main__":
    sys.exit(main(Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3:]))
