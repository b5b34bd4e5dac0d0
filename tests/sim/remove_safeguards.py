#!/usr/bin/python3
"""Shows that the checks can fail: removes each safeguard in turn from a scratch copy of the source,
runs every check on the result, and prints a table of what each one caught."""

import argparse
import collections
import os
import pathlib
import re
import shutil
import subprocess
import sys
import tempfile
from collections.abc import Callable

ROOT = pathlib.Path(__file__).resolve().parents[2]

# For each safeguard: the file, the text that implements it, and what replaces that text.
SAFEGUARDS = {
    "fence": [
        (
            "src/core/replica/ledger.cc",
            "if (attempt == fenced) return",
            "if (attempt <= fenced) return",
        ),
        ("src/core/replica/primary.cc", "    EndSupersededSessions();\n", ""),
    ],
    "duplicate check": [
        ("src/core/replica/primary.cc", "if (!tip_.Holds(header)) Admit", "Admit"),
        ("src/core/replica/changes.cc", " || ledger_->Holds(step_.header)", ""),
    ],
    "sync": [
        (
            "src/core/storage/log_files.cc",
            "Append(pieces));\n  return newest_->Sync();",
            "Append(pieces));\n  return absl::OkStatus();",
        )
    ],
    "checkpoint's sync": [
        (
            "src/core/storage/checkpoint_files.cc",
            "NJ_RETURN_IF_ERROR(draft_->Sync());",
            "",
        )
    ],
    "stamps of changed rows": [
        (
            "src/core/table/tracked_rows.cc",
            "stamp_ = StampOf(generation);",
            "stamp_ = Stamp::kLongAgo;",
        )
    ],
    "open span's rows": [
        ("src/core/session/resume.cc", "point.span_rows = span->rows;", "point.span_rows = 0;")
    ],
    "hold of a new task": [
        ("src/core/replica/ledger.cc", "clock = std::max(clock, lowest_clock(matrix));", "")
    ],
    "highest hold": [
        (
            "src/core/master/safety/fences.cc",
            "furthest.held_at.resize(mark.clocks_size());",
            "furthest.held_at.assign(mark.clocks_size(), 0);",
        )
    ],
    "splits begun on any shard": [
        (
            "src/core/master/safety/fences.cc",
            "std::max(furthest.splits, mark.splits());",
            "mark.splits();",
        )
    ],
    "second disk": [
        ("src/core/master/safety/recovery.cc", "(cluster.draft.opened() ? 2 : 1)", "1")
    ],
    "commit bound": [
        (
            "src/core/master/safety/recovery.cc",
            "replica == nullptr || !replica->has_commit_limit()",
            "true",
        )
    ],
    "bound on stand-ins": [
        ("src/core/session/stand_ins.cc", "<= had.clock + spare;", "<= had.clock + spare + 1;")
    ],
    "cut's check": [
        (
            "src/core/master/safety/cuts.cc",
            "cut_->answers)) return Drop(*flaw);",
            "cut_->answers)) spdlog::info(*flaw);",
        )
    ],
    "check of forgotten steps": [
        (
            "src/core/master/safety/cuts.cc",
            " || mark.oldest_step() > fewest_steps[mark.task()]",
            "",
        )
    ],
    "check of a part's tasks": [
        (
            "src/core/master/safety/cuts.cc",
            'return absl::StrCat("part ", answer.shard(), " lacks ", *lack);',
            "",
        )
    ],
    "sparing of named save points": [
        ("src/core/master/safety/save_point_keeper.cc", "sweep.kept.insert(kept.number());", "")
    ],
    "part's checksums": [("src/core/replica/save_part.cc", "!IsIntactRecord(*record)", "false")],
    "fence of a continuation's tasks": [
        (
            "src/core/master/state/save_points.cc",
            "before.needs_fence() || !task.done()",
            "before.needs_fence()",
        )
    ],
    "read gate": [
        ("src/core/replica/read_service.cc", "return gate_.Allows(s);", "return s.count < ~0U;")
    ],
    "same records again": [
        ("src/core/session/feed_state.cc", "redo_ = session.InputToRedo(step_, position_);", "")
    ],
    "save before publish": [
        (
            "src/core/master/state/state_store.h",
            "saved() const { return SavedState(saved_); }",
            "saved() const { return SavedState(draft_); }",
        ),
        (
            "src/core/master/master.cc",
            "    waiting_queries_.push_back(std::move(answer));\n",
            "    answer(DescribeLive(cluster_));\n",
        ),
    ],
}


def build(source: pathlib.Path, target: str, jobs: int) -> None:
    # Relative paths let the copy use what ccache holds from the checkout's own build.
    env = os.environ | {"CCACHE_BASEDIR": str(source)}
    command = ["ninja", "--quiet", "-C", source / "build", f"-j{jobs}", target]
    subprocess.run(command, env=env, check=True, stdout=sys.stderr)


