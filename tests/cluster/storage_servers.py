"""Real web and S3 servers on loopback. Each function returns the URL of an empty folder."""

import http.client
import http.server
import json
import shutil
import subprocess
import threading
import urllib.request
from collections.abc import Callable
from http.client import HTTPResponse as Reply
from pathlib import Path

import pytest
from harness import Lab, Process, free_ports, wait_until

NGINX = """
daemon off; master_process off; pid {home}/pid; error_log stderr;
events {{}}
http {{
  access_log off; sendfile on; client_max_body_size 0;
  client_body_temp_path {home}/body; proxy_temp_path {home}/body; fastcgi_temp_path {home}/body;
  scgi_temp_path {home}/body; uwsgi_temp_path {home}/body;
  server {{
    listen 127.0.0.1:{port}; root {root}; autoindex on;
    dav_methods {methods}; create_full_put_path on;
    {promise}
    {extra}
  }}
}}
"""


def answers(server: Process, url: str) -> bool:
    assert server.running(), server.output
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url, timeout=5).close()
    except OSError:
        return False
    return True


def start_nginx(
    lab: Lab, root: Path, methods: str = "PUT DELETE MOVE", extra: str = "", syncs: bool = True
) -> str:
    """Serves `root`, and takes uploads. `extra` holds more directives for the server.

    With `syncs` it only says that it does, which is enough where no test cuts its power.
    """
    (port,) = free_ports(1)
    home = lab.folder / (f"nginx-{port}" if (lab.folder / "nginx").exists() else "nginx")
    home.mkdir()
    root.mkdir(exist_ok=True)
    promise = "add_header Nightjar-Syncs yes always;" if syncs else ""
    settings = NGINX.format(
        home=home, root=root, port=port, methods=methods, promise=promise, extra=extra
    )
    (home / "conf").write_text(settings)
    server = lab.start("/usr/sbin/nginx", "-e", "stderr", "-c", home / "conf")
    url = f"http://127.0.0.1:{port}"
    wait_until(lambda: answers(server, url), "nginx")
    return url


RELAYED_HEADERS = ["Content-Length", "Content-Range", "ETag", "Location"]
RELAYED_HEADERS += ["Nightjar-Syncs", "x-goog-stored-content-encoding"]


class Proxy(http.server.ThreadingHTTPServer):
    """Passes requests on to `upstream`, each by way of `intercept`.

    That is given the request and a function that sends it on. It returns the reply, a status code
    to answer with instead, or None to hang up.
    """

    request_queue_size = 128

    def __init__(self, upstream: str, intercept: Callable[..., Reply | int | None]) -> None:
        super().__init__(("127.0.0.1", 0), _Relay)
        self.upstream = upstream.removeprefix("http://")
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.intercept = intercept
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def __exit__(self, *error: object) -> None:
        self.shutdown()
        self.server_close()


class _Relay(http.server.BaseHTTPRequestHandler):
    server: Proxy
    protocol_version = "HTTP/1.1"  # Or each upload would wait a second for its 100 Continue.

    def relay(self) -> None:
        self.close_connection = True
        length = int(self.headers.get("Content-Length", 0))
        body = self.body = self.rfile.read(length)
        if len(body) < length:
            return None

        def forward() -> Reply:
            upstream = http.client.HTTPConnection(self.server.upstream)
            upstream.request(self.command, self.path, body, dict(self.headers))
            return upstream.getresponse()

        reply = self.server.intercept(self, forward)
        if reply is None:
            return None
        if isinstance(reply, int):
            return self.send_error(reply)
        self.send_response(reply.status)
        for name in RELAYED_HEADERS:
            if value := reply.getheader(name):
                self.send_header(name, value)
        self.send_header("Connection", "close")
        self.end_headers()
        self.wfile.write(reply.read())

    do_HEAD = do_GET = do_PUT = do_DELETE = do_MOVE = do_POST = do_CONNECT = relay  # noqa: N815


def start_s3(lab: Lab) -> str:
    """SeaweedFS, which checks signatures. Puts its address and keys in the lab's environment."""
    if not shutil.which("weed"):
        pytest.skip("needs SeaweedFS")
    home = lab.folder / "seaweedfs"
    home.mkdir()
    keys = {"accessKey": "nightjar", "secretKey": "only/for+tests"}
    identity = {"name": "test", "credentials": [keys], "actions": ["Admin", "Read", "Write"]}
    (home / "s3.json").write_text(json.dumps({"identities": [identity]}))
    parts = ("master", "volume", "filer", "s3")
    names = [f"{part}.{port}" for part in parts for port in ("port", "port.grpc")]
    ports = dict(zip(names, free_ports(len(names)), strict=True))
    options = ports | {
        "ip": "127.0.0.1",
        "ip.bind": "127.0.0.1",
        "master.telemetry": "false",
        "master.raftHashicorp": "true",  # Elects itself sooner.
        "master.electionTimeout": "500ms",
        "master.heartbeatInterval": "100ms",
        "master.volumeSizeLimitMB": 1024,
        "volume.max": 32,
        "dir": home,
        "s3": "true",
        "s3.config": home / "s3.json",
        "s3.port.iceberg": 0,
        "s3.localSocket": "seaweedfs/s3.sock",
        "filer.localSocket": "seaweedfs/filer.sock",
    }
    server = lab.start("weed", "server", *(f"-{name}={value}" for name, value in options.items()))
    endpoint = f"http://127.0.0.1:{ports['s3.port']}"
    wait_until(lambda: answers(server, endpoint + "/healthz"), "SeaweedFS")
    lab.env |= {
        "AWS_ENDPOINT_URL": endpoint,
        "AWS_ACCESS_KEY_ID": keys["accessKey"],
        "AWS_SECRET_ACCESS_KEY": keys["secretKey"],
    }
    put_s3(lab, "s3://bucket", b"")
    wait_until(lambda: put_s3(lab, "s3://bucket/_ready", b"?" * 9999, check=False), "a volume")
    return "s3://bucket"


def call_s3(
    lab: Lab, method: str, url: str, data: bytes = b""
) -> subprocess.CompletedProcess[bytes]:
    """Makes a request without Nightjar's help."""
    keys = f"{lab.env['AWS_ACCESS_KEY_ID']}:{lab.env['AWS_SECRET_ACCESS_KEY']}"
    command = ["curl", "-sSf", "-X", method, "--data-binary", "@-", "--user", keys]
    command += ["--aws-sigv4", "aws:amz:us-east-1:s3"]
    command += ["-H", "x-amz-content-sha256: UNSIGNED-PAYLOAD"]
    command.append(url.replace("s3:/", lab.env["AWS_ENDPOINT_URL"]))
    return subprocess.run(command, input=data, stdout=subprocess.PIPE)


def put_s3(lab: Lab, url: str, data: bytes, check: bool = True) -> bool:
    stored = call_s3(lab, "PUT", url, data).returncode == 0
    assert stored or not check
    return stored
