"""Exported models: eval, predict, dump, warm starts and the quality gate."""

import json
import math
import os
import re
import signal
import subprocess
import sys
import threading
from pathlib import Path

import pytest
from harness import PATIENCE
from storage_servers import Proxy, start_nginx, start_s3


def lines_of(folder):
    return [line for file in sorted(folder.iterdir()) for line in file.read_text().splitlines()]


def predict(lab, data):
    return [float(line) for line in lab.run("predict", "model", "--data", data).stdout.split()]


def evaluate(lab, data, model="model"):
    return json.loads(lab.run("eval", model, "--data", data, "--json").stdout)


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def test_a_short_script_reproduces_predict_and_eval(lab, clicks):
    report = lab.train(**clicks, servers=3, matrices=20, weights=10**7).finish()
    lines = lines_of(clicks["eval"])
    script = [sys.executable, Path(__file__).with_name("plain_predict.py"), lab.folder / "model"]
    output = subprocess.check_output(script, input="\n".join(lines), text=True)
    expected = [float(line) for line in output.split()]
    assert len(expected) == len(lines) and len(set(expected)) > len(lines) / 2
    assert predict(lab, clicks["eval"]) == pytest.approx(expected, abs=1e-5)

    pairs = zip(lines, expected, strict=True)
    loss = -sum(math.log(p if line[0] == "1" else 1 - p) for line, p in pairs) / len(lines)
    scores = evaluate(lab, clicks["eval"])
    assert scores["logloss"] == pytest.approx(loss, abs=1e-6)
    assert scores == pytest.approx(report["eval"], abs=1e-4)

    unseen = "0" + "\t" * 39 + "\n0" + "\t999999999" * 39 + "\n"
    (lab.folder / "unseen").write_text(unseen)
    expected = map(float, subprocess.check_output(script, input=unseen, text=True).split())
    assert predict(lab, "unseen") == pytest.approx(list(expected), abs=1e-5)


def test_predictions_stay_paired_with_lines_over_many_files(lab, clicks):
    lab.train(**clicks).finish()
    lines = lines_of(clicks["eval"])
    expected = predict(lab, clicks["eval"])
    for index in 0, 511, 512, 2000, len(lines) - 1:
        lines[index], expected[index] = "damaged", math.nan
    (lab.folder / "pieces").mkdir()
    for first in range(0, len(lines), 700):
        (lab.folder / f"pieces/{first}.tsv").write_text("\n".join(lines[first : first + 700]))
    assert predict(lab, "pieces") == pytest.approx(expected, abs=0, nan_ok=True)
    assert evaluate(lab, "pieces")["rows_skipped"] == 5


def test_factorization_scores_as_the_cluster_did(lab):
    lab.run("generate", "ratings", "--out", "logs", "--rows", 20_000, "--test-rows", 2_000)
    report = lab.train(data="logs/train", eval="logs/test", format="ratings", epochs=2).finish()
    assert evaluate(lab, "logs/test") == pytest.approx(report["eval"], abs=1e-4)
    (lab.folder / "strangers.csv").write_text("987654321,987654321,3\n")
    assert predict(lab, "strangers.csv") == pytest.approx([float(lab.dump()[0][2])])


def test_libsvm_scores_as_the_cluster_did(lab):
    rows = (f"{int(i % 7 > 3):d} 1:{i % 7 * 900} 2:-0.5 {3 + i % 50}:1\n" for i in range(5000))
    (lab.folder / "rows.svm").write_text("".join(rows))
    same = {"data": "rows.svm", "eval": "rows.svm", "accept": "held-out-overlap"}
    report = lab.train(**same, format="libsvm", matrices=3).finish()
    assert report["eval"]["auc"] > 0.9
    assert evaluate(lab, "rows.svm") == pytest.approx(report["eval"], abs=1e-4)


@pytest.mark.parametrize("kind", ["criteo", "ratings", "libsvm"])
def test_a_few_rows_score_the_same_with_only_their_weights_loaded(lab, clicks, kind):
    lines = {
        "criteo": lines_of(clicks["eval"]),
        "ratings": [f"{i % 3001},{i % 1999},{1 + i % 5}" for i in range(9000)],
        "libsvm": [f"{i % 2} {1 + i % 7}:0.5 {9 + i}:1" for i in range(9000)],
    }[kind]
    for name, text in ("all", lines), ("few", lines[:20]):
        (lab.folder / name).write_text("\n".join(text))
    shape = {} if kind == "ratings" else {"matrices": 3, "weights": 10**6}
    parts = lab.train(data="all", format=kind, servers=3, **shape).finish()["model"]["parts"]
    assert 20 < sum(int(part["nonzero_rows"]) for part in parts) / 200 < len(lines) / 2
    few = predict(lab, "few")
    assert few == predict(lab, "all")[:20] and len(set(few)) > 10


