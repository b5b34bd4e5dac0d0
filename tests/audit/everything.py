#!/usr/bin/python3
"""Runs the whole audit from one seed, and prints a line for each part. Needs root, and `./dev test`
to have built everything. With two parts at a time it takes 8 cores, 10 GB and about 40 minutes."""

import argparse
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from rig import BUILD, HERE  # isort: skip
import overload
import scenarios

SEEDED = {
    "saturated": "drive.py --saturated",
    "week": "week.py",
    "week-web": "week.py --web",
    "week-count": "week.py --model count --rows 4000000",
    "large-night": "week.py --one-night --rounds 40",
    "drive": "drive.py --gradients --overlap 5 --hold 10",
    "drive-fast": "drive.py --pace 0.005",
    "hail": "hail.py --gradients --jobs 20",
    "sparse": "drive.py --saturated --sparse",
    "spread": "drive.py --gradients --spread --overlap 4 --bulk-keys 75000",
    "lags": "drive.py --gradients --spread --faults lags kill-server --rounds 20",
    "lost-delegates": "lost_delegates.py",
    "week-parquet": "week.py --model count --rows 4000000 --parquet",
    "thinned": "week.py --thinned --web",
    "endings": "endings.py",
    "deep": "deep.py bits warm redone crowd lanes admitted",
    "deep-replicas": "deep.py replicas",
    "sharing": "sharing.py --rounds 20",
    "guarded": "drive.py --guarded --faults machines delegates kill-master kill-everything",
    "served": "served.py",
    "served-web": "served.py --storage web",
    "chain": "chain.py",
    "chain-saved": "chain.py --save-every 1s --gradients",
    "deep-saved": "deep.py crowd lanes admitted --rounds 4 --save-every 1s --lost-rings 2",
    "deep-outputs": "deep.py outputs --rounds 4 --save-every 1s --lost-rings 1 --resizes 1",
    "deep-funnel": "deep.py funnel",
    "leads": "leads.py",
    "patience": "chain.py --patience",
    "chain-resized": "chain.py --resize-to 6 3 4 --sparse",
    "resizes": "resizes.py count warm lr mf deep",
    "turnover": "turnover.py 1 3 6 --sparse",
    "turnover-notice": "turnover.py 1 3 6 --sparse --notice",
}
SEEDS_APART = 100  # Hail takes a seed for each job.
SIMULATOR_SEEDS = 5000


def parts(seed: int, folder: Path) -> dict[str, list[object]]:
    def script(words: str) -> list[object]:
        name, *rest = words.split()
        return [HERE / name, *rest, "--folder", folder]

    found = {
        name: script(f"{words} --seed {seed + SEEDS_APART * index}")
        for index, (name, words) in enumerate(SEEDED.items())
    }
    simulate = [BUILD / "simulate", f"--seed={seed}", f"--seeds={SIMULATOR_SEEDS}", "--jobs=4"]
    found |= {"simulator": simulate}
    found |= {name: script(f"scenarios.py {name}") for name in scenarios.SCENARIOS}
    return found | {name: script(f"overload.py {name}") for name in overload.SCENARIOS}


def passes(name: str, command: list[object], folder: Path) -> bool:
    words, began = list(map(str, command)), time.monotonic()
    with (folder / f"{name}.log").open("w") as log:
        failed = subprocess.run(words, stdout=log, stderr=log).returncode
    outcome = f"FAILED: {' '.join(words)}" if failed else "passed"
    print(f"{name:28}{time.monotonic() - began:5.0f} s  {outcome}", flush=True)
    return not failed


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="gets each part's log, and a failure's records")
    parser.add_argument("--seed", type=int, default=time.time_ns() % 10**6, help="(a new one)")
    parser.add_argument("--jobs", type=int, default=2, help="parts at a time (2)")
    parser.add_argument("--only", nargs="+", choices=parts(0, Path()), metavar="PART")
    options = parser.parse_args()
    folder = options.folder.resolve()
    folder.mkdir(parents=True, exist_ok=True)
    commands = parts(options.seed, folder)
    print(f"Seed {options.seed}", flush=True)
    with ThreadPoolExecutor(options.jobs) as pool:
        names = options.only or commands
        results = list(pool.map(lambda name: passes(name, commands[name], folder), names))
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
