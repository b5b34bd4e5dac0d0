"""What the storage scripts share: a scratch folder, nights of data, nginx, a proxy and a small S3."""

import hashlib
import http.client
import http.server
import json
import os
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from xml.sax.saxutils import escape

NIGHTJAR = os.path.abspath("build/nightjar")
STORAGE_SH = os.path.abspath("deploy/storage.sh")
CONTROL = "--control" in sys.argv

# It only times the interruption: the rename to the given name never returns.
SLOW_RENAME = r"""
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

int renameat(int, const char *, int, const char *);

int rename(const char *from, const char *to) {
  const char *name = strrchr(to, '/');
  if (name && !strcmp(name + 1, getenv("SLOW_NAME"))) {
    for (mkdir(getenv("SLOW_SIGN"), 0777);;) pause();
  }
  return renameat(-100, from, -100, to);
}
"""


class CannotJudge(Exception):
    pass


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


def until(condition, seconds, what):
    end = time.time() + seconds
    while time.time() < end:
        if condition():
            return
        time.sleep(0.01)
    raise CannotJudge("gave up waiting for " + what)


class Rig:
    def __init__(self):
        self.root = tempfile.mkdtemp(prefix="nj-")
        self.children = []
        self.env = {
            k: v
            for k, v in os.environ.items()
            if not k.lower().endswith("_proxy") and not k.startswith("AWS_")
        }
        self.env.update(
            AWS_EC2_METADATA_DISABLED="true",
            TMPDIR=self.root,
            HOME=self.root,
            AWS_ENDPOINT_URL="http://127.0.0.1:1",
            AWS_ACCESS_KEY_ID="a",
            AWS_SECRET_ACCESS_KEY="b",
        )

    def path(self, *names):
        return os.path.join(self.root, *names)

    def spawn(self, command):
        log = tempfile.TemporaryFile("w+", dir=self.root, errors="replace")
        child = subprocess.Popen(
            command,
            cwd=self.root,
            env=self.env,
            stdin=subprocess.DEVNULL,
            stdout=log,
            stderr=log,
            start_new_session=True,
        )
        child.log = log
        self.children.append(child)
        return child

    def start(self, *words):
        return self.spawn([NIGHTJAR, *map(str, words)])

    def finish(self, child, seconds=120):
        try:
            child.wait(seconds)
        except subprocess.TimeoutExpired:
            raise CannotJudge("a command did not end: " + " ".join(child.args[1:])) from None
        child.log.seek(0)
        return child.returncode, child.log.read()

    def run(self, *words, seconds=120):
        return self.finish(self.start(*words), seconds)

    def must(self, *words, code=0):
        got, text = self.run(*words)
        if got != code:
            raise CannotJudge(f"{' '.join(map(str, words))} gave exit {got}: {text[-400:]}")
        return text

    def interrupt_at_rename(self, name, *words):
        """Interrupts a command as it is about to give a file this name. Returns its exit code."""
        compiler = ["cc", "-x", "c", "-shared", "-fPIC", "-o", self.path("slow.so"), "-"]
        if subprocess.run(compiler, input=SLOW_RENAME, text=True).returncode != 0:
            raise CannotJudge("no C compiler")
        self.env.update(
            LD_PRELOAD=self.path("slow.so"), SLOW_NAME=name, SLOW_SIGN=self.path("renaming")
        )
        child = self.start(*words)
        del self.env["LD_PRELOAD"]
        until(lambda: os.path.exists(self.path("renaming")), 40, "the publication")
        child.send_signal(signal.SIGINT)
        return self.finish(child)[0]

    def nights(self, count, rows=20000):
        """The paths of `count` nights of clicks. The held-out rows are in self.test."""
        self.must(
            "generate",
            "clicks",
            "--out",
            "gen",
            "--rows",
            rows * count,
            "--files",
            count,
            "--test-rows",
            5000,
        )
        self.test = self.path("gen", "test")
        return sorted(
            self.path("gen", "train", name) for name in os.listdir(self.path("gen", "train"))
        )

    def counted(self, number, out, *more, init=None, rows=1000):
        """The words that train a night of counted rows."""
        data = self.path(f"night-{number}.csv")
        if not os.path.exists(data):
            with open(data, "w") as file:
                file.write("click,row\n")
                file.writelines(f"{row % 2},n{number}r{row}\n" for row in range(rows))
        options = ["--format", "csv", "--label", "click", "--model", "count"]
        return ["train", "--data", data, *options, "--init", init or out, "--out", out, *more]

    def rows(self, model):
        """How many counted rows the model holds. Each counts its column and the bias."""
        return sum(int(line.split()[-1]) for line in self.must("dump", model).splitlines()) // 2

    def status(self, state):
        code, text = self.run("status", "--state", state, "--json")
        return json.loads(text) if code == 0 else {}

    def versions(self, model):
        """{number: state}, or {} if the folder has none."""
        code, text = self.run("versions", model, "--json")
        if code != 0:
            return {}
        return {
            entry["version"]: entry["state"]
            for entry in json.JSONDecoder().raw_decode(text[text.index("[") :])[0]
        }

    def close(self):
        for child in self.children:
            if child.poll() is None:
                os.killpg(child.pid, signal.SIGKILL)
                child.wait()
        shutil.rmtree(self.root, ignore_errors=True)


