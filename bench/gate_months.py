#!/usr/bin/env python3
"""Measures how often the gate refuses an ordinary night, and how often it misses a bad one.

Each seed is a site with its own size, click rate, weekends, growth and churn. Its nights are
trained in turn, and on two of them every fault is tried on a copy. Half of the sites write Parquet,
half hold out the next day's rows, and a third are downsampled and weighted. It needs pyarrow.
"""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from harness import NIGHTJAR, flags  # noqa: E402
from nights import FAULTS, SLICE_FAULTS, BusySite, Log, downsampled, write  # noqa: E402

ALL_FAULTS = FAULTS | SLICE_FAULTS


def save(log: Log, path: Path, parquet: bool) -> Path:
    if not parquet:
        return write(log, path.with_suffix(".csv"))
    import pyarrow.parquet

    pyarrow.parquet.write_table(pyarrow.table(log), path.with_suffix(".parquet"))
    return path.with_suffix(".parquet")


def train(out: Path, data: Path, **more: object) -> dict[str, Any]:
    options = flags(data=data, out=out, json=True, **more)
    shape = flags(format=data.suffix[1:], label="click", workers=2, servers=2, keep=0)
    done = subprocess.run([NIGHTJAR, "train", *options, *shape], capture_output=True, text=True)
    if not done.stdout:
        return {"refusals": [{"check": "(not the gate)", "reason": done.stderr}]}
    return json.loads(done.stdout)


def run_month(options: argparse.Namespace, seed: int) -> list[dict[str, Any]]:
    site = BusySite(seed, options.rows)
    weighted, parquet, evaluated = seed % 3 == 0, seed % 2 == 0, seed % 4 < 2
    results = []
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for day in range(options.nights):
            tried = options.faults if day in options.fault_nights else []
            logs = [site.day(day), site.day(day + 1, share=0.2)]
            if weighted:
                logs = [*map(downsampled, logs)]
            for fault in [*(name for name in tried if weighted or "weights" not in name), None]:
                log, later = logs
                out = folder / "model"
                if fault:  # The held-out rows have it too, which is the harder case.
                    log, later = map(ALL_FAULTS[fault][1], logs)
                    shutil.rmtree(folder / "copy", ignore_errors=True)
                    out = shutil.copytree(out, folder / "copy")
                data = save(log, folder / str(day), parquet)
                report = train(
                    out,
                    data,
                    eval=save(later, folder / "held-out", parquet) if evaluated else None,
                    init=out if day > 0 and not options.cold else None,
                    weight="weight" if weighted else None,
                )
                data.unlink()
                results.append(
                    {"seed": seed, "day": day, "fault": fault, "refusals": report["refusals"]}
                    | {"rows": site.rows, "clicks": round(site.rows * site.rate)}
                )
    return results


def print_rates(results: list[dict[str, Any]]) -> None:
    """The table of docs/reference/limits.md."""
    for low, high in (0, 200), (200, 2000), (2000, 10**9), (0, 10**9):
        nights = [night for night in results if low <= night["clicks"] < high]
        sound = [bool(night["refusals"]) for night in nights if not night["fault"]]
        bad = [not night["refusals"] for night in nights if night["fault"]]
        print(
            f"{low} to {high} clicks a night: {sum(sound)} of {len(sound)} sound nights refused, "
            f"{sum(bad)} of {len(bad)} bad ones missed"
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("FIRST", "END"))
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--fault-nights", type=int, nargs="*", default=[1, 12])
    parser.add_argument(
        "--faults", nargs="+", choices=ALL_FAULTS, default=[*ALL_FAULTS], metavar="NAME"
    )
    parser.add_argument(
        "--rows", type=int, help="of a night, in place of the seed's 1,000 to 100,000"
    )
    parser.add_argument("--cold", action="store_true", help="train each night without --init")
    parser.add_argument("--jobs", type=int, default=4)
    parser.add_argument("--save", type=Path, help="write every result here, as JSON")
    options = parser.parse_args()
    with ProcessPoolExecutor(options.jobs) as pool:
        months = list(pool.map(partial(run_month, options), range(*options.seeds)))
    results = [night for month in months for night in month]
    if options.save:
        options.save.write_text(json.dumps(results))

    for fault in [None, *options.faults]:
        nights = [night for night in results if night["fault"] == fault]
        refused = [night for night in nights if night["refusals"]]
        checks = Counter(each["check"] for night in refused for each in night["refusals"])
        print(f"{fault or 'ordinary'}: {len(refused)} of {len(nights)} refused {dict(checks)}")
        if fault is None:
            for night in refused:
                print("  ", night)
        elif missed := [night["clicks"] for night in nights if not night["refusals"]]:
            print("   missed at sites with these clicks a night:", *sorted(missed))
    print_rates(results)


if __name__ == "__main__":
    main()
