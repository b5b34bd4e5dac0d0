#!/usr/bin/env python3
"""Shows what binds the deep night, with a small copy of its cluster on one machine of 32 cores.

A real job runs on real agents, servers and workers, but the workers sleep in place of the network's
arithmetic, so it learns nothing. All traffic passes each machine's relay, and neighbours stop some
machines in spells. journal/pace-rig.md has the figures, and what the rig cannot show.

Run it as root, after `ninja -C build nightjar pace_nightjar pace_relays`. It takes about 60 GB of
memory. Options that this script does not know go to `nightjar train`.
"""

import argparse
import os
import random
import signal
import statistics
import sys
import time
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
sys.path[:0] = [str(ROOT / folder) for folder in ("bench", "tests/cluster", "tests/audit")]
from figures import Period, Reading  # noqa: E402
from harness import Job, Lab, flags  # noqa: E402
from machines import temporary_lab  # noqa: E402
from network import isolate  # noqa: E402
from relayed_cluster import RelayedCluster, control_groups  # noqa: E402

FILE_ROWS = 500_000
ROWS_OF_MACHINE = 120_000_000  # As in the whole night, so that the job gets its steps and spans.
FILLING_PASSES = 3  # Over the distinct files, in which every id is given a row at once.
USUAL_SPEEDS = "0.45,0.72,0.72,0.72"


def write_input(lab: Lab, folder: Path, args: argparse.Namespace) -> None:
    """Many links to the first few files of the whole night."""
    night = {"rows": 12_000_000_000, "files": 12_000_000_000 // FILE_ROWS, "seed": 907}
    lab.run("generate", "ads", *flags(out="ads", last_file=args.files - 1, zstd=True, **night))
    files = sorted((lab.folder / "ads/train").iterdir())
    folder.mkdir(parents=True)
    for index in range(args.machines * ROWS_OF_MACHINE // FILE_ROWS):
        (folder / f"{index:06}.zst").hardlink_to(files[index % len(files)])
    for file in files:
        os.utime(file, (0, 0))  # Or the job would take them for files that are still being written.


def start_job(cluster: RelayedCluster, args: argparse.Namespace, extra: list[str]) -> Job:
    """Returns once the tables are filled."""
    lab = cluster.lab
    filling_rows = FILLING_PASSES * args.files * FILE_ROWS
    lab.env |= {
        "PACE_DISK_MB_S": str(args.disk_mb_s),
        "PACE_ROW_NS": str(args.row_ns),
        "PACE_NEW_IDS": str(args.new_ids),
        "PACE_FILL_ROWS": str(filling_rows / args.machines),
        "PACE_SPANS_FILE": str(lab.folder / "spans"),
    }
    (lab.folder / "spans").touch()
    write_input(lab, lab.folder / "storage/files/night", args)
    url = cluster.boot(lab.folder / "storage")
    job = lab.train(
        *extra,
        store=cluster.store,
        agents=args.machines + 1,
        data=f"{url}/night/",
        format="criteo",
        model="deep",
        workers=args.machines,
        servers=args.machines * args.servers_each,
        accept="all",  # The input repeats itself.
    )
    job.wait_for_rows(filling_rows)
    return job


def measure(cluster: RelayedCluster, job: Job, seconds: float) -> Period:
    def read() -> Reading:
        return Reading(cluster, job.wait_for(bool), cluster.lab.folder / "spans")

    time.sleep(seconds / 4)  # For queues and pacers to settle.
    before = read()
    time.sleep(seconds)
    return Period(cluster, before, read())


def play(cluster: RelayedCluster, args: argparse.Namespace, extra: list[str]) -> None:
    job = start_job(cluster, args, extra)
    draws = random.Random(args.seed)
    results = []
    for speeds in args.periods:
        slowed = sorted(speed for speed in speeds if speed < 1)
        machines = draws.sample(range(args.machines), len(slowed))
        cluster.set_speeds(dict(zip(machines, slowed, strict=True)))
        period = measure(cluster, job, args.seconds)
        results.append(period.speed / 1e6)
        names = [f"{cluster.addresses[i]} at {s}" for i, s in zip(machines, slowed, strict=True)]
        print(
            f"{results[-1]:.2f}M rows/s with {names[0] if names else 'no slowed machine'}", end=""
        )
        print(f" and {len(names) - 1} more" * (len(names) > 1))
        print(*(f"  {line}" for line in period.lines(machines)), sep="\n", flush=True)
    print(f"mean: {statistics.mean(results):.2f} million rows a second")


def speeds_of(text: str) -> list[float]:
    speeds = [float(word) for word in text.split(",")]
    if not all(0 < speed <= 1 for speed in speeds):
        raise argparse.ArgumentTypeError("a speed is above 0, and at most 1")
    return speeds


def parse_arguments() -> tuple[argparse.Namespace, list[str]]:
    parser = argparse.ArgumentParser(
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
        allow_abbrev=False,
    )

    def add(name: str, default: float, text: str) -> None:
        parser.add_argument(name, type=type(default), default=default, help=f"{text} ({default})")

    parser.add_argument(
        "--periods",
        nargs="+",
        type=speeds_of,
        default=[speeds_of(USUAL_SPEEDS)] * 2,
        metavar="SPEEDS",
        help="for each period, the shares of the time in which its slowed machines run; they are "
        f"drawn anew, and 1 slows none (twice {USUAL_SPEEDS})",
    )
    parser.add_argument("--folder", type=Path, default=Path("/dev/shm"), help="must be in memory")
    parser.add_argument("--hide-steal", action="store_true", help="so that no worker yields")
    add("--seconds", 20.0, "measured in each period")
    add("--seed", 1, "picks the slowed machines")
    add("--machines", 18, "each with one worker")
    add("--servers-each", 1, "on a machine")
    add("--files", 32, "distinct files of input, which size the tables")
    add("--new-ids", 0.21, "share of the ids that occur once in a span that have no row")
    add("--row-ns", 500.0, "what a row's arithmetic takes a worker, on eight cores")
    add("--relay-ns", 1.8, "what a byte takes a relay")
    add("--delay-ms", 1.1, "one way")
    add("--flow-mb-s", 70.0, "the most that one connection carries")
    add("--disk-mb-s", 170.0, "the most that one server writes")
    args, extra = parser.parse_known_args()
    if not 3 <= args.machines <= 250 or max(map(len, args.periods)) > args.machines:
        parser.error("--machines must be from 3 to 250, and no fewer than a period's speeds")
    return args, extra


def main() -> None:
    args, extra = parse_arguments()
    isolate()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))  # So that what it started is ended.
    with control_groups(args.machines) as groups, temporary_lab(args.folder) as lab:
        play(RelayedCluster(lab, groups, args), args, extra)


if __name__ == "__main__":
    main()
