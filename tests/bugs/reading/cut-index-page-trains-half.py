#!/usr/bin/python3
"""Behind a default nginx proxy, the storage server's index page breaks off once. No file may be left out."""

import json
import os
import shutil
import socket
import socketserver
import subprocess
import threading

import rig
from rig import CONTROL, CannotJudge, Nginx, free_port, last_line, main, until

FRONT = """daemon off; user {user}; pid {root}/front.pid; events {{}}
http {{ access_log off; client_body_temp_path {root}/t; proxy_temp_path {root}/t; fastcgi_temp_path {root}/t;
  uwsgi_temp_path {root}/t; scgi_temp_path {root}/t;
  server {{ listen 127.0.0.1:{port}; location / {{ proxy_pass http://127.0.0.1:{back}; }} }} }}
"""


def case():
    web, cuts = Nginx(), []
    os.mkdir(os.path.join(web.files, "day"))
    for path in rig.nights(40, 500):
        shutil.move(path, os.path.join(web.files, "day"))

    class Link(socketserver.StreamRequestHandler):
        """Passes bytes on unchanged, but ends one connection early, as a server that is killed does."""

        def handle(self):
            request = b"".join(iter(self.rfile.readline, b"\r\n")) + b"\r\n"
            with socket.create_connection(("127.0.0.1", web.port)) as back:
                back.sendall(request)
                reply = back.makefile("rb").read()
            if request.startswith(b"GET /day/ ") and not cuts and not CONTROL:
                cuts.append(reply)
                reply = reply[: reply.index(b'<a href="part-00020')]
            self.wfile.write(reply)

    socketserver.ThreadingTCPServer.request_queue_size = 256
    link = socketserver.ThreadingTCPServer(("127.0.0.1", 0), Link)
    threading.Thread(target=link.serve_forever, daemon=True).start()
    port, user = free_port(), subprocess.check_output(["id", "-un"], text=True).strip()
    open(rig.path("front.conf"), "w").write(
        FRONT.format(user=user, root=rig.FOLDER, port=port, back=link.server_address[1])
    )
    rig.spawn(["nginx", "-e", "stderr", "-c", rig.path("front.conf")])
    until(lambda: os.path.exists(rig.path("front.pid")), 10, "the proxy")
    code, text = rig.outcome(
        "train", "--format", "criteo", "--data", f"http://127.0.0.1:{port}/day/", "--out", "m"
    )
    if code != 0:
        if not cuts:
            raise CannotJudge(last_line(text))
        return False, f"exit {code}: {last_line(text)}"
    rows = json.load(open(rig.path("m", "report.json")))["rows_trained"]
    return rows != 20000, f"exit 0, with {rows} of 20000 rows"


main(case)
