#!/usr/bin/env python3
"""Lays out a synthetic night over several storage hosts.

Run `generate` on each storage host, then `job` anywhere, with the same hosts and sizes.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

from to_parquet import convert

TEXT_FILES = 4  # Written at a time on the way to Parquet, and few enough to stay in memory.


def files_of(host: int, args: argparse.Namespace) -> range:
    files, hosts = args.rows // args.file_rows, len(args.hosts)
    return range(host * files // hosts, (host + 1) * files // hosts)


def write_files(args: argparse.Namespace, files: range, *where: str) -> None:
    options = {
        "--rows": args.rows,
        "--files": args.rows // args.file_rows,
        "--first-file": files[0],
        "--last-file": files[-1],
        "--test-rows": args.test_rows if args.self == args.hosts[0] else 0,
        "--click-rate": args.click_rate or (0.03 if args.ads else 0.17),
        "--seed": args.seed,
    } | ({"--night": args.night} if args.ads else {"--tail": args.tail})
    words = [str(word) for option in options.items() for word in option]
    subprocess.run(
        ["nightjar", "generate", "ads" if args.ads else "clicks", *where, *words], check=True
    )


def generate(args: argparse.Namespace) -> None:
    files = files_of(args.hosts.index(args.self), args)
    if not args.parquet:
        write_files(args, files, "--zstd", "--out", args.folder)
        return
    for first in range(0, len(files), TEXT_FILES):
        with tempfile.TemporaryDirectory() as scratch:
            write_files(args, files[first : first + TEXT_FILES], "--out", scratch)
            for text in Path(scratch).glob("*/*.tsv"):
                convert(text, Path(args.folder) / text.parent.name)


def job(args: argparse.Namespace) -> None:
    # Workers read neighbouring files at the same time, so neighbours go on different hosts.
    turns = sorted(
        (turn, host, number)
        for host in range(len(args.hosts))
        for turn, number in enumerate(files_of(host, args))
    )
    ending = "parquet" if args.parquet else "tsv.zst"
    data = [
        f"http://{args.hosts[host]}/train/part-{number:05}.{ending}" for _, host, number in turns
    ]
    print('format = "criteo"')
    print(f'eval = ["http://{args.hosts[0]}/test/"]')
    print("data =", json.dumps(data, indent=2))


def main() -> None:
    shared = argparse.ArgumentParser(add_help=False)
    shared.add_argument("--hosts", nargs="+", required=True, metavar="HOST:PORT")
    shared.add_argument("--rows", type=int, default=12_000_000_000)
    shared.add_argument("--file-rows", type=int, default=500_000)
    shared.add_argument("--parquet", action="store_true", help="generating it needs pyarrow")
    parser = argparse.ArgumentParser(description=__doc__)
    commands = parser.add_subparsers(required=True)
    writer = commands.add_parser("generate", parents=[shared], help="write this host's share")
    writer.add_argument("--self", required=True, metavar="HOST:PORT")
    writer.add_argument("--folder", required=True, help="the folder that this host serves")
    writer.add_argument("--test-rows", type=int, default=4_000_000)
    kind = writer.add_mutually_exclusive_group()
    kind.add_argument("--ads", action="store_true", help="`generate ads`, for a deep model")
    kind.add_argument("--tail", type=float, default=0.01)
    writer.add_argument("--click-rate", type=float, help="default: 0.17, or 0.03 with --ads")
    writer.add_argument("--seed", type=int, default=1)
    writer.add_argument("--night", type=int, default=1, help="with --ads: the seed's Nth night")
    writer.set_defaults(run=generate)
    commands.add_parser("job", parents=[shared], help="print the job file").set_defaults(run=job)
    args = parser.parse_args()
    if args.rows % args.file_rows != 0 or args.rows < args.file_rows * len(args.hosts):
        parser.error("--rows must be a multiple of --file-rows, with a file for every host")
    args.run(args)


if __name__ == "__main__":
    main()
