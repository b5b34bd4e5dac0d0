#!/usr/bin/env python3
"""Times `nightjar serve` at full load, and then in an open loop at a share of that: steadily, while
the version changes, and beyond its means. Every score is compared with `predict`'s.

MODEL is a folder with at least two versions, trained on `nightjar generate ads`. FILE has other
rows from the same command. MODEL is left as it is: a folder of links beside it is served.
"""

import argparse
import itertools
import json
import os
import re
import shutil
import struct
import subprocess
import tempfile
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import numpy as np

COLUMNS = [f"I{i}" for i in range(1, 14)] + [f"C{i}" for i in range(1, 27)]


def request_of(lines: list[str], binary: bool) -> bytes:
    columns = list(zip(*(line.rstrip("\n").split("\t")[1:] for line in lines), strict=True))
    inputs, rest = [], b""
    for name, values in zip(COLUMNS, columns, strict=True):
        tensor: dict[str, object] = {"name": name, "datatype": "BYTES", "shape": [len(lines)]}
        if binary:
            part = b"".join(struct.pack("<I", len(value)) + value.encode() for value in values)
            tensor["parameters"] = {"binary_data_size": len(part)}
            rest += part
        else:
            tensor["data"] = values
        inputs.append(tensor)
    request = {"inputs": inputs, "parameters": {"binary_data_output": binary}}
    text = json.dumps(request, separators=(",", ":"))
    head = "POST /v2/models/model/infer HTTP/1.1\r\nHost: localhost\r\n"
    head += f"Inference-Header-Content-Length: {len(text)}\r\n" if binary else ""
    return f"{head}Content-Length: {len(text) + len(rest)}\r\n\r\n{text}".encode() + rest


def scores_of(reply: bytes) -> tuple[str, bytes]:
    head, _, body = reply.partition(b"\r\n\r\n")
    length = re.search(rb"Inference-Header-Content-Length: (\d+)", head)
    cut = int(length[1]) if length else len(body)
    answer = json.loads(body[:cut])
    scores = body[cut:] or np.array(answer["outputs"][0]["data"], np.float32).tobytes()
    return answer["model_version"], scores


def on_cores(cores: list[int], *words: object) -> list[str]:
    return ["taskset", "-c", ",".join(map(str, cores)), *map(str, words)]


