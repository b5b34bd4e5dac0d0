"""Remote storage: the nginx of deploy/storage.sh, a proxy that spoils replies, and a small S3."""

import hashlib
import http.client
import http.server
import os
import signal
import threading
import urllib.parse
from xml.sax.saxutils import escape

from .places import STORAGE_SH, path
from .processes import ENV, free_port, listens, spawn, until


class Nginx:
    """deploy/storage.sh. What it serves is under self.files."""

    def __init__(self, folder=None):
        self.port, self.folder = free_port(), folder or path("web")
        self.files, self.url = os.path.join(self.folder, "files"), f"http://127.0.0.1:{self.port}"
        self.start()

    def answers(self):
        return listens(self.port)

    def start(self):
        self.child = spawn([STORAGE_SH, self.folder, f"127.0.0.1:{self.port}"])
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

    def __init__(self, page=1000):
        self.objects, self.uploads, self.page, self.lock = {}, {}, page, threading.Lock()
        super().__init__()
        ENV["AWS_ENDPOINT_URL"] = self.url

    @staticmethod
    def tag(data):
        return f'"{hashlib.md5(data).hexdigest()}"'

    @staticmethod
    def error(status, code):
        return status, {}, f"<Error><Code>{code}</Code><Message>{code}</Message></Error>".encode()

    def serve(self, request):
        target, _, query = request.path.partition("?")
        key = urllib.parse.unquote(target[1:].partition("/")[2])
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
