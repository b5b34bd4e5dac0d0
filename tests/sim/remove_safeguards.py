#!/usr/bin/python3
"""Shows that the checks can fail: removes each safeguard in turn from a scratch copy of the source,
runs every check on the result, and prints a table of what each one caught."""

import argparse
import collections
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
        ("src/shard/ledger.cc", "if (attempt == fenced) return", "if (attempt <= fenced) return"),
        ("src/shard/primary.cc", "    EndSupersededSessions();\n", ""),
    ],
    "duplicate check": [
        ("src/shard/primary.cc", "  if (tip_.Holds(header)) return true;\n", ""),
        ("src/shard/changes.cc", " || ledger.Holds(step.header)", ""),
    ],
    "sync": [
        (
            "src/log/log_files.cc",
            "Append(pieces));\n  return newest_->Sync();",
            "Append(pieces));\n  return absl::OkStatus();",
        )
    ],
    "second disk": [("src/master/safety/recovery.cc", "(cluster.draft.opened() ? 2 : 1)", "1")],
    "commit bound": [("src/master/safety/recovery.cc", "state.has_ceiling() || copy == nullptr", "true")],
    "read gate": [("src/shard/primary.cc", "return gate_.Allows(s);", "return s.count < ~0U;")],
    "save before publish": [
        (
            "src/master/state/state_store.h",
            "saved() const { return SavedState(saved_); }",
            "saved() const { return SavedState(draft_); }",
        ),
        (
            "src/master/master.cc",
            "    waiting_queries_.push_back(std::move(answer));\n",
            "    answer(DescribeLive(cluster_));\n",
        ),
    ],
}


def build(source: pathlib.Path, target: str, jobs: int) -> None:
    subprocess.run(
        ["ninja", "-C", source / "build", f"-j{jobs}", target], check=True, stdout=sys.stderr
    )


def simulator(
    source: pathlib.Path, options: argparse.Namespace, *words: str
) -> collections.Counter[str]:
    build(source, "simulate", options.jobs)
    seeds = [f"--seeds={options.seeds}", f"--most-failures={options.seeds}"]
    run = subprocess.run(
        [source / "build/simulate", *seeds, *words, f"--jobs={options.jobs}"],
        capture_output=True,
        text=True,
        check=False,
    )
    if "seeds failed" not in run.stdout:
        sys.exit(f"the simulator did not finish:\n{run.stderr}")
    return collections.Counter(re.findall(r"^seed \d+ fails ([^:]+):", run.stdout, re.MULTILINE))


# Each builds what it needs in the copy, and counts its failures by the name of what was violated.
CHECKS: dict[str, Callable[[pathlib.Path, argparse.Namespace], collections.Counter[str]]] = {
    "simulator": simulator,
    "rollback weather": lambda source, options: simulator(source, options, "--weather=rollback"),
}


def copy_source(source: pathlib.Path) -> None:
    listed = subprocess.check_output(["git", "ls-files", "-co", "--exclude-standard"], cwd=ROOT)
    for name in listed.decode().splitlines():
        (source / name).parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(ROOT / name, source / name)
    subprocess.run(
        ["cmake", "-S", source, "-B", source / "build", "-GNinja"], check=True, stdout=sys.stderr
    )


def try_without(name: str, source: pathlib.Path, options: argparse.Namespace) -> bool:
    """Prints one row of the table, and says whether any check failed."""
    edits = SAFEGUARDS.get(name, [])
    for file, text, replacement in edits:
        code = (source / file).read_text()
        if code.count(text) != 1:
            sys.exit(f"{file} has changed: say anew how to remove the {name}")
        (source / file).write_text(code.replace(text, replacement))
    results = [CHECKS[check](source, options) for check in options.checks]
    for file, _, _ in edits:
        shutil.copy(ROOT / file, source / file)
    cells = [", ".join(f"{what} ({n})" for what, n in r.most_common()) or "passes" for r in results]
    print("|", " | ".join([name, *cells]), "|", flush=True)
    return any(results)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--remove", nargs="+", choices=SAFEGUARDS, default=list(SAFEGUARDS))
    parser.add_argument("--checks", nargs="+", choices=CHECKS, default=list(CHECKS))
    parser.add_argument("--seeds", type=int, default=1000)
    parser.add_argument("--jobs", type=int, default=10)
    options = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        source = pathlib.Path(folder)
        copy_source(source)
        print("| Removed |", " | ".join(options.checks), "|")
        print("|" + " --- |" * (len(options.checks) + 1))
        fails_as_it_is = try_without("nothing", source, options)
        caught = [try_without(name, source, options) for name in options.remove]
    return 0 if all(caught) and not fails_as_it_is else 1


if __name__ == "__main__":
    sys.exit(main())