class Bench:
    def __init__(self, args: argparse.Namespace, scratch: Path) -> None:
        self.args, self.scratch, self.model = args, scratch, scratch / "model"
        nightjar = args.build / "nightjar"
        shutil.copytree(args.model, self.model, copy_function=os.link)
        files = [file for file in self.model.glob("versions/*.json") if file.stem.isdigit()]
        self.versions = sorted(files, key=lambda file: int(file.stem))[-2:]
        with args.file.open() as file:
            self.lines = list(itertools.islice(file, args.requests * args.rows))
        (scratch / "rows").write_text("".join(self.lines))
        self.expected = {}
        for version in self.versions:
            text = subprocess.check_output(
                [nightjar, "predict", version, "--data", scratch / "rows"]
            )
            self.expected[version.stem] = np.array(text.split(), np.float32).reshape(-1, args.rows)

        # The client takes the last core.
        *self.server_cores, self.client_core = sorted(os.sched_getaffinity(0))[: args.threads + 1]
        words = on_cores(self.server_cores, nightjar, "serve", self.model, "--listen=127.0.0.1:0")
        with (scratch / "log").open("w") as log:
            self.server = subprocess.Popen(words, stderr=log)
        while not (found := re.search(r":(\d+)/v2", (scratch / "log").read_text())):
            assert self.server.poll() is None, (scratch / "log").read_text()
            time.sleep(0.05)
        self.port = found[1]

    def prepare(self, binary: bool) -> None:
        with (self.scratch / "requests").open("wb") as file:
            for start in range(0, len(self.lines), self.args.rows):
                request = request_of(self.lines[start : start + self.args.rows], binary)
                file.write(b"%d\n%s" % (len(request), request))

    def cpu_seconds(self) -> float:
        fields = Path(f"/proc/{self.server.pid}/stat").read_text().split()
        return (int(fields[13]) + int(fields[14])) / os.sysconf("SC_CLK_TCK")

    def run(self, name: str, rate: float, connections: int) -> float:
        """Prints one line, and returns the requests that were scored in a second."""
        program = self.args.build / "bench/serving/http_load"
        words = on_cores(
            [self.client_core], program, self.port, self.args.seconds, rate, connections
        )
        latencies, versions, shed = [], [], 0
        with (self.scratch / "requests").open() as requests, tempfile.TemporaryFile() as replies:
            cpu = -self.cpu_seconds()
            subprocess.run(words, stdin=requests, stdout=replies, check=True)
            cpu += self.cpu_seconds()
            replies.seek(0)
            while line := replies.readline():
                number, latency, size = line.split()
                reply = replies.read(int(size))
                if reply.startswith(b"HTTP/1.1 503"):
                    shed += 1
                    continue
                assert reply.startswith(b"HTTP/1.1 200"), reply
                version, scores = scores_of(reply)
                assert scores == self.expected[version][int(number)].tobytes(), "a wrong score"
                latencies.append(1000 * float(latency))
                versions.append(version)
        scored: float = len(latencies) / self.args.seconds
        times = "median {:.2f} ms, 99% {:.2f}, 99.9% {:.2f}, most {:.1f}"
        print(
            f"{name}: {scored:.0f} a second, {1e6 * cpu / len(latencies):.0f} CPU-us each;",
            times.format(*np.percentile(latencies, [50, 99, 99.9, 100])) + ";",
            f"{shed} shed; versions {' and '.join(sorted(set(versions)))}",
            flush=True,
        )
        return scored

    @contextmanager
    def changing_versions(self) -> Iterator[None]:
        done = threading.Event()

        def change() -> None:
            while not done.wait(self.args.change_seconds):
                shutil.copy(self.versions[0], self.scratch / "next")
                (self.scratch / "next").rename(self.model / "report.json")
                self.versions.reverse()

        thread = threading.Thread(target=change)
        thread.start()
        try:
            yield
        finally:
            done.set()
            thread.join()

    def run_all(self) -> None:
        args, threads = self.args, len(self.server_cores)
        library = [args.build / "bench/serving/score_latency", self.model, self.scratch / "rows"]
        print("the library alone: ", end="", flush=True)
        subprocess.run(on_cores(self.server_cores, *library, args.rows, threads), check=True)
        for form in args.form or ["json", "binary"]:
            self.prepare(form == "binary")
            full = self.run(f"{form}, full load", 0, 16 * threads)
            self.run(f"{form}, {args.load:.0%}", args.load * full, 100 * threads)
            with self.changing_versions():
                self.run(f"{form}, {args.load:.0%}, changing", args.load * full, 100 * threads)
            self.run(f"{form}, 150%", 1.5 * full, 1000 * threads)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, metavar="MODEL")
    parser.add_argument("file", type=Path, metavar="FILE")
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "build")
    parser.add_argument("--threads", type=int, default=4, help="the server's cores")
    parser.add_argument("--rows", type=int, default=100, help="of a request")
    parser.add_argument("--requests", type=int, default=2500, help="different ones")
    parser.add_argument("--load", type=float, default=0.7)
    parser.add_argument("--seconds", type=float, default=10, help="of each run")
    parser.add_argument("--change-seconds", type=float, default=2)
    parser.add_argument("--form", choices=["json", "binary"], action="append")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.model.resolve().parent) as scratch:
        bench = Bench(args, Path(scratch))
        try:
            bench.run_all()
        finally:
            bench.server.terminate()
            bench.server.wait()


if __name__ == "__main__":
    main()
