#!/usr/bin/python3
"""A URL's password that holds "@" and then "/" or "#" is cut at the "@", and its rest is printed.
The password here is chosen so that even the misread URL names loopback."""

import http.server
import os
import threading
import time

from rig import CONTROL, end, free_port, run, start


class Refuser(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        self.send_error(403)

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


server = http.server.HTTPServer(("127.0.0.1", free_port()), Refuser)
threading.Thread(target=server.serve_forever, daemon=True).start()
host = f"127.0.0.1:{server.server_port}"
logins = (
    ["svc:pw/Tail9Secret"]
    if CONTROL
    else [f"svc:pw@{host}/Tail9Secret", f"127.0.0.1:{server.server_port}/Tail9Secret"]
)
leaks = []
for login in logins:
    url = f"http://{login}@{host}/models/m"
    if os.path.exists("night.prom"):
        os.remove("night.prom")
    shown = {
        "train's message": run(
            "train",
            "--data",
            url,
            "--format",
            "criteo",
            "--out",
            url + "2",
            "--metrics-file",
            "night.prom",
        ).text,
        "--metrics-file": open("night.prom").read() if os.path.exists("night.prom") else "",
        "nightjar metrics": run("metrics", url).stdout,
    }
    exporter = start("metrics", url, "--port", free_port())
    time.sleep(0.5)
    if exporter.poll() is None:
        shown["ps"] = open(f"/proc/{exporter.pid}/cmdline").read()
    print(shown["train's message"])
    leaks += [place for place, text in shown.items() if "Tail9Secret" in text]
end(1, "the password shows in: " + ", ".join(sorted(set(leaks)))) if leaks else end(
    0, "the password shows nowhere"
)