def night(data, out, *more):
    return ["train", "--format", "criteo", "--data", data, "--init", out, "--out", out, *more]


def last_line(text):
    return (text.strip().splitlines() or [""])[-1][:330]


class Nginx:
    """deploy/storage.sh. What it serves is under self.files."""

    def __init__(self, rig, folder=None):
        self.rig, self.port, self.folder = rig, free_port(), folder or rig.path("web")
        self.files, self.url = os.path.join(self.folder, "files"), f"http://127.0.0.1:{self.port}"
        self.start()

    def answers(self):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", self.port)) == 0

    def start(self):
        self.child = self.rig.spawn([STORAGE_SH, self.folder, f"127.0.0.1:{self.port}"])
        until(self.answers, 10, "nginx")

    def stop(self):
        os.killpg(self.child.pid, signal.SIGKILL)
        self.child.wait()
        until(lambda: not self.answers(), 10, "nginx to end")


class Server:
    """hook(request, serve) returns (status, headers, body), or None to close without a reply."""

    def __init__(self):
        owner = self
        self.hook = lambda request, serve: serve()

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def log_message(self, *_):
                pass

            def handle_one(self):
                self.body = b""
                if "chunked" in self.headers.get("Transfer-Encoding", ""):
                    while size := int(self.rfile.readline(), 16):
                        self.body += self.rfile.read(size)
                        self.rfile.readline()
                    self.rfile.readline()
                else:
                    size = int(self.headers.get("Content-Length", 0))
                    self.body = self.rfile.read(size)
                    if len(self.body) < size:
                        self.close_connection = True
                        return
                reply = owner.hook(self, lambda: owner.serve(self))
                if reply is None:
                    self.close_connection = True
                    return
                status, headers, body = reply
                self.send_response_only(status)
                for name, value in {"Content-Length": len(body), **headers}.items():
                    self.send_header(name, str(value))
                self.end_headers()
                if self.command != "HEAD":
                    self.wfile.write(body)
                    self.close_connection |= len(body) != int(
                        headers.get("Content-Length", len(body))
                    )

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = do_MOVE = handle_one

        class Listener(http.server.ThreadingHTTPServer):
            request_queue_size = 512

            def handle_error(self, *_):
                pass

        self.listener = Listener(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.listener.server_port}"
        threading.Thread(target=self.listener.serve_forever, daemon=True).start()


class Proxy(Server):
    def __init__(self, port):
        self.port = port
        super().__init__()

    def serve(self, request):
        skip = ("transfer-encoding", "expect", "connection")
        link = http.client.HTTPConnection("127.0.0.1", self.port)
        link.request(
            request.command,
            request.path,
            request.body if request.command in ("PUT", "POST") else None,
            {k: v for k, v in request.headers.items() if k.lower() not in skip},
        )
        reply = link.getresponse()
        headers = {
            k: v.replace(f"127.0.0.1:{self.port}", self.url[7:])
            for k, v in reply.getheaders()
            if k.lower() not in skip
        }
        body = reply.read()
        link.close()
        return reply.status, headers, body


