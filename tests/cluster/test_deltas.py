"""A warm start into the same folder publishes only its changes, and readers see a whole model."""

import json
import os
import random
import re
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD, PATIENCE, SANITIZED, flags
from storage_servers import Proxy, start_nginx
from test_serving import Library

if not SANITIZED:  # An ordinary interpreter cannot load a sanitized module.
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

COLUMNS = ["user", "site"]
CSV = {"format": "csv", "label": "click", "categorical": "user,site", "accept": "all,overlap"}
DEEP = {"model": "deep", "width": 8, "layers": 8}


def write_visits(path, users, times=2):
    draw = random.Random(users[0])
    rows = [[draw.getrandbits(1), f"u{user}", f"s{user % 7}"] for user in [*users] * times]
    path.parent.mkdir(exist_ok=True)
    path.write_text("click,user,site\n" + "".join(",".join(map(str, row)) + "\n" for row in rows))
    return [row[1:] for row in rows]


def train(lab, **options):
    words = flags(**CSV | {"init": "model", "out": "model", "json": True} | options)
    return json.loads(lab.run("train", *words).stdout)


def written(report):
    return sum(int(part["bytes"]) + int(part["state_bytes"]) for part in report["model"]["parts"])


def part_names(report):
    layers = [report["model"], *report["model"].get("bases", [])]
    return [part["name"] for layer in layers for part in layer["parts"]]


def assert_holds_only(folder, *reports):
    names = {f"parts/{file.stem}" for file in (folder / "parts").iterdir()}
    assert names == {name for report in reports for name in part_names(report)}


