#!/usr/bin/python3
"""A successor's seek takes 20 s on slow storage, while it waits at the staleness bound for a peer in a long step.
It makes one empty step and waits in a pull for that peer again. Its seek ends meanwhile. It is replaced as hung.

--control: storage is quick. Needs root, for private namespaces.
"""

import http.server
import signal
import subprocess
import sys
import threading
import time

import rig

folder = rig.begin(200)
rig.call("ip", "link", "set", "lo", "up")
FILES = {
    f"/{part}.csv": ("y,id\n" + "".join(f"{i % 2},{part}x{i}\n" for i in range(20011))).encode()
    for part in range(6)
}
slow = threading.Event()


class Storage(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path not in FILES:
            return self.send_error(404)
        data = FILES[self.path]
        first, last = self.headers.get("Range", "bytes=0-")[6:].split("-")
        first, last = int(first), min(int(last or len(data)), len(data) - 1)
        self.send_response(206 if "Range" in self.headers else 200)
        self.send_header("Content-Range", f"bytes {first}-{last}/{len(data)}")
        self.send_header("Content-Length", last + 1 - first)
        self.send_header("ETag", '"1"')
        self.end_headers()
        while self.command == "GET" and first <= last:
            end = min(first + 200, last + 1) if slow.is_set() else last + 1
            self.wfile.write(data[first:end])
            first = end
            time.sleep(0.1 if slow.is_set() else 0)

    do_HEAD = do_GET

    def log_message(self, *_):
        pass


server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Storage)
server.handle_error = lambda *_: None
threading.Thread(target=server.serve_forever, daemon=True).start()
(folder / "job.toml").write_text('[[matrix]]\nname = "w"\nsize = 8\n')
(folder / "worker.py").write_text("""
import os, time, numpy, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
keys = task.route(0, numpy.arange(8, dtype=numpy.uint64))
while not task.retired and feed.begin_step(200):
    feed.read()
    while task.id == 1 and task.step >= 30 + os.path.exists(os.environ["WORK"] + "/next"):
        task.pull([keys]).wait()  # A long step, with the pulls that the manual advises.
        time.sleep(0.2)
    task.tick(0)
    task.commit(feed.end_step())
    weights = task.pull([keys]).wait()
task.finish()
""")
env = dict(rig.ENV)
data = [f"http://127.0.0.1:{server.server_port}{name}" for name in FILES]
words = ["run", folder / "job.toml", "--data", *data, "--format", "csv", "--label", "y"]
words += ["--workers", "2", "--out", folder / "model", "--state", folder / "state"]
words += ["--", "/usr/bin/python3", folder / "worker.py"]
subprocess.Popen(
    [rig.NIGHTJAR, *words], env=env, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
)


def ask():
    return rig.ask_status(env, "--state", folder / "state") or {"tasks": []}


if not rig.wait_for(lambda: min(rig.steps_of(ask()), default=0) >= 30, 40, 0.3):
    rig.give_up("the job did not start")
time.sleep(2)
if "--control" not in sys.argv:
    slow.set()
rig.signal_all([ask()["tasks"][0]["pid"]], signal.SIGKILL)
time.sleep(22)
before = ask()
if rig.replacements(before) != ["worker 0 killed"]:
    rig.give_up(f"during the seek, replaced: {rig.replacements(before)}")
(folder / "next").touch()
if not rig.wait_for(lambda: rig.steps_of(ask()) > rig.steps_of(before), 10, 0.3):
    rig.give_up("no empty step")
time.sleep(1)
slow.clear()
rig.wait_for(lambda: "worker 0 hung" in rig.replacements(ask()), 30, 0.5)
status = ask()
rig.conclude(
    "worker 0 hung" in rig.replacements(status),
    f"steps {rig.steps_of(before)}, then {rig.steps_of(status)}; replaced: {rig.replacements(status)}; {status['timeline'][-1]}",
)
