"""Files as they come, through a whole job."""

import gzip
import os
import re
import signal
import subprocess
from collections import Counter

import pytest
from harness import ROOT

COUNT = {"format": "csv", "label": "click", "model": "count", "workers": 3, "servers": 2}
SLOW = {"staleness": 0, "step_rows": 5, "report_interval_ms": 100}


def write_messy_folder(folder, rows_a_file=6000):
    """Returns the counts that it should give, and the number of damaged lines."""
    counts = Counter()

    def lines(first, separator=",", end="\n", values=("x", "a b", '"two\n1,lines,1\n"', "")):
        text = [separator.join(("click", "a", "b"))]
        for row in range(first, first + rows_a_file):
            a, b = values[row % len(values)], str(row * row % 101)
            text.append(separator.join((str(row % 2), a, b)))
            counts.update(["bias", ("a", a), ("b", b)])
            if row % 500 == 0:
                text += ["", separator.join(("nan", a, b))]
        return end.join(text).encode()

    folder.mkdir()
    (folder / "plain.csv").write_bytes(lines(0))
    (folder / "excel.csv").write_bytes(b"\xef\xbb\xbf" + lines(1, ";", "\r\n"))
    text = lines(2, "\t")
    members = [gzip.compress(text[at : at + 9999]) for at in range(0, len(text), 9999)]
    (folder / "members.gz").write_bytes(b"".join(members))
    (folder / "unnamed").write_bytes(subprocess.check_output(["zstd", "-c"], input=lines(3)))
    for name, junk in (("empty", ""), ("_SUCCESS", "junk"), (".plain.csv.crc", "junk")):
        (folder / name).write_text(junk)
    return counts, 4 * rows_a_file // 500


def test_a_messy_folder_is_counted_exactly_with_workers_killed(lab, brake):
    counts, damaged = write_messy_folder(lab.folder / "logs")
    job = lab.train(data="logs", **COUNT, **SLOW)
    status = None
    for task in (0, 1, 2):
        status = job.wait_for_progress(since=status)
        os.kill(status["tasks"][task]["pid"], signal.SIGKILL)
    report = job.finish()
    assert (report["rows_trained"], report["rows_skipped"]) == (counts["bias"], damaged)
    assert sorted(int(line[2]) for line in lab.dump()) == sorted(counts.values())
    assert re.search(r"logs/\S+, (line|byte offset) \d+: the label 'nan'", job.process.output)


ROWS = b"click,a\n" + b"".join(b"%d,%d\n" % (row % 2, row * 7919) for row in range(300_000))


@pytest.mark.parametrize(
    ("spoil", "message"),
    [
        (lambda: gzip.compress(ROWS, 1)[:-100], "is truncated"),
        (lambda: ROWS + b"oops\n" * 6000, "more than the 1% allowed"),
    ],
)
def test_bad_input_fails_the_job(lab, spoil, message):
    (lab.folder / "log").write_bytes(spoil())
    job = lab.train(data="log", **COUNT)
    assert job.process.wait() != 0
    assert message in job.process.output
    assert not (job.out / "report.json").exists()


@pytest.mark.parametrize("data", [["logs"], ["logs/monday", "logs/monday/./log"]])
def test_a_file_that_is_reached_twice_is_refused(lab, data):
    (lab.folder / "logs/monday").mkdir(parents=True)
    (lab.folder / "logs/monday/log").write_bytes(ROWS)
    (lab.folder / "logs/latest").symlink_to("monday")
    job = lab.train(data=data, **COUNT)
    assert job.process.wait() == 2
    assert "names one file twice" in job.process.output


def test_a_file_that_changes_after_it_was_read_fails_the_job(lab, brake, counted):
    first = lab.folder / "first.csv"
    first.write_text("click,a,b,c\n1,x,y,z\n")
    job = lab.train(**counted.slow_options(data=[first, counted.folder]))
    job.wait_for_rows(1000)
    first.write_text("click,a,b,c\n0,x,y,z\n")
    brake.release()
    assert job.process.wait() != 0
    assert "first.csv changed" in job.process.output
    assert not (job.out / "report.json").exists()


def test_the_documented_hash_is_the_one_pinned_in_the_unit_tests():
    (code,) = re.findall(
        r"```python\n(.*?)```", (ROOT / "docs/reference/schema.md").read_text(), re.DOTALL
    )
    names = {}
    exec(code, names)
    text, number = names["text"], names["number"]
    pinned = (ROOT / "src/data/input/text/formats_test.cc").read_text()
    assert hex(text(text(0, b"banner_position"), b"longer than eight")) in pinned
    assert hex(number(text(0, b"I2"), -37)) in pinned