class S3(Server):
    """One bucket of any name, with conditional writes, ranges, paged listings and multipart uploads."""

    def __init__(self, rig, page=1000):
        self.objects, self.uploads, self.page, self.lock = {}, {}, page, threading.Lock()
        super().__init__()
        rig.env["AWS_ENDPOINT_URL"] = self.url

    @staticmethod
    def tag(data):
        return f'"{hashlib.md5(data).hexdigest()}"'

    @staticmethod
    def error(status, code):
        return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()

    def serve(self, request):
        path, _, query = request.path.partition("?")
        key = urllib.parse.unquote(path[1:].partition("/")[2])
        with self.lock:
            return self.answer(
                request, key, dict(urllib.parse.parse_qsl(query, keep_blank_values=True))
            )

    def answer(self, request, key, query):
        method, data = request.command, self.objects.get(key)
        if "list-type" in query:
            keys = sorted(
                k
                for k in self.objects
                if k.startswith(query["prefix"]) and k > query.get("continuation-token", "")
            )
            text = "".join(
                f"<Contents><Key>{escape(k)}</Key><Size>{len(self.objects[k])}</Size><ETag>{self.tag(self.objects[k])}</ETag></Contents>"
                for k in keys[: self.page]
            )
            if len(keys) > self.page:
                text += f"<IsTruncated>true</IsTruncated><NextContinuationToken>{escape(keys[self.page - 1])}</NextContinuationToken>"
            return 200, {}, f"<ListBucketResult>{text}</ListBucketResult>".encode()
        if "uploads" in query and method == "GET":
            text = "".join(
                f"<Upload><Key>{escape(k)}</Key><UploadId>{i}</UploadId></Upload>"
                for i, (k, _) in self.uploads.items()
            )
            return (
                200,
                {},
                f"<ListMultipartUploadsResult>{text}</ListMultipartUploadsResult>".encode(),
            )
        if "uploads" in query:
            name = os.urandom(8).hex()
            self.uploads[name] = (key, {})
            return (
                200,
                {},
                f"<InitiateMultipartUploadResult><UploadId>{name}</UploadId></InitiateMultipartUploadResult>".encode(),
            )
        if "uploadId" in query:
            if query["uploadId"] not in self.uploads:
                return self.error(404, "NoSuchUpload")
            if method == "PUT":
                self.uploads[query["uploadId"]][1][int(query["partNumber"])] = request.body
                return 200, {"ETag": self.tag(request.body)}, b""
            parts = self.uploads.pop(query["uploadId"])[1]
            if method == "DELETE":
                return 204, {}, b""
            self.objects[key] = b"".join(parts[number] for number in sorted(parts))
            return 200, {}, b"<CompleteMultipartUploadResult></CompleteMultipartUploadResult>"
        if method == "DELETE":
            self.objects.pop(key, None)
            return 204, {}, b""
        if method == "PUT":
            if "If-Match" in request.headers and data is None:
                return self.error(404, "NoSuchKey")
            if data is not None and (
                "If-None-Match" in request.headers
                or request.headers.get("If-Match", self.tag(data)) != self.tag(data)
            ):
                return self.error(412, "PreconditionFailed")
            self.objects[key] = request.body
            return 200, {"ETag": self.tag(request.body)}, b""
        if data is None:
            return self.error(404, "NoSuchKey")
        if "Range" not in request.headers:
            return 200, {"ETag": self.tag(data)}, data
        first, last = map(int, request.headers["Range"][6:].split("-"))
        if first >= len(data):
            return self.error(416, "InvalidRange")
        last = min(last, len(data) - 1)
        return (
            206,
            {"ETag": self.tag(data), "Content-Range": f"bytes {first}-{last}/{len(data)}"},
            data[first : last + 1],
        )


def main(case):
    """case(rig) returns (whether the bug shows, what it saw)."""
    rig = Rig()
    try:
        shows, seen = case(rig)
        code = int(bool(shows))
    except CannotJudge as reason:
        code, seen = 2, str(reason)
    except Exception as error:
        traceback.print_exc()
        code, seen = 2, repr(error)
    finally:
        rig.close()
    print(("OK: ", "BUG: ", "CANNOT JUDGE: ")[code] + seen.replace("\n", " "), flush=True)
    os._exit(code)
