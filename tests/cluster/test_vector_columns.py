"""Columns that hold vectors: --vector, and nightjar.torch.Vector."""

import csv
import io
import json

import numpy as np
import pytest
import test_serving
import test_torch
from harness import BUILD, ROOT
from other_tools import needs_other_tools, python
from test_serve import scored, serve, tensor
from test_serving import Library, in_process

SMALL = {"model": "deep", "format": "csv", "label": "click", "workers": 2, "servers": 2}
SHAPE = {"width": 4, "layers": "16,8"}
WIDTHS = {"text": 6, "image": 3}  # Neither fills whole embeddings.
UNITS = {"text": 1000, "image": 0.001}


def night(seed, count=20_000):
    """Returns rows, and their true chances. Both vectors, the site and the tags tell of clicks."""
    random = np.random.default_rng(seed)
    numbers = {name: random.normal(size=(count, width)) for name, width in WIDTHS.items()}
    for vectors in numbers.values():
        vectors[random.random(count) < 0.1] = np.nan
    sites, tagged = random.integers(5, size=count), random.random(count) < 0.3
    margins = np.nan_to_num(numbers["text"][:, 5]) - np.nan_to_num(numbers["image"][:, 0])
    chances = 1 / (1 + np.exp(2 - margins - sites / 4 - tagged))
    rows = [
        {"click": int(random.random() < chance), "site": f"s{site}", "tags": "a|b" if tag else "c"}
        for chance, site, tag in zip(chances, sites, tagged, strict=True)
    ]
    for name, vectors in numbers.items():
        for row, vector in zip(rows, ((3 + vectors) * UNITS[name]).astype("f4"), strict=True):
            row[name] = None if np.isnan(vector[0]) else vector.tolist()
    return rows, chances


def write(lab, name, rows):
    with (lab.folder / name).open("w") as file:
        writer = csv.DictWriter(file, rows[0], lineterminator="\n")
        writer.writeheader()
        writer.writerows(rows)
    return name


def start(lab, data, **options):
    usual = SMALL | SHAPE | {"vector": "text,image", "list": "tags:|", "learning_rate": 0.02}
    return lab.train(**usual | options, data=data)


def refusal(job):
    assert job.process.wait() != 0, job.process.output
    return job.process.output


def predict(lab, data):
    return np.loadtxt(io.StringIO(lab.run("predict", "model", "--data", data).stdout), np.float32)


def likeness(lab, rows, chances):
    return np.corrcoef(predict(lab, write(lab, "scored.csv", rows)), chances)[0, 1]


@pytest.fixture(params=[0, 1], ids=["plain", "crossed"])
def trained(lab, request):
    """Returns some rows, and what `predict` gives for them."""
    start(lab, write(lab, "night.csv", night(1)[0]), cross_layers=request.param).finish()
    rows, chances = night(2, 300)
    assert likeness(lab, rows, chances) > 0.95  # Without either vector it is under 0.8.
    rows[0]["text"] = [1e9, None, 3000, 3000, 3000, 3000]
    return rows, predict(lab, write(lab, "scored.csv", rows))


def test_serve_takes_tensors_and_texts(lab, trained):
    rows, expected = trained
    service = serve(lab)
    described = {each["name"]: each for each in service.call(service.path)[1]["inputs"]}
    assert described["text"] == {"name": "text", "datatype": "FP32", "shape": [-1, 6]}
    inputs = [tensor(name, [row[name] for row in rows]) for name in ("site", "tags")]
    inputs.append(tensor("image", [str(row["image"] or "") for row in rows]))

    def ask(width):
        data = [(row["text"] or [None] * 6)[:width] for row in rows]
        vectors = tensor("text", data, "FP32", [len(rows), width])
        return service.call(f"{service.path}/infer", {"inputs": [*inputs, vectors]})

    assert scored(*ask(6))[1] == expected.tolist()
    status, reply = ask(5)
    assert status == 400 and "length of 5, but the column's vectors have 6" in reply["error"]


