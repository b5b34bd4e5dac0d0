"""No row is trained twice, or both trained and held out, however its file was saved."""

import gzip
import json
import os
import random
import shutil
import signal
import subprocess

import numpy as np
import pytest
import test_parquet
from harness import flags, is_alive, wait_until
from nights import Site, write
from storage_servers import put_s3, start_s3
from test_released import unpack
from test_versions import night, rows_in

HELD = "already holds these files"


def lines(seed, count=500):
    return [f"{row % 2},{seed}-{row}\n" for row in range(count)]


def zstd(text):
    return subprocess.run(["zstd", "-c"], input=text, capture_output=True, check=True).stdout


def save(lab, name, rows, pack=bytes):
    file = lab.folder / name
    file.parent.mkdir(parents=True, exist_ok=True)
    file.write_bytes(pack(("y,x\n" + "".join(rows)).encode()))


def test_a_night_is_known_however_it_is_saved_again(lab):
    hours = [lines(hour) for hour in range(3)]
    for hour, rows in enumerate(hours):
        save(lab, f"mon/{hour}.csv", rows)
    save(lab, "tue/0.csv", lines("tue"))
    night(lab, "mon", warm=False), night(lab, "tue")
    packs = {
        "gzip": gzip.compress,
        "zstd": zstd,
        "windows": lambda text: b"\xef\xbb\xbf" + text.replace(b",", b";").replace(b"\n", b"\r\n"),
    }
    for name, pack in packs.items():
        for hour, rows in enumerate(hours):
            save(lab, f"{name}/{hour}", rows, pack)
        assert HELD in night(lab, name)
    assert HELD in night(lab, "gzip", warm=False)

    mixed = random.Random(1).sample(sum(hours, []), 1500)
    save(lab, "mixed/a.csv", mixed[:700]), save(lab, "mixed/b.csv", mixed[700:])
    assert HELD in night(lab, "mixed")
    assert "mixed/a.csv" in night(lab, "mixed/a.csv", code=2)

    save(lab, "wed/0.csv", lines("wed"))
    assert "gzip/1" in night(lab, "gzip/1", "wed", code=2)
    save(lab, "rotated.gz", hours[2] + lines("late"), gzip.compress)
    assert "rotated.gz" in night(lab, "rotated.gz", code=2)
    assert rows_in(lab) == 2000


def test_a_day_written_again_in_another_order_leaves_the_folder_as_it_was(lab):
    # Its counter passes with time only while the rows are in order.
    draw = random.Random(1)
    rows = [f"{draw.randrange(2)},{700_000 + n},s{draw.randrange(40)}\n" for n in range(6000)]
    file = lab.folder / "logs/dt=2031-05-06/part.csv"
    file.parent.mkdir(parents=True)
    file.write_text("click,request,site\n" + "".join(rows))
    assert train(lab, data=file.parent, epochs=2)[0] == 0
    stored = {path: path.read_bytes() for path in (lab.folder / "m").rglob("*") if path.is_file()}
    file.write_text("click,request,site\n" + "".join(draw.sample(rows, len(rows))))
    code, _, report = train(lab, data=file.parent, workers=2)
    assert (code, report["version"]) == (0, 1)
    assert stored == {p: p.read_bytes() for p in (lab.folder / "m").rglob("*") if p.is_file()}


def test_new_rows_under_the_same_wide_header_and_name_are_trained(lab):
    header = "y," + ",".join(f"a_feature_with_a_long_name_{n}" for n in range(700)) + "\n"
    for seed in 1, 2:
        draw = random.Random(seed)
        rows = [f"{n % 2}," + ",".join(draw.choices("abc", k=700)) + "\n" for n in range(50)]
        (lab.folder / "today.csv").write_text(header + "".join(rows))
        night(lab, "today.csv")
    assert rows_in(lab) == 100


