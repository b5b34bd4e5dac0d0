#!/usr/bin/env python3
"""Measures how often the gate refuses an ordinary night, and how often it misses a bad one.

Each seed is a site with its own size, click rate, weekends, growth and churn. Its nights are
trained in turn, with the next day's rows held out. On two of them, every fault is tried on a copy.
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
from nights import FAULTS, Site, write  # noqa: E402


def train(out: Path, data: Path, held_out: Path, warm: bool) -> dict[str, Any]:
    options = flags(data=data, eval=held_out, out=out, init=out if warm else None, json=True)
    shape = flags(format="csv", label="click", workers=2, servers=2)
    done = subprocess.run([NIGHTJAR, "train", *options, *shape], capture_output=True, text=True)
    if not done.stdout:
        return {"refusals": [{"check": "(not the gate)", "reason": done.stderr}]}
    return json.loads(done.stdout)


def run_month(options: argparse.Namespace, seed: int) -> list[dict[str, Any]]:
    site = Site(seed)
    results = []
    with tempfile.TemporaryDirectory() as name:
        folder = Path(name)
        for day in range(options.nights):
            tried = options.faults if day in options.fault_nights else []
            for fault in [*tried, None]:
                log, later = site.day(day), site.day(day + 1, share=0.2)
                out = folder / "model"
                if fault:  # The held-out rows have it too, which is the harder case.
                    log, later = map(FAULTS[fault][1], (log, later))
                    shutil.rmtree(folder / "copy", ignore_errors=True)
                    out = shutil.copytree(out, folder / "copy")
                data = write(log, folder / f"{day}.csv")
                held_out = write(later, folder / "held-out.csv")
                report = train(out, data, held_out, warm=day > 0 and not options.cold)
                data.unlink()
                results.append(
                    {"seed": seed, "day": day, "fault": fault, "refusals": report["refusals"]}
                    | {"rows": site.rows, "clicks": round(site.rows * site.rate)}
                    | {"comparison": report.get("gate", {}).get("comparison")}
                    | {"totals": report.get("gate", {}).get("nights", [None])[-1]}
                    | {"eval": report.get("eval")}
                )
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seeds", type=int, nargs=2, default=[0, 20], metavar=("FIRST", "END"))
    parser.add_argument("--nights", type=int, default=30)
    parser.add_argument("--fault-nights", type=int, nargs="*", default=[1, 12])
    parser.add_argument("--faults", nargs="+", choices=FAULTS, default=[*FAULTS], metavar="NAME")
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


if __name__ == "__main__":
    main()
