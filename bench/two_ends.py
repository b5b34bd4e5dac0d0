#!/usr/bin/env python3
"""Times the start and the end of a cold night and a warm one, on agents, with storage far away.

The zstd input and the model are on one nginx, behind a relay that delays what its clients send.
Prints each night's phases, and the requests and bytes that storage saw in each. Words after `--` go
to `train`.
"""

import argparse
import asyncio
import bisect
import contextlib
import itertools
import json
import multiprocessing
import subprocess
import sys
import time
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import BUILD, Etcd, Lab, flags, free_ports, wait_until  # noqa: E402
from machines import temporary_lab  # noqa: E402
from storage_servers import start_nginx  # noqa: E402

METHODS = (b"GET /", b"HEAD /", b"PUT /", b"DELETE /", b"MOVE /")


async def relay(port: int, upstream: int, delay: float, log: Path) -> None:
    """Logs each request's time and first line, and the time and size of all else that passes."""
    loop = asyncio.get_running_loop()

    def send(sink: asyncio.StreamWriter, data: bytes) -> None:
        if not sink.is_closing():
            sink.write(data)

    async def carry(source: asyncio.StreamReader, sink: asyncio.StreamWriter, lag: float) -> None:
        with contextlib.suppress(OSError):
            while data := await source.read(1 << 20):
                line = data.partition(b" HTTP/")[0].decode() if data.startswith(METHODS) else ""
                print(time.time(), len(data), line, file=lines)
                loop.call_later(lag, send, sink, data)
                await sink.drain()
        loop.call_later(lag, sink.close)

    async def serve(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await asyncio.sleep(delay)  # The handshake.
        replies, requests = await asyncio.open_connection("127.0.0.1", upstream, limit=1 << 20)
        await asyncio.gather(carry(reader, requests, delay), carry(replies, writer, 0))

    with log.open("w", buffering=1) as lines:
        await (await asyncio.start_server(serve, "127.0.0.1", port, backlog=4096)).serve_forever()


def run_night(lab: Lab, args: argparse.Namespace, store: str, url: str, night: int) -> None:
    out = lab.folder / f"web/night{night}"
    size = flags(rows=args.rows, test_rows=args.rows // 10, files=args.files)
    lab.run("generate", "ads", *size, *flags(out=out, night=night, zstd=True))
    where = flags(data=f"{url}/{out.name}/train/", eval=f"{url}/{out.name}/test/", format="criteo")
    where += flags(store=store, init=f"{url}/model", out=f"{url}/model")
    launched = time.time()
    lab.run("train", *where, *args.options)
    seconds = time.time() - launched
    report = json.loads((lab.folder / "web/model/report.json").read_text())
    # The report is written before the swaps that publish it.
    phases = report["phases"] | {"swapping": seconds - report["wall_seconds"]}
    ends = list(itertools.accumulate(phases.values()))[:-1]
    requests, sizes = [0] * len(phases), [0] * len(phases)
    for entry in (lab.folder / "traffic").read_text().splitlines():
        when, size_text, line = entry.split(" ", 2)
        if (age := float(when) - launched) < 0:
            continue
        phase = bisect.bisect(ends, age)
        requests[phase] += bool(line)
        sizes[phase] += int(size_text)
        if line and args.trace:
            print(f"{age:7.3f} {line}")
    print(f"night {night}: {seconds:.2f} s, {report['cpu_seconds']:.1f} CPU-seconds")
    for (name, length), count, total in zip(phases.items(), requests, sizes, strict=True):
        print(f"  {name:10} {length:6.2f} s {count:6} requests {total / 1e6:8.1f} MB", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=6)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--files", type=int, default=1000)
    parser.add_argument("--delay-ms", type=float, default=20, help="of a round trip to storage")
    parser.add_argument("--fill", type=int, help="rows that the first night's model is given")
    parser.add_argument("--trace", action="store_true", help="print every request")
    parser.add_argument("--folder", type=Path, help="for the temporary files")
    parser.add_argument("options", nargs="*")
    args = parser.parse_args()
    with temporary_lab(args.folder) as lab:
        upstream = int(start_nginx(lab, lab.folder / "web").rpartition(":")[2])
        (port,) = free_ports(1)
        settings = (port, upstream, args.delay_ms / 1000, lab.folder / "traffic")
        multiprocessing.Process(target=lambda: asyncio.run(relay(*settings)), daemon=True).start()
        store = Etcd(lab).url
        for number in range(args.agents):
            lab.agent(store, f"agent{number}", cores=1)
        listing = ["agents", "--json", "--store", store]
        wait_until(lambda: len(json.loads(lab.run(*listing).stdout)) == args.agents, "the agents")
        run_night(lab, args, store, f"http://127.0.0.1:{port}", 1)
        if args.fill:
            fill = [BUILD / "bench/model_io/fill_model", lab.folder / "web/model", str(args.fill)]
            subprocess.run(fill, check=True)
        run_night(lab, args, store, f"http://127.0.0.1:{port}", 2)


if __name__ == "__main__":
    main()