def test_the_fingerprint_is_exact_through_kills_and_a_resume(lab, brake, counted):
    options = counted.slow_options(epochs=2, step_rows=12, snapshot_bytes=100_000)
    job = lab.train(**options)
    status = None
    for victim in (
        lambda status: status["tasks"][0]["pid"],
        lambda status: status["servers"][status["shards"][0]["primary"]]["pid"],
        lambda status: status["master"]["pid"],
    ):
        status = job.wait_for_progress(since=status)
        pid = victim(status)
        os.kill(pid, signal.SIGKILL)
        wait_until(lambda pid=pid: not is_alive(pid), "the victim to die")
    job.wait_for_progress(since=status)
    job.process.kill()
    wait_until(lambda: not lab.living(), "every process to end")
    resumed = lab.train(**options)
    resumed.finish()
    assert "Resuming" in resumed.process.output

    # With a row more or less in either fingerprint, this would be an overlap and exit 2.
    shutil.copytree(options["data"], lab.folder / "copy")
    again = lab.train(**counted.options(data="copy", init="model"))
    assert again.finish()["version"] == 1 and HELD in again.process.output


@pytest.mark.parametrize("kind", ["criteo", "csv"])
def test_a_night_that_the_last_release_trained_is_known(lab, kind):
    options = unpack(lab, "0.3.0", f"models/{kind}")
    shutil.copyfile(lab.folder / "train", lab.folder / "copy")
    (lab.folder / "more").write_text((lab.folder / "test").read_text())
    lab.train(**options, data="more", init="model", accept="all").finish()
    again = lab.train(**options, data="copy", init="model")
    again.process.wait()
    assert "already holds" in again.process.output
    assert json.loads((lab.folder / "model/report.json").read_text())["version"] == 2


def test_exports_whose_hours_overlap_are_refused(lab):
    draw = random.Random(1)
    log = [f"{draw.randrange(2)},site-{draw.randrange(5)}\n" for _ in range(9000)]
    save(lab, "mon.csv", log[:4000])
    save(lab, "tue.csv", log[2000:6000])
    save(lab, "wed.csv", log[4000:8000])
    night(lab, "mon.csv")
    assert "already holds rows" in night(lab, "tue.csv", code=2)
    night(lab, "wed.csv")  # Each of its rows is like one of Monday's.


def test_a_night_is_known_after_a_move_to_s3(lab):
    bucket = start_s3(lab)
    save(lab, "mon/0.csv", lines("mon"))
    night(lab, "mon")
    put_s3(lab, bucket + "/mon/0.csv", (lab.folder / "mon/0.csv").read_bytes())
    assert HELD in night(lab, bucket + "/mon/")


def test_single_files_are_found_in_a_night_of_many(lab):
    for hour in range(1100):
        save(lab, f"mon/{hour}.csv", lines(hour, 30))
        save(lab, f"window/{hour + 700}.csv.gz", lines(hour + 700, 30), gzip.compress)
        save(lab, f"tue/{hour}.csv", lines(f"tue{hour}", 30))
    night(lab, "mon")
    assert "already holds rows" in night(lab, "window", code=2)
    save(lab, "tue/3.csv.gz", lines("tue3", 30), gzip.compress)
    assert "tue/3.csv.gz" in night(lab, "tue", code=2)
    (lab.folder / "tue/3.csv.gz").unlink()
    shutil.copyfile(lab.folder / "tue/3.csv", lab.folder / "tue/5-retry.csv")
    assert "tue/5-retry.csv" in night(lab, "tue", code=2)
    assert rows_in(lab) == 33_000


def test_a_part_of_one_file_in_five_hundred_is_found(lab):
    for day in "mon", "tue":
        for hour in range(500):
            save(lab, f"{day}/{hour}.csv", lines(f"{day}{hour}", 300))
    night(lab, "mon")
    save(lab, "mon/499.csv", lines("mon499", 600))
    assert "changed since: " in night(lab, "tue", "mon/499.csv", code=2)
    save(lab, "tue/broken-upload.csv", lines("tue7", 200))
    assert "tue/broken-upload.csv" in night(lab, "tue", code=2)


def test_a_copy_is_known_whichever_columns_are_ignored(lab):
    def day(number, name):
        log = SITE.day(number, share=0.2)
        order = np.random.default_rng(len(name)).permutation(len(log["click"]))
        return write({key: column[order] for key, column in log.items()}, lab.folder / name)

    def again(data, ignore):
        options = {"format": "csv", "label": "click", "out": "m", "init": "m", "ignore": ignore}
        return lab.run("train", *flags(**options, data=data, accept="all"), check=False)

    assert again(day(0, "a"), "geo").returncode == 0
    for ignore in None, "geo,user":
        done = again(day(0, "copy"), ignore)
        assert done.returncode == 2 and "already holds rows" in done.stderr
    assert "Trained" in again(day(1, "b"), "geo,user").stdout