@pytest.mark.parametrize(
    "model",
    [
        DEEP | {"min_count": 2},
        {"model": "lr"},
        {"model": "fm"},
        {"model": "mf", "format": "ratings", "features": "user,site", "categorical": None},
    ],
    ids=lambda model: model["model"],
)
def test_every_reader_scores_a_chain_as_the_servers_did(lab, model):
    write_visits(lab.folder / "day", range(20_000))
    rows = write_visits(lab.folder / "test", range(19_000, 21_000), times=1)
    write_visits(lab.folder / "first", range(30_000, 30_200))
    spare = train(lab, data="day", **model)
    # For lr and fm, a day's first warm start changes every weight's mark of idleness.
    whole = train(lab, data="first", no_delta=True, **model)
    printed = {}
    for hour in range(3):
        write_visits(lab.folder / f"hour{hour}", range(19_500 + 200 * hour, 20_100 + 200 * hour))
        report = train(lab, data=f"hour{hour}", eval="test", keep=1, **model)
        printed[report["version"]] = lab.run("predict", "model", "--data", "test").stdout
        assert written(report) < written(whole) / 10
    assert report["builds_on"] == [4, 3, 2]
    assert_holds_only(lab.folder / "model", report, spare)
    scores = json.loads(lab.run("eval", "model", "--data", "test", "--json").stdout)
    assert scores["logloss" if "logloss" in scores else "rmse"] == pytest.approx(
        report["eval"].get("logloss") or report["eval"]["rmse"], rel=1e-6
    )

    # A scorer's copy, as the manual makes it.
    (lab.folder / "copy/parts").mkdir(parents=True)
    for name in *(f"{part}.weights" for part in part_names(report)), "report.json":
        shutil.copy(lab.folder / "model" / name, lab.folder / "copy" / name)
    assert lab.run("predict", "copy", "--data", "test").stdout == printed[5]
    if not SANITIZED:
        expected = np.array(printed[5].split(), dtype=float)
        values = dict(zip(COLUMNS, map(list, zip(*rows, strict=True)), strict=True))
        assert np.allclose(nightjar.load(lab.folder / "copy").predict(values), expected, atol=1e-6)
        assert np.allclose(Library(lab.folder / "copy", COLUMNS).score(rows), expected, atol=1e-6)

    lab.run("rollback", "model")
    assert lab.run("predict", "model", "--data", "test").stdout == printed[4] != printed[5]

    base = lab.folder / "model" / f"{part_names(whole)[0]}.weights"
    damaged = bytearray(base.read_bytes())
    damaged[len(damaged) // 2] ^= 1
    base.write_bytes(damaged)
    for words in (
        ("predict", "model", "--data", "test"),
        ("dump", "model"),
        ("rollback", "model", 5),
    ):
        assert f"{base.name} is damaged" in lab.run(*words, check=False).stderr


def test_a_delta_drops_expired_ids_and_keeps_counts_on_other_servers(lab):
    def day(number, users, times, **options):
        data = f"2026-03-0{number}/{len(users)}.csv"
        write_visits(lab.folder / data, users, times)
        return train(lab, data=data, min_count=2, expire_after=2, **DEEP, **options)

    day(1, range(100), 2)
    day(2, range(1000, 11_000), 2, servers=3)
    assert day(3, range(1000, 1300), 1, servers=2)["ids"] == 7 + 100 + 10_000
    counted = day(4, range(20_000, 20_200), 1, servers=2)
    admitted = day(4, range(20_000, 20_150), 1, servers=4)
    assert admitted["builds_on"] == [4, 3, 2]
    assert (counted["ids"], admitted["ids"]) == (7 + 10_000, 7 + 10_000 + 150)
    assert sum(line[0] == "0" for line in lab.dump()) == admitted["ids"]


def test_the_documented_format_covers_deltas(lab, clicks):
    criteo = {"format": "criteo", "label": None, "categorical": None}
    lines = next(clicks["eval"].iterdir()).read_text().splitlines(keepends=True)
    train(lab, data=clicks["data"], **criteo)
    for hour in range(3):
        (lab.folder / f"hour{hour}").write_text("".join(lines[hour::20]))
        report = train(lab, data=f"hour{hour}", **criteo)
    assert report["builds_on"] == [3, 2]
    script = [sys.executable, Path(__file__).with_name("plain_predict.py"), lab.folder / "model"]
    plain = subprocess.check_output(script, input="".join(lines[1::20]), text=True)
    printed = lab.run("predict", "model", "--data", "hour1").stdout
    assert np.allclose(
        *(np.array(text.split(), dtype=float) for text in (plain, printed)), atol=1e-5
    )


def test_a_delta_is_exact_when_servers_die_in_training_and_in_the_export(lab):
    write_visits(lab.folder / "day", range(60_000))
    write_visits(lab.folder / "hour", range(57_000, 63_000), times=5)
    counting = {"model": "count", "servers": 3}
    folder = lab.folder / "www/model"
    held, armed, killed = [], threading.Event(), threading.Event()

    def hold_one_file(request, forward):
        if armed.is_set() and request.command == "PUT" and request.path.endswith(".state"):
            if "-shard0-" in request.path and not killed.is_set():
                held.append(request.path)
                killed.wait(PATIENCE)
                return None
        return forward()

    with Proxy(start_nginx(lab, folder.parent), hold_one_file) as proxy:
        place = {"init": proxy.url + "/model", "out": proxy.url + "/model", "state": "state"}
        train(lab, data="day", keep=0, **counting, **place)
        shutil.copytree(folder, lab.folder / "calm")
        calm = train(lab, data="hour", init="calm", out="calm", no_delta=True, **counting)
        armed.set()
        slow = {"workers": 3, "staleness": 0, "step_rows": 20, "snapshot_bytes": 65_536}
        job = lab.train(data="hour", keep=0, **CSV, **counting, **place, **slow)
        job.out = folder
        # The held file keeps the job from ending before either fault.
        status = job.wait_for(
            lambda status: status["rows_trained"] and all(s["pid"] for s in status["servers"]),
            "the first rows",
        )
        os.kill(status["servers"][1]["pid"], signal.SIGKILL)
        lab.kill_with_its_files(status["servers"][0])
        status = job.wait_for(lambda status: held and status["servers"], "the export to begin")
        exporter = int(re.search(r"-server(\d+)-", held[0])[1])
        status = job.wait_for(lambda status: status["servers"][exporter]["pid"], "the exporter")
        for victim in status["servers"][exporter], status["master"]:
            os.kill(victim["pid"], signal.SIGKILL)
        killed.set()
        report = job.finish()
    assert report["builds_on"] == [1] and "builds_on" not in calm
    assert written(report) < written(calm) / 5
    assert lab.dump(folder) == lab.dump("calm")
    assert_holds_only(folder, report)


def test_a_whole_second_version_lets_the_first_outlive_a_damaged_base(lab):
    for hour, users in enumerate([range(3000), range(200), range(200, 400)]):
        write_visits(lab.folder / f"hour{hour}/visits.csv", users)
    train(lab, **DEEP, data="hour0")
    scores = lab.run("predict", "model", "--data", "hour1").stdout
    base = train(lab, **DEEP, data="hour1")
    assert train(lab, **DEEP, data="hour2")["builds_on"] == [2]

    (lab.folder / "model" / f"{part_names(base)[0]}.weights").write_bytes(b"damage")
    lab.run("rollback", "model")
    assert lab.run("predict", "model", "--data", "hour1").stdout == scores
