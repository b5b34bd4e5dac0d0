#!/usr/bin/python3
"""Times one thread's reading of the same rows in every format, compression and source.

Usage: bench/input_forms.py SCRATCH_FOLDER [ROWS]. Needs build/bench/input_bench, zstd and nginx;
S3 is timed if SeaweedFS is installed.
"""

import gzip
import re
import shutil
import subprocess
import sys
import zlib
from collections.abc import Iterator
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import BUILD, Lab  # noqa: E402
from storage_servers import put_s3, start_nginx, start_s3  # noqa: E402

INTEGERS = [f"I{i}" for i in range(1, 14)]
HEADER = ",".join(["click", *INTEGERS, *(f"C{i}" for i in range(1, 27))]).encode() + b"\n"
CRITEO = ["--format", "criteo"]
CSV = ["--format", "csv", "--label", "click", "--numeric", ",".join(INTEGERS)]
LIBSVM = ["--format", "libsvm"]
RATINGS = ["--format", "ratings"]
TINY_FILE_ROWS = 20
REMOTE_FORMS = ("criteo", "zstd", "tiny-files")


def as_libsvm(line: bytes, value: bytes) -> bytes:
    label, *fields = line.split(b"\t")
    return b" ".join([label, *(b"%d:%s" % (zlib.crc32(field) >> 8, value) for field in fields)])


def forms(clicks: bytes, ratings: bytes) -> Iterator[tuple[str, list[str], list[bytes]]]:
    """Each form's name, options and files."""
    lines = clicks.splitlines()
    yield "criteo", CRITEO, [clicks]
    by_label = sorted(lines, key=lambda line: line[:1])
    yield "sorted-by-label", CRITEO, [b"\n".join(by_label)]
    yield "gzip", CRITEO, [gzip.compress(clicks, 3)]
    yield "zstd", CRITEO, [subprocess.check_output(["zstd", "-c"], input=clicks)]
    starts = range(0, min(len(lines), 20_000 * TINY_FILE_ROWS), TINY_FILE_ROWS)
    yield "tiny-files", CRITEO, [b"\n".join(lines[at : at + TINY_FILE_ROWS]) for at in starts]
    yield "csv", CSV, [HEADER + clicks.replace(b"\t", b",")]
    quoted = (b'"%s"\r\n' % line.replace(b"\t", b'","') for line in lines)
    yield "csv-quoted", CSV, [HEADER + b"".join(quoted)]
    yield "csv-spaces", CSV, [HEADER + clicks.replace(b"\t", b",").replace(b"ab", b"a b")]
    for name, value in (("libsvm", b"1"), ("libsvm-reals", b"0.1625")):
        yield (
            name,
            LIBSVM,
            [b"\n".join(as_libsvm(line, value) for line in lines[: len(lines) // 4])],
        )
    yield "ratings", RATINGS, [ratings]
    yield "ratings-colons", RATINGS, [ratings.replace(b",", b"::")]


def report(lab: Lab, name: str, options: list[str], data: object) -> None:
    command = [str(BUILD / "bench/input_bench"), *options, "--data", str(data), "--workers", "1"]
    output = subprocess.check_output([*command, "--repeats", "5"], env=lab.env, text=True)
    (plan,) = re.findall(r"in ([\d.]+) s", output)
    runs = re.findall(r"([\d.]+) ns CPU and ([\d.]+) ns wall", output)
    cpu, wall = (sorted(map(float, times))[len(runs) // 2] for times in zip(*runs, strict=True))
    print(f"{name:20} plan {plan} s; median ns a row: {cpu:7.0f} CPU {wall:7.0f} wall", flush=True)


def generate(lab: Lab, kind: str, rows: int) -> bytes:
    lab.run("generate", kind, "--out", "generated-" + kind, "--rows", rows, "--files", 1)
    return next((lab.folder / f"generated-{kind}/train").iterdir()).read_bytes()


def run(lab: Lab, rows: int) -> None:
    http = start_nginx(lab, lab.folder / "forms")
    s3 = start_s3(lab) if shutil.which("weed") else None
    for name, options, files in forms(
        generate(lab, "clicks", rows), generate(lab, "ratings", rows)
    ):
        folder = lab.folder / "forms" / name
        folder.mkdir()
        for index, data in enumerate(files):
            (folder / str(index)).write_bytes(data)
        report(lab, name, options, folder)
        if name in REMOTE_FORMS:
            report(lab, name + " by http", options, f"{http}/{name}")
        if name in REMOTE_FORMS and s3:
            for index, data in enumerate(files[:2000]):
                put_s3(lab, f"{s3}/{name}/{index}", data)
            report(lab, name + " by s3", options, f"{s3}/{name}")


if __name__ == "__main__":
    scratch = Lab(Path(sys.argv[1]).resolve())
    scratch.folder.mkdir()
    try:
        run(scratch, int(sys.argv[2]) if len(sys.argv) > 2 else 1_000_000)
    finally:
        scratch.close()