@pytest.mark.parametrize(
    ("rows", "pack"),
    [
        (lines("a"), bytes),
        (lines("a"), gzip.compress),
        (lines("a")[:300] + ["0"], bytes),  # An upload that broke off.
        (lines("a") + lines("b"), bytes),  # The hours joined.
    ],
    ids=["renamed", "compressed", "cut-short", "joined"],
)
def test_a_file_and_its_copy_in_one_night_are_refused(lab, rows, pack):
    save(lab, "mon/a.csv", lines("a")), save(lab, "mon/b.csv", lines("b"))
    save(lab, "mon/copy", rows, pack)
    refusal = night(lab, "mon", code=2)
    assert "mon/a.csv" in refusal and "mon/copy" in refusal
    night(lab, "mon", more=["--accept", "copies"])


def test_files_that_are_alike_by_chance_are_all_trained(lab):
    start = lines("the same probes in every file", 1000)
    for day in "mon", "tue":
        for hour in range(2):
            save(lab, f"{day}/{hour}.csv", start + lines(f"{day}{hour}", 1000))
            save(lab, f"{day}/quiet-{hour}.csv", ["0,a\n", "0,a\n", "1,b\n"])
            save(lab, f"{day}/silent-{hour}.csv", [])
        night(lab, day)
    save(lab, "wed.csv", start + lines("wed", 1000))
    night(lab, "wed.csv")
    assert rows_in(lab) == 10_012


def test_an_export_of_only_headers_is_not_taken_for_a_rerun(lab):
    save(lab, "mon/0.csv", lines("mon")), save(lab, "mon/1.csv", []), save(lab, "tue/0.csv", [])
    night(lab, "mon")
    assert "no rows" in night(lab, "tue", code=2)


SITE = Site(seed=1, rows=12_000, rate=0.15)


def train(lab, **options):
    options = {"format": "csv", "label": "click", "workers": 1, "servers": 2} | options
    done = lab.run("train", "--json", *flags(**options, out="m", init="m"), check=False)
    assert done.stdout, done.stderr
    report = json.loads(done.stdout)
    return done.returncode, [refusal["check"] for refusal in report["refusals"]], report


def test_held_out_rows_are_found_in_the_training_data(lab):
    (lab.folder / "logs").mkdir()
    day = write(SITE.day(0), lab.folder / "logs/day.csv").read_text().splitlines(keepends=True)
    held = write(SITE.day(1, share=0.2), lab.folder / "held.csv")
    (lab.folder / "logs/more.gz").write_bytes(gzip.compress(held.read_bytes()))
    assert train(lab, data="logs", eval=held)[:2] == (2, ["held-out-overlap"])
    held.write_text("".join(day[::10]))
    assert train(lab, data="logs", eval=held)[:2] == (2, ["held-out-overlap"])


def test_the_previous_model_is_not_scored_on_rows_that_it_was_trained_on(lab):
    days = [write(SITE.day(day), lab.folder / f"{day}.csv") for day in range(4)]
    (lab.folder / "seen.gz").write_bytes(gzip.compress(days[0].read_bytes()))
    assert train(lab, data=days[0], epochs=3)[0] == 0
    seen = {"data": days[1], "eval": "seen.gz", "epochs": 3}
    assert train(lab, **seen, no_worse=True)[:2] == (2, ["held-out-overlap"])
    code, _, report = train(lab, **seen)
    assert code == 0 and "comparison" not in report["gate"]
    _, _, report = train(lab, data=days[2], eval=[days[1], days[3]])
    assert int(report["gate"]["comparison"]["rows"]) == len(days[3].read_text().splitlines()) - 1


@pytest.mark.skipif(*test_parquet.pytestmark.args, **test_parquet.pytestmark.kwargs)
def test_a_night_is_known_as_parquet_of_any_compression(lab):
    save(lab, "mon.csv", lines("mon"))
    script = """from pyarrow import csv, parquet
for codec in "snappy", "zstd":
    parquet.write_table(csv.read_csv("mon.csv"), codec + ".parquet", compression=codec)"""
    subprocess.run([test_parquet.PYARROW, "-c", script], cwd=lab.folder, check=True)
    night(lab, "snappy.parquet")
    assert HELD in night(lab, "zstd.parquet") and HELD in night(lab, "mon.csv")