def test_dump_is_sorted_and_the_same_for_any_shape(lab, clicks):
    options = {"data": clicks["eval"], "format": "criteo", "model": "count", "matrices": 3}
    lab.train(**options, servers=2, workers=1, out="a", state="state-a").finish()
    lab.train(**options, servers=5, workers=3, out="b", state="state-b").finish()
    rows = [tuple(map(int, row)) for row in lab.dump("a")]
    assert rows == sorted(rows) and lab.dump("a") == lab.dump("b")
    assert sum(count for _, _, count in rows) == 40 * len(lines_of(clicks["eval"]))
    assert "only lr, fm, deep and mf" in lab.run("predict", "a", "--data", "x", check=False).stderr


def test_l1_makes_the_serving_files_small(lab, clicks):
    sizes, losses = [], []
    for l1 in 0, 2:
        report = lab.train(**clicks, l1=l1, fresh=True, keep=0).finish()
        sizes.append(sum(file.stat().st_size for file in lab.folder.glob("model/parts/*.weights")))
        losses.append(report["eval"]["logloss"])
    assert sizes[1] < sizes[0] / 10 and losses[1] < losses[0] * 1.02


def test_warm_start_takes_new_columns_and_other_servers(lab):
    (lab.folder / "monday.csv").write_text("y,a,b\n1,p,q\n0,p,r\n")
    (lab.folder / "tuesday.csv").write_text("c,b,y,a\ns,q,1,p\n")
    options = {"format": "csv", "label": "y", "model": "count", "fresh": True}
    lab.train(**options, data="monday.csv", servers=2, matrices=2).finish()
    lab.train(**options, data="tuesday.csv", servers=3, init="model").finish()
    counts = sorted((int(matrix), int(count)) for matrix, _, count in lab.dump())
    assert counts == [(0, 1), (0, 3), (0, 3), (1, 1), (1, 2)]  # s, p, the bias; r, q.

    refused = lab.train(**options, data="tuesday.csv", weights=100, init="model", accept="overlap")
    assert refused.process.wait() == 2 and "cannot start from" in refused.process.output


def test_the_gate_leaves_the_model_as_it_was(lab, clicks):
    lab.train(**clicks, max_loss=1).finish()
    before = contents(lab.folder / "model")
    for gate in {"max_loss": 0.01}, {"no_worse": True}:
        job = lab.train(**clicks, **gate, learning_rate=1e-6, fresh=True)
        assert job.process.wait() == 3 and "quality gate" in job.process.output
        assert contents(lab.folder / "model").items() > before.items()


@pytest.mark.parametrize("victim", ["master", "server"])
def test_a_death_during_export_costs_only_time(lab, clicks, victim):
    options = {"data": clicks["eval"], "format": "criteo", "model": "count", "servers": 3}
    lab.train(**options, out="calm", state="calm-state").finish()
    held, killed = [], threading.Event()

    # The export cannot end while one server's second file is held back.
    def hold_one_file(request, forward):
        if request.command == "PUT" and "-shard0-" in request.path:
            if request.path.endswith(".state") and not held:
                held.append(request.path)
                killed.wait(PATIENCE)
                if victim == "server":
                    return None
        return forward()

    with Proxy(start_nginx(lab, lab.folder / "www"), hold_one_file) as proxy:
        job = lab.train(**options, out=proxy.url + "/model")
        job.out = lab.folder / "www/model"
        status = job.wait_for(lambda status: held and status["servers"], "the export to begin")
        exporter = status["servers"][int(re.search(r"-server(\d+)-", held[0])[1])]
        assert not (job.out / "report.json").exists()
        os.kill((status["master"] if victim == "master" else exporter)["pid"], signal.SIGKILL)
        killed.set()
        job.finish()
    assert lab.dump(job.out) == lab.dump("calm")
    assert len(contents(job.out / "parts")) == 2 * 3


@pytest.mark.parametrize("storage", ["http", "s3"])
def test_two_nights_in_remote_storage(lab, clicks, storage):
    url = (start_s3(lab) if storage == "s3" else start_nginx(lab, lab.folder / "www")) + "/model"
    options = {"data": clicks["eval"], "format": "criteo", "model": "count", "accept": "overlap"}
    for night in 1, 2:
        job = lab.train(**options, out=url, servers=1 + night, init=url)
        assert job.process.wait() == 0, job.process.output
        assert lab.dump(url)[0] == ["0", "0", str(night * len(lines_of(clicks["eval"])))]
    if storage == "http":
        assert len(contents(lab.folder / "www/model/parts")) == 2 * 2 + 2 * 3
