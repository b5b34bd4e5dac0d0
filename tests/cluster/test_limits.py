"""A machine that lacks disk space or open files, or whose clock is set back."""

import json
import re
import shutil
import signal
from pathlib import Path

import pytest
from harness import NIGHTJAR, SANITIZED, Job, flags, wait_until

# Runs the rest of the command line with few open files.
FEW_FILES = ["prlimit", "--nofile=128"]


def test_too_few_open_files_are_named_before_training(lab, counted):
    options = flags(**counted.options(workers=112, servers=4), out="model")
    train = lab.start(*FEW_FILES, NIGHTJAR, "train", *options)
    assert train.wait() == 1
    assert "allows 128. Raise `ulimit -Hn`" in train.output and "Starting" not in train.output


def test_as_many_workers_as_the_open_files_allow(lab, counted):
    options = counted.options(workers=16, servers=4, out="model", state="state")
    refused = lab.start("prlimit", "--nofile=48", NIGHTJAR, "train", *flags(**options))
    assert refused.wait() == 1
    needed = re.search(r"need (\d+) open files", refused.output)[1]
    assert int(needed) == 2 * (16 + 4) + 32  # As docs/reference/network-and-store.md says.
    train = lab.start("prlimit", f"--nofile={needed}", NIGHTJAR, "train", *flags(**options))
    counted.check(Job(lab, train, options))


def test_an_agent_with_too_few_open_files_is_named(lab, etcd, counted):
    lab.start(*FEW_FILES, NIGHTJAR, "agent", *flags(store=etcd.url, state="cramped"))
    for name in "ab":
        lab.agent(etcd.url, name)
    job = lab.train(**counted.options(workers=112), store=etcd.url, agents=3)
    assert job.process.wait() == 1
    name = (lab.folder / "cramped/name").read_text().strip()
    assert f"agent {name} allows 128" in job.process.output


class SmallDisk:
    """A tmpfs in a mount namespace of its own, which ends with the lab."""

    def __init__(self, lab):
        self._lab = lab
        self.folder = lab.folder / "disk"
        self.folder.mkdir()
        script = "mount -t tmpfs -o size=128m none disk && echo mounted && exec sleep infinity"
        holder = lab.start("unshare", "--map-root-user", "--mount", "sh", "-c", script)
        wait_until(lambda: "mounted" in holder.output or not holder.running(), "the mount")
        if not holder.running():
            pytest.skip(f"needs user namespaces: {holder.output}")
        self._enter = ["nsenter", "--user", "--mount", "--preserve-credentials", "-t", holder.pid]
        self._inside = Path(f"/proc/{holder.pid}/root{self.folder}")

    def train(self, **options):
        options |= {"out": self._lab.folder / "model", "state": self.folder}
        process = self._lab.start(*self._enter, NIGHTJAR, "train", *flags(**options))
        return Job(self._lab, process, options)

    def fill(self, but_megabytes):
        with (self._inside / "filler").open("wb") as filler:
            filler.write(bytes(shutil.disk_usage(self._inside).free - (but_megabytes << 20)))

    def make_room(self):
        (self._inside / "filler").unlink()


def test_a_full_disk_is_named_and_the_job_resumes_once_there_is_room(lab, counted):
    disk = SmallDisk(lab)
    options = counted.slow_options(workers=1, step_rows=50)  # Its logs take about 30 MB.
    disk.fill(but_megabytes=0)
    refused = disk.train(**options).process
    assert refused.wait() == 1
    assert f"disk under {disk.folder} is full" in refused.output
    assert "Starting" not in refused.output

    disk.fill(but_megabytes=8)
    stopped = disk.train(**options).process
    wait_until(lambda: f"disk under {disk.folder} is full" in stopped.output, "the cause")
    stopped.signal(signal.SIGINT)
    assert stopped.wait() == 130 and "Starting" in stopped.output

    disk.make_room()
    job = disk.train(**options)
    counted.check(job)
    assert "Resuming" in job.process.output


@pytest.mark.skipif(SANITIZED, reason="a sanitizer must be the first library that is loaded")
def test_wall_seconds_survive_a_clock_that_is_set_back(lab, brake, counted):
    (library,) = Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1")
    offset = lab.folder / "offset"
    offset.write_text("+1d")
    lab.env |= {
        "LD_PRELOAD": f"{library} {lab.env['LD_PRELOAD']}",
        "FAKETIME_TIMESTAMP_FILE": str(offset),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
    }
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    offset.write_text("+0d")
    counted.check(job)
    assert 0 < json.loads((job.out / "report.json").read_text())["wall_seconds"] < 3600