@in_process
def test_python_and_c_give_what_predict_does(lab, trained):
    rows, expected = trained
    model = test_serving.nightjar.load(lab.folder / "model")
    columns = {name: [row[name] for row in rows] for name in ("site", "tags", *WIDTHS)}
    assert (model.predict(columns) == expected).all()
    matrix = np.array([row["image"] or [np.nan] * 3 for row in rows], np.float32)
    assert (model.predict(columns | {"image": matrix}) == expected).all()
    one = model.predict(columns | {"image": [[0.001, 0.002, 0.003]]})  # It holds for every row.
    assert (one == model.predict(columns | {"image": [[0.001, 0.002, 0.003]] * len(rows)})).all()
    with pytest.raises(test_serving.nightjar.Error, match="a vector has a length of 2"):
        model.predict(columns | {"image": matrix[:, :2]})
    with pytest.raises(test_serving.nightjar.Error, match="holds vectors"):
        model.embeddings("image", matrix)

    rows[1]["image"], expected[1] = [1, 2], np.nan
    values = [[row[name] or "" for name in columns] for row in rows]
    assert np.array_equal(Library(lab.folder / "model", columns).score(values), expected, True)


@needs_other_tools
def test_onnx_runtime_gives_what_predict_does(lab, trained):
    _, expected = trained
    lab.run("export", "model", "--format", "parquet", "--out", "tables")
    lab.run("export", "model", "--format", "onnx", "--out", "network.onnx")
    program, text = ROOT / "tests/cluster/plain_onnx.py", (lab.folder / "scored.csv").read_text()
    found = python(lab, program, "tables", "network.onnx", text=text)
    assert np.loadtxt(io.StringIO(found)) == pytest.approx(expected, rel=1e-4)


WRITE_PARQUET = """
import json, sys, pyarrow as pa, pyarrow.parquet as pq
table = pa.Table.from_pylist(json.load(sys.stdin))
table = table.set_column(3, "text", table["text"].cast(pa.list_(pa.float32())))
pq.write_table(table, sys.argv[1], row_group_size=7000)
"""


def write_parquet(lab, name, rows):
    python(lab, "-c", WRITE_PARQUET, name, text=json.dumps(rows))
    return name


@needs_other_tools
def test_parquets_lists_are_the_same_vectors_and_a_series_remembers_them(lab):
    first = write_parquet(lab, "1.parquet", night(1)[0])
    said = refusal(start(lab, first, format=None, vector="image"))
    assert "'text' holds vectors of 6 numbers" in said and "--vector text" in said
    start(lab, first, format=None).finish()
    second, _ = night(2)
    second[0]["text"] = [3000, None, 3000, 3000, 3000, None]
    second[15_000]["image"] = [1.5, 2.5]
    data = write_parquet(lab, "2.parquet", second)
    report = start(lab, data, format=None, vector=None, init="model").finish()
    assert (report["rows"], report["rows_skipped"]) == (len(second) - 1, 1)
    rows, chances = night(3, 300)
    assert likeness(lab, rows, chances) > 0.95
    for row in rows[:200]:
        row["image"] = [None, 0.003, 0.004]
    stored = predict(lab, write_parquet(lab, "scored.parquet", rows))
    assert (stored == predict(lab, write(lab, "scored.csv", rows))).all()


def test_vectors_keep_their_weights_while_other_columns_come_and_go(lab):
    first = [{name: row[name] for name in row if name != "text"} for row in night(1)[0]]
    start(lab, write(lab, "1.csv", first), vector="image").finish()
    second = [{"text": row["text"]} | row for row in night(2)[0]]
    start(lab, write(lab, "2.csv", second), init="model").finish()
    rows, chances = night(4, 1000)
    assert likeness(lab, rows, chances) > 0.95
    # So slow a night learns nothing, and only moves the first layer's rows.
    third = [{"app": "x", "image": row["image"]} | row for row in night(3, 2000)[0]]
    start(
        lab, write(lab, "3.csv", third), init="model", learning_rate=1e-6, accept="volume"
    ).finish()
    assert likeness(lab, [row | {"app": "x"} for row in rows], chances) > 0.95