def simulator(
    source: pathlib.Path, options: argparse.Namespace, *words: str, seed_cost: int = 1
) -> collections.Counter[str]:
    build(source, "simulate", options.jobs)
    count = max(options.seeds // seed_cost, 1)
    seeds = [f"--seeds={count}", f"--most-failures={1 if options.quick else count}"]
    run = subprocess.run(
        [source / "build/simulate", *seeds, *words, f"--jobs={options.jobs}"],
        capture_output=True,
        text=True,
        check=False,
    )
    if "seeds failed" not in run.stdout:
        sys.exit(f"the simulator did not finish:\n{run.stderr}")
    return collections.Counter(re.findall(r"^seed \d+ fails ([^:]+):", run.stdout, re.MULTILINE))


def staged_cases(source: pathlib.Path, options: argparse.Namespace) -> collections.Counter[str]:
    """For faults that few seeds meet. Only about one rollback in 4,000 needs the second disk."""
    build(source, "master_test", options.jobs)
    run = subprocess.run(
        [source / "build/src/core/master/master_test", "--gtest_filter=Recovery.*:Fences.*:Cut.*"],
        capture_output=True,
        text=True,
        check=False,
    )
    if "[  PASSED  ]" not in run.stdout:
        sys.exit(f"the master's tests did not finish:\n{run.stderr}")
    return collections.Counter(re.findall(r"^\[  FAILED  \] (\S+) \(", run.stdout, re.MULTILINE))


# Each builds what it needs in the copy, and counts its failures by the name of what was violated.
CHECKS: dict[str, Callable[[pathlib.Path, argparse.Namespace], collections.Counter[str]]] = {
    "elastic jobs": lambda source, options: simulator(source, options, "--elastic"),
    "staged cases": staged_cases,
    "simulator": simulator,
    "rollback weather": lambda source, options: simulator(source, options, "--weather=rollback"),
    "lost rings": lambda source, options: simulator(
        source, options, "--weather=lost-rings", seed_cost=5
    ),
}
# With --quick, these safeguards get just the one check that is known to catch their removal.
ONLY_CHECK = {
    "check of forgotten steps": "staged cases",
    "check of a part's tasks": "staged cases",
    "part's checksums": "lost rings",
    "fence of a continuation's tasks": "lost rings",
}


def copy_source(source: pathlib.Path) -> None:
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT)
    for name in listed.decode().splitlines():
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, source / name)
    command = ["cmake", "-S", source, "-B", source / "build", "-GNinja", "--log-level=WARNING"]
    tools = ["-DCMAKE_CXX_COMPILER_LAUNCHER=ccache", "-DCMAKE_EXE_LINKER_FLAGS=-fuse-ld=mold"]
    subprocess.run([*command, *tools], check=True, stdout=sys.stderr)


def stale_edits() -> list[str]:
    return [
        f"To remove the {name}, {file} must hold this exactly once: {text!r}"
        for name, edits in SAFEGUARDS.items()
        for file, text, _ in edits
        if not (ROOT / file).exists() or (ROOT / file).read_text().count(text) != 1
    ]


def try_without(name: str, source: pathlib.Path, options: argparse.Namespace) -> bool:
    """Prints one row of the table, and says whether any check failed."""
    edits = SAFEGUARDS.get(name, [])
    originals = {file: (source / file).read_text() for file, _, _ in edits}
    for file, text, replacement in edits:
        (source / file).write_text((source / file).read_text().replace(text, replacement))
    results = {}
    for check in options.checks:
        if options.quick and check != ONLY_CHECK.get(name, check):
            continue
        results[check] = CHECKS[check](source, options)
        if options.quick and results[check]:
            break
    for file, code in originals.items():
        (source / file).write_text(code)
    cells = dict.fromkeys(options.checks, "not run")
    for check, failures in results.items():
        cells[check] = ", ".join(f"{what} ({n})" for what, n in failures.most_common()) or "passes"
    print("|", " | ".join([name, *cells.values()]), "|", flush=True)
    return any(results.values())


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--remove", nargs="+", choices=SAFEGUARDS, default=list(SAFEGUARDS))
    parser.add_argument("--checks", nargs="+", choices=CHECKS, default=list(CHECKS))
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=10)
    parser.add_argument("--quick", action="store_true", help="stop each row at its first failure")
    parser.add_argument("--dry-run", action="store_true", help="only check that the edits apply")
    options = parser.parse_args()
    if stale := stale_edits():
        sys.exit("\n".join([*stale, f"The source has changed. Update the edits in {sys.argv[0]}."]))
    if options.dry_run:
        return 0
    with tempfile.TemporaryDirectory() as folder:
        source = pathlib.Path(folder)
        copy_source(source)
        print("| Removed |", " | ".join(options.checks), "|")
        print("|" + " --- |" * (len(options.checks) + 1))
        if try_without("nothing", source, options):
            sys.exit("The checks fail with every safeguard in place.")
        missed = [name for name in options.remove if not try_without(name, source, options)]
    if missed:
        sys.exit(f"No check failed without: {', '.join(missed)}.")
    return 0


if __name__ == "__main__":
    sys.exit(main())
