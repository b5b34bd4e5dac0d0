#!/usr/bin/python3
"""HTTP/1.1 has a server take a request whose target is a whole URL, and asks it to skip an empty line
before a request. `serve` gives 404 for the first, and 400 for the second. Few clients send either.

Kind: false refusal, minor
Outside: www.rfc-editor.org/rfc/rfc9112, sections 3.2.2 and 2.2.
Cause: Peer::Handle and Peer::Parse (src/serving/service/http_service.cc).
--control sends the usual form.
"""

import socket

import rig

rig.begin(60)
rig.write_rows(
    "day.csv", ["click", "site"], ([int(i % 7 < 1 + i % 3), f"s{i % 3}"] for i in range(5000))
)
rig.must("train", "--data", "day.csv", "--format", "csv", "--label", "click", "--out", "m")
server = rig.start("serve", "m", "--listen", "127.0.0.1:8000")
rig.until(lambda: "Serving" in server.err, 20, "the server")
codes = {}
for start in ["GET "] if rig.CONTROL else ["GET http://127.0.0.1:8000", "\r\nGET "]:
    with socket.create_connection(("127.0.0.1", 8000), 5) as link:
        link.sendall(f"{start}/v2/health/ready HTTP/1.1\r\nHost: 127.0.0.1:8000\r\n\r\n".encode())
        codes[start] = int(link.recv(1000).split()[1])
rig.end(set(codes.values()) != {200}, str(codes))