def test_a_column_of_vectors_is_hashed_only_if_the_user_has_asked(lab):
    rows = night(1, 2000)[0]
    data = write(lab, "1.csv", rows)
    linear = {"model": "lr", "format": "csv", "label": "click", "ignore": "image"}
    said = refusal(lab.train(**linear, data=data))
    assert "give --model deep and --vector text" in said and "hash it with --list text:," in said
    bare = [row | {"text": " ".join(map(str, row["text"] or []))} for row in rows]
    assert "--categorical text" in refusal(lab.train(**linear, data=write(lab, "bare.csv", bare)))

    lab.train(**linear, list="text:,", data=data).finish()
    job = lab.train(**linear, init="model", data=write(lab, "2.csv", night(2, 2000)[0]))
    job.finish()
    assert "which this series hashes as categories" in job.process.output
    assert np.isfinite(predict(lab, data)).all()


@pytest.mark.parametrize(
    ("change", "options", "reason"),
    [
        (lambda n, text: text[: 1 + n % 6], {}, "sampled vectors do not fit"),
        (lambda n, text: text[: 5 + (n % 10 > 0)], {}, "length of 5, but the column's vectors"),
        (lambda n, text: "0,5 1,25", {}, "'0,5 1,25' is not a vector of numbers"),
        (lambda n, text: "[0.5 ... 1.5]", {}, "lacks the numbers that NumPy did not print"),
        (lambda n, text: "", {}, "it is empty in all"),
        (None, {"cross": "site:text"}, "a vector cannot be crossed"),
        (None, {"numeric": "text"}, "is given two types"),
        (None, {"vector": "text,image,sound"}, "'sound'"),
        (None, {"model": "fm", "width": None, "layers": None}, "--vector is for --model deep"),
    ],
)
def test_unsound_vectors_are_refused_with_their_cause(lab, change, options, reason):
    rows = night(1, 2000)[0]
    for number, row in enumerate(rows if change else []):
        row["text"] = change(number, row["text"] or [])
    assert reason in refusal(start(lab, write(lab, "night.csv", rows), **options))
    assert not (lab.folder / "model/report.json").exists()


def test_another_length_is_refused_on_a_later_night_and_in_scored_files(lab):
    start(lab, write(lab, "1.csv", night(1, 2000)[0]), accept="all").finish()
    longer = [row | {"image": [0.5, 1.5, 2.5, 3.5]} for row in night(2, 2000)[0]]
    reason = "in column image, a vector has a length of 4, but the column's vectors have 3"
    assert reason in refusal(start(lab, write(lab, "2.csv", longer), init="model"))
    for command in ("predict", "eval"):
        done = lab.run(command, "model", "--data", "2.csv", check=False)
        assert done.returncode != 0 and reason in done.stderr


MODULE = """
import sys
import nightjar.torch as nt
import torch
from torch import nn

class Reader(nn.Module):
    def __init__(self, width=6):
        super().__init__()
        self.text, self.image = nt.Vector("text", width), nt.Vector("image", 3)
        self.linear = nn.Linear(width + 3, 1)

    def forward(self, batch):
        numbers = torch.cat([self.text(batch) / 1000, self.image(batch) * 1000], 1)
        return self.linear((numbers - 3).nan_to_num())[:, 0] + batch.base_odds

if sys.argv[1:] == ["score"]:
    scorer = nt.load("model", Reader)
    raw = scorer.apply(scorer.module.text, "later.csv")
    given = scorer.apply(scorer.module.text, {"text": raw, "image": [None] * len(raw)})
    print(str([raw.tolist(), given.tolist()]).replace("nan", "NaN"))
else:
    nt.train(Reader)
"""


@test_torch.pytestmark
def test_a_module_gets_the_numbers_as_they_are(lab):
    lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    (lab.folder / "reader.py").write_text(MODULE)
    later = night(2, 3000)[0]
    options = SMALL | {"model": None, "command": "run", "learning_rate": 0.05}
    options |= {"data": write(lab, "1.csv", night(1)[0]), "eval": write(lab, "later.csv", later)}
    (lab.folder / "job.toml").touch()
    program = "job.toml", "--", test_torch.PYTHON, "reader.py"
    said = refusal(lab.train(*program, **options, param="width=8"))
    assert "Vector of width 8, but the column's vectors have a length of 6" in said
    assert lab.train(*program, **options).finish()["eval"]["auc"] > 0.75
    expected = [row["text"] or [np.nan] * 6 for row in later]
    for found in test_torch.python(lab, "reader.py", "score"):
        assert np.array_equal(found, expected, equal_nan=True)
