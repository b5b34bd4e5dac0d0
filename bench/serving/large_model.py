"""Times the opening of a large local model, and weighs its scorers' memory through a new version.

    build/bench/model_io/fill_model MODEL 240000000    Gives a deep model 10 GB of weights.
    bench/serving/large_model.py MODEL

The new version is a whole copy of the weights, so it needs as much disk again for a while.
"""

import argparse
import importlib
import json
import os
import shutil
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path


def memory() -> tuple[float, float]:
    """This process's resident GB, and those of them that it shares with no other."""
    fields = dict(line.split(":", 1) for line in Path("/proc/self/status").read_text().splitlines())
    resident, own = (int(fields[name].split()[0]) * 1024e-9 for name in ("VmRSS", "RssAnon"))
    return resident, own


def say(what: str, start: float, used: tuple[float, float]) -> None:
    seconds = time.monotonic() - start
    print(f"{what:22} {seconds:6.2f} s {used[0]:6.2f} GB resident {used[1]:6.2f} GB its own")


def drop_from_cache(path: Path) -> None:
    with path.open("rb") as file:
        os.fsync(file.fileno())
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def measure(source: Path, folder: Path) -> None:
    load = importlib.import_module("nightjar").load
    report = json.loads((source / "report.json").read_text())
    del report["checksum"]
    (folder / "report.json").write_text(json.dumps(report))
    (folder / "parts").mkdir()
    files = [folder / (part["name"] + ".weights") for part in report["model"]["parts"]]
    for file in files:
        file.hardlink_to(source / "parts" / file.name)
        drop_from_cache(file)
    print(f"{sum(file.stat().st_size for file in files) / 1e9:.2f} GB of weights")
    for where in ("disk", "page cache"):
        start, model = time.monotonic(), load(folder)
        say(f"From the {where}", start, memory())
        if where == "disk":
            del model

    for file, part in zip(files, report["model"]["parts"], strict=True):
        part["name"] += "-copy"
        shutil.copyfile(file, folder / (part["name"] + ".weights"))
    report["model"]["job"]["id"] += "-copy"
    (folder / "report.json").write_text(json.dumps(report))
    with ThreadPoolExecutor() as pool:
        start, seen, change = time.monotonic(), [memory()], pool.submit(model.refresh)
        while not change.done():
            time.sleep(0.005)
            seen.append(memory())
        assert change.result()
    say("New version, at most", start, (max(s[0] for s in seen), max(s[1] for s in seen)))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("model", type=Path, help="Its current version must not be a delta")
    parser.add_argument("--build", type=Path, default=Path(__file__).parents[2] / "build")
    args = parser.parse_args()
    sys.path.insert(0, str(args.build / "python"))
    with tempfile.TemporaryDirectory(dir=args.model.parent) as folder:
        measure(args.model, Path(folder))


if __name__ == "__main__":
    main()
