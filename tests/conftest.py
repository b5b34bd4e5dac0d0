"""Shares the machine among the tests on real processes, also between several runs of pytest.

The longest tests start first. A test starts once the cores that it uses are free, so many that
mostly wait can run at once, and none is starved. tests/costs.tsv has what the long ones use.
NIGHTJAR_RECORD_COSTS=FILE appends new lines for that table to FILE.

With NIGHTJAR_SANITIZE_CHOSEN, a sanitizer leaves out the tests that tests/sanitized.tsv lists
without its name. A test that is not listed runs under every sanitizer.
"""

import contextlib
import itertools
import os
import re
import statistics
import threading
import time
import traceback
from pathlib import Path
from typing import NamedTuple

import pytest
from turns import turn, turn_on_cores

HERE = Path(__file__).resolve().parent
# The table is for the optimized build, and a sanitized test keeps more threads busy.
SANITIZER_FACTOR = 1.5 if os.environ.get("NIGHTJAR_SANITIZE") else 1
LISTED_FROM_SECONDS = 10
MOST_CORES = 4  # A test that keeps more threads waiting does so on purpose, or spreads to fit.
# A test that writes this fast holds up every other test's syncs, whatever the number of cores.
DISK_HOG_MIB_PER_SECOND, DISK_HOGS_AT_ONCE = 50, 3
# Each pins processes to the last cores, where two would starve each other.
PINNED = re.compile(r"starved-master|report-storm|redone-span-stalls")


class Cost(NamedTuple):
    seconds: float = 0
    cores: float = 1
    written_mib: float = 0


def read_costs():
    rows = [line.split("\t") for line in (HERE / "costs.tsv").read_text().splitlines()[1:]]
    return {name: Cost(*map(float, figures)) for name, *figures in rows}


COSTS = read_costs()


def name_of(item):
    return f"{item.path.stem}::{item.name}"


def cost_of(item):
    return COSTS.get(name_of(item), Cost())


def look_at_family():
    """For this process and its descendants: the other threads that want a core, and MiB written."""
    running, written, family = -1, 0, [os.getpid()]
    for pid in family:
        with contextlib.suppress(OSError):
            written += int(Path(f"/proc/{pid}/io").read_text().split("write_bytes:")[1].split()[0])
            for thread in Path(f"/proc/{pid}/task").iterdir():
                running += (thread / "stat").read_text().rpartition(")")[2].split()[0] == "R"
                family += map(int, (thread / "children").read_text().split())
    return running, written / 2**20


@contextlib.contextmanager
def recording(name, table):
    """Counts the threads that want a core, since CPU time would be too low on a busy machine."""
    began, looks, ended = time.monotonic(), [look_at_family()], threading.Event()

    def keep_looking():
        while not ended.wait(0.5):
            looks.append(look_at_family())

    threading.Thread(target=keep_looking, daemon=True).start()
    yield
    ended.set()
    seconds, (running, written) = time.monotonic() - began, zip(*looks, strict=True)
    if seconds >= LISTED_FROM_SECONDS:
        cores, mib = min(statistics.mean(running), MOST_CORES), max(written) - written[0]
        with open(table, "a") as file:
            file.write(f"{name}\t{seconds:.0f}\t{cores:.1f}\t{mib:.0f}\n")


def pytest_configure(config):
    # Linux shares the cores out by session first, and each agent and etcd of a test has its own. In
    # one session, all tests' commands, proxies and browsers together would get one agent's share.
    if hasattr(config, "workerinput"):
        os.setsid()


def left_to_full_run():
    """The names of the tests that add too little coverage for this run's sanitizer."""
    sanitizer = os.environ.get("NIGHTJAR_SANITIZE", "").partition(",")[0]
    if not sanitizer or not os.environ.get("NIGHTJAR_SANITIZE_CHOSEN"):
        return set()
    rows = [line.split("\t") for line in (HERE / "sanitized.tsv").read_text().splitlines()[1:]]
    return {name for name, sanitizers in rows if sanitizer not in sanitizers.split(",")}


def pytest_collection_modifyitems(items):
    left_out = left_to_full_run()
    items[:] = [item for item in items if name_of(item) not in left_out]
    items.sort(key=lambda item: -cost_of(item).seconds)


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_protocol(item):
    cost = cost_of(item)
    with contextlib.ExitStack() as held:
        if PINNED.search(item.name):
            held.enter_context(turn("last-cores", 1, 1))
        if cost.written_mib > DISK_HOG_MIB_PER_SECOND * cost.seconds:
            held.enter_context(turn("disk", 1, DISK_HOGS_AT_ONCE))
        held.enter_context(turn_on_cores(cost.cores * SANITIZER_FACTOR))
        if table := os.environ.get("NIGHTJAR_RECORD_COSTS"):
            held.enter_context(recording(name_of(item), table))
        yield


def last_words(text):
    """The end of the text, as one line."""
    lines = [line.strip() for line, _ in itertools.groupby(text.splitlines()) if line.strip(" ^~")]
    return " | ".join(lines[-5:])[-500:]


def find_clues(item, failure, stderr):
    """The failing line, the lines that led to it, and what the test's last jobs printed."""
    frames = traceback.extract_tb(failure.tb)
    if ours := [frame for frame in frames if HERE in Path(frame.filename).parents]:
        places = " > ".join(f"{Path(frame.filename).name}:{frame.lineno}" for frame in ours)
        yield f"at {places}: {ours[-1].line}"
    if lab := item.funcargs.get("lab"):
        for number, process in list(enumerate(lab.trainings, 1))[-2:]:
            with contextlib.suppress(OSError):  # The test may have removed its folder.
                yield f"train {number}: {last_words(process.output)}"
    if stderr:
        yield f"stderr: {last_words(stderr)}"


@pytest.hookimpl(hookwrapper=True)
def pytest_runtest_makereport(item, call):
    report = (yield).get_result()
    if report.failed and call.excinfo:
        report.clues = list(find_clues(item, call.excinfo, report.capstderr))


def pytest_terminal_summary(terminalreporter):
    """.ci/run repeats these lines at its end, which may be all that is kept of a run."""
    for report in terminalreporter.getreports("failed") + terminalreporter.getreports("error"):
        for clue in getattr(report, "clues", []):
            terminalreporter.line(f"CLUE {report.head_line} {clue}")


def pytest_runtest_logreport(report):
    """Names a failure at once, since the summary may be twenty minutes away."""
    if report.failed:
        print(f"\nFailed: {report.nodeid}\n{report.longreprtext[-1500:]}", flush=True)
