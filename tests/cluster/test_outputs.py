"""A `deep` model or a PyTorch module with several outputs, or with an amount as its label."""

import csv
import ctypes
import io
import json
import os
import signal

import numpy as np
import pytest
import test_serving
import test_torch
from harness import BUILD, ROOT
from other_tools import needs_other_tools, python
from test_serve import JSON_LENGTH, serve, tensor
from test_serving import Library, Value, in_process

FEATURES = ["time", "advertiser", "topic", "device"]
NAMES = ["click", "conversion", "value"]
LABELS = ["click", "conversion:given=click", "value:given=conversion:loss=gamma"]
SMALL = {"model": "deep", "format": "csv", "workers": 2, "servers": 2, "width": 4, "layers": "16,8"}


def generate(lab, night, rows=60_000):
    """Returns the rows. They have the planted means too."""
    folder = lab.folder / f"generated{night}"
    lab.run("generate", "funnel", "--out", folder, "--night", night, "--rows", rows, "--truth")
    return [row for path in sorted(folder.glob("train/part-*")) for row in rows_of(path)]


def rows_of(path):
    with path.open() as file:
        return list(csv.DictReader(file))


def write(lab, name, rows):
    lines = [rows[0], *(row.values() for row in rows)]
    (lab.folder / name).write_text("".join(",".join(map(str, line)) + "\n" for line in lines))
    return name


def start(lab, data, labels=LABELS, **options):
    words = [f"--label={label}" for label in labels]
    return lab.train(*words, **SMALL | {"features": ",".join(FEATURES)} | options, data=data)


def refusal(lab, data, labels=LABELS, **options):
    job = start(lab, data, labels, **options)
    assert job.process.wait() != 0, job.process.output
    return job.process.output


def predict(lab, data):
    return np.loadtxt(io.StringIO(lab.run("predict", "model", "--data", data).stdout), np.float32)


def column(rows, name):
    return np.array([float(row[name] or "nan") for row in rows])


def ratios(predicted, rows):
    """Each output's predicted total over the planted one, where its condition holds."""
    truth = np.stack([column(rows, f"true_{name}") for name in NAMES], 1)
    reach = np.cumprod(np.c_[np.ones(len(rows)), truth[:, :2]], 1)
    return (predicted * reach).sum(0) / (truth * reach).sum(0)


def test_each_output_learns_from_its_own_rows_and_has_its_own_scores(lab):
    rows, later = generate(lab, 1, 200_000), generate(lab, 2)
    for row in rows[::3]:  # Were these zeros, conversions would be predicted a third too low.
        row["conversion"] = ""
    for row in rows:  # These break their conditions, so they must teach nothing.
        row["value"] = row["value"] if row["conversion"] == "1" else 5000
    job = start(lab, write(lab, "night.csv", rows), eval=write(lab, "later.csv", later))
    report = job.finish()
    assert ratios(predict(lab, "later.csv"), later) == pytest.approx([1, 1, 1], abs=0.12)

    scores = report["eval"]["outputs"]
    assert [each["label"] for each in scores] == NAMES
    taught = [len(later), column(later, "click").sum(), column(later, "conversion").sum()]
    assert [each["rows"] for each in scores] == taught
    assert scores[0]["logloss"] == report["eval"]["logloss"]
    assert scores[1]["normalized_entropy"] < 1 and scores[2]["normalized_deviance"] < 1
    assert "\n  conversion: log loss" in job.process.output
    assert "\n  value: deviance" in job.process.output

    values = column(later, "value")
    known = ~np.isnan(values)
    over = values[known] / predict(lab, "later.csv")[known, 2]
    assert scores[2]["deviance"] == pytest.approx(2 * (over - 1 - np.log(over)).mean(), rel=1e-3)
    words = "eval", "model", "--data", "later.csv", "--json", "--by", "device"
    again = json.loads(lab.run(*words).stdout)
    assert again["outputs"] == [pytest.approx(each, rel=1e-4) for each in scores]
    assert sum(group["outputs"][2]["rows"] for group in again["groups"]) == taught[2]
    metrics = lab.run("metrics", "model").stdout
    assert all(
        f'model_output_calibration_ratio{{model="model",output="{name}"}}' in metrics
        for name in NAMES
    )


def test_a_conversion_without_a_click_teaches_no_value(lab):
    rows = generate(lab, 1, 20_000)
    values = column(rows, "value")[column(rows, "conversion") > 0]
    for row in rows[::20]:
        if row["click"] == "0":
            row |= {"conversion": 1, "value": 5000}
    report = start(lab, write(lab, "night.csv", rows), accept="all").finish()
    assert int(report["gate"]["nights"][-1]["outputs"][LABELS[2]]["rows"]) == len(values)
    scale = report["model"]["job"]["input"]["outputs"][2]["scale"]
    assert scale["mean"] == pytest.approx(values.mean(), rel=0.05)


def test_onnx_refuses_a_label_with_the_name_of_an_input(lab):
    rows = [row | {"keys": row["conversion"]} for row in generate(lab, 1, 5000)]
    start(lab, write(lab, "night.csv", rows), ["click", "keys"], accept="all").finish()
    done = lab.run("export", "model", "--format", "onnx", "--out", "network.onnx", check=False)
    assert done.returncode == 2 and "the label 'keys'" in done.stderr
    assert not (lab.folder / "network.onnx").exists()


@pytest.fixture(params=[0, 1], ids=["plain", "crossed"])
def scored(lab, request):
    """Trains a model, and returns some rows and what `predict` gives for them."""
    rows = generate(lab, 1, 20_000)
    start(lab, write(lab, "night.csv", rows), cross_layers=request.param, accept="all").finish()
    rows = [{name: row[name] for name in FEATURES} for row in rows[::50]]
    expected = predict(lab, write(lab, "scored.csv", rows))
    assert expected.shape == (len(rows), 3) and (expected.std(0) > 0).all()
    return rows, expected


def test_serve_names_each_output(lab, scored):
    rows, expected = scored
    service = serve(lab)
    names = ["prediction", "conversion", "value"]
    assert [each["name"] for each in service.call(service.path)[1]["outputs"]] == names
    inputs = [tensor(name, [row[name] for row in rows]) for name in FEATURES]
    _, reply = service.call(f"{service.path}/infer", {"inputs": inputs})
    assert [each["name"] for each in reply["outputs"]] == names
    assert (np.array([each["data"] for each in reply["outputs"]], np.float32).T == expected).all()

    binary = {"parameters": {"binary_data": True}}
    wanted = [{"name": "value"} | binary, {"name": "prediction"}, {"name": "conversion"} | binary]
    with service.connect() as connection:
        body = json.dumps({"inputs": inputs, "outputs": wanted})
        connection.request("POST", f"{service.path}/infer", body)
        response = connection.getresponse()
        text, cut = response.read(), int(response.getheader(JSON_LENGTH))
    assert (np.array(json.loads(text[:cut])["outputs"][1]["data"], "f4") == expected[:, 0]).all()
    assert (np.frombuffer(text[cut:], np.float32).reshape(2, -1) == expected.T[[2, 1]]).all()
    status, reply = service.call(
        f"{service.path}/infer", {"inputs": inputs, "outputs": [{"name": "profit"}]}
    )
    assert status == 400 and "only 'prediction', 'conversion', 'value'" in reply["error"]


@in_process
def test_python_and_c_give_what_predict_does(lab, scored):
    rows, expected = scored
    model = test_serving.nightjar.load(lab.folder / "model")
    assert model.outputs == NAMES
    assert (model.predict(lab.folder / "scored.csv") == expected).all()
    assert (
        model.predict({name: [row[name] for row in rows] for name in FEATURES}) == expected
    ).all()

    rows[1]["time"] = "no time"
    expected[1] = np.nan
    library = Library(lab.folder / "model", FEATURES)
    assert np.array_equal(library.score([row.values() for row in rows]), expected[:, 0], True)
    texts = [text.encode() for row in rows for text in row.values()]
    values = (Value * len(texts))(*(Value(text, len(text)) for text in texts))
    out = (ctypes.c_float * expected.size)()
    assert (
        library.c.nightjar_score_outputs(library.scorer, values, ctypes.c_size_t(len(rows)), out)
        == 1
    )
    assert np.array_equal(np.reshape(out, expected.shape), expected, equal_nan=True)


@needs_other_tools
def test_onnx_runtime_gives_each_output_with_its_own_day_levels(lab):
    for night, day in ((5, "Fri"), (6, "Sat"), (12, "Fri"), (13, "Sat")):
        rows = [row | {"day": day} for row in generate(lab, night, 20_000)]
        for number, row in enumerate(rows if day == "Sat" else []):  # It has a sale.
            if row["click"] == "1" and number % 2 == 0:
                row |= {"conversion": 1, "value": 5 + number % 10}
        options = {"features": "day,advertiser,topic", "init": "model", "accept": "all"}
        report = start(lab, write(lab, f"{night}.csv", rows), **options).finish()
    further = report["model"]["job"]["averages"]["further"]
    assert all(any(each["day_levels"] for each in own["columns"]) for own in further)
    rows = [row | {"day": day} for row in rows[:50] for day in ("Fri", "Sat", "Sun")]
    expected = predict(lab, write(lab, "scored.csv", rows))
    _, conversions, values = expected[1::3].sum(0) / expected[0::3].sum(0)
    assert conversions > 2 and values < 0.7
    lab.run("export", "model", "--format", "parquet", "--out", "tables")
    lab.run("export", "model", "--format", "onnx", "--out", "network.onnx")
    program, text = ROOT / "tests/cluster/plain_onnx.py", (lab.folder / "scored.csv").read_text()
    found = python(lab, program, "tables", "network.onnx", "prediction", *NAMES[1:], text=text)
    assert np.loadtxt(io.StringIO(found)) == pytest.approx(expected, rel=1e-5)


@pytest.mark.parametrize("span_steps", [1, 4], ids=["one-lane", "two-lanes"])
def test_every_label_is_counted_once_through_faults(lab, brake, span_steps):
    rows = generate(lab, 1, 150_000)
    options = {"workers": 3, "servers": 3, "step_rows": 64, "snapshot_bytes": 1 << 20}
    job = start(lab, write(lab, "night.csv", rows), span_steps=span_steps, **options)
    status = job.wait_for_progress()
    assert [each["label"] for each in status["outputs"]] == NAMES
    assert status["outputs"][0]["rows"] == status["rows_trained"]
    for task in status["tasks"][:2]:
        os.kill(task["pid"], signal.SIGKILL)
    status = job.wait_for_progress(status)
    lab.kill_with_its_files(status["servers"][0])
    status = job.wait_for_progress(status)
    os.kill(status["master"]["pid"], signal.SIGKILL)
    report = job.finish()
    assert report["rows_trained"] == len(rows) and report["attempts_replaced"] >= 3
    counted = report["gate"]["nights"][-1]["outputs"]
    clicks, conversions = (column(rows, name).sum() for name in NAMES[:2])
    assert [int(counted[label]["rows"]) for label in LABELS] == [len(rows), clicks, conversions]
    assert counted[LABELS[1]]["label_mean"] == pytest.approx(conversions / clicks, rel=1e-12)


def test_a_night_whose_conversions_have_not_arrived_is_refused(lab):
    monday, tuesday = generate(lab, 1), generate(lab, 2)

    def changed(name, every, **labels):
        rows = [row if number % every == 1 else row | labels for number, row in enumerate(tuesday)]
        return {"data": write(lab, name, rows), "state": lab.folder / f"{name}.state"}

    dead = changed("dead.csv", 1, conversion=0, value="")
    assert "'conversion': it is 0 in all" in refusal(lab, **dead, labels=LABELS[:2], out="first")
    assert "'value' has no value in" in refusal(lab, **dead, out="first", fresh=True)
    first = start(lab, write(lab, "monday.csv", monday)).finish()
    for night, reason in (
        (dead, "'conversion': it is 0 in all"),
        (changed("late.csv", 3, conversion=0, value=""), "'conversion': its mean is"),
        (changed("blank.csv", 9, conversion=""), "of the rows teach it"),
        (changed("free.csv", 1, value=0), "'value': it is 0 in all"),
    ):
        said = refusal(lab, **night, init="model", fresh=True)
        assert reason in said and "may not have arrived yet" in said, said
    assert json.loads((lab.folder / "model/report.json").read_text()) == first
    cents = [row | {"value": row["value"].replace(".", "")} for row in tuesday]
    assert "If its unit has changed" in refusal(lab, write(lab, "cents.csv", cents), init="model")
    assert "Other outputs need a new model" in refusal(lab, "cents.csv", LABELS[:2], init="model")
    start(lab, write(lab, "tuesday.csv", tuesday), init="model").finish()


def test_a_first_night_whose_last_hours_lack_their_conversions_is_refused(lab):
    rows = generate(lab, 1, 200_000)
    young = [row for row in rows if row["time"] > "2024-03-04 20"]
    assert 0 < len(young) < len(rows) / 5
    for row in young:
        row |= {"conversion": 0, "value": ""}
    assert "its mean is 0 in the last hours" in refusal(lab, write(lab, "zeros.csv", rows))
    for row in young:
        row["conversion"] = ""
    start(lab, write(lab, "blanks.csv", rows)).finish()


def test_a_model_whose_values_are_on_the_wrong_rows_is_worse(lab):
    rows, later = generate(lab, 1, 100_000), generate(lab, 2)
    for number, row in enumerate(rows + later):
        row["value"] = round(float(row["true_value"]) * (0.5 + number % 2), 2)
    options = {"labels": ["click", "value:loss=gamma"], "eval": write(lab, "later.csv", later)}
    start(lab, write(lab, "sound.csv", rows), **options).finish()
    shifted = [row | {"value": rows[number - 1]["value"]} for number, row in enumerate(rows)]
    said = refusal(lab, write(lab, "shifted.csv", shifted), **options)
    assert "the label 'value': on 60000 held-out rows the loss is" in said, said


RANKER = """
import sys
import nightjar.torch as nt
from torch import nn

class Ranker(nn.Module):
    def __init__(self, outputs=3):
        super().__init__()
        self.ids = nt.Embedding(["advertiser", "topic", "device"], 4)
        layers = nn.Linear(12, 16), nn.ReLU(), nn.Linear(16, outputs)
        self.network = nn.Sequential(nn.Flatten(), *layers)

    def forward(self, batch):
        return self.network(self.ids(batch)) + batch.base_odds

if sys.argv[1:] == ["score"]:
    print(nt.load("model", Ranker).predict("later.csv").tolist())
else:
    nt.train(Ranker, labels=sys.argv[1:])
"""


def run_module(lab, data, labels, *arguments, **options):
    lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
    (lab.folder / "ranker.py").write_text(RANKER)
    (lab.folder / "job.toml").write_text(f"format = 'csv'\nlabel = {labels}\nworkers = 2\n")
    program = test_torch.PYTHON, "ranker.py", *arguments
    return lab.train("job.toml", "--", *program, command="run", data=data, **options)


@test_torch.pytestmark
def test_a_module_learns_the_outputs_of_its_job(lab):
    rows, later = generate(lab, 1, 200_000), generate(lab, 2)
    held_out = write(lab, "later.csv", later)
    report = run_module(lab, write(lab, "night.csv", rows), LABELS, eval=held_out).finish()
    predicted = np.array(test_torch.python(lab, "ranker.py", "score"))
    assert ratios(predicted, later) == pytest.approx([1, 1, 1], abs=0.15)
    _, conversion, value = report["eval"]["outputs"]
    assert conversion["normalized_entropy"] < 1 and value["normalized_deviance"] < 1
    converted = column(later, "conversion") > 0
    total = column(later, "value")[converted].sum()
    assert value["calibration"] == pytest.approx(predicted[converted, 2].sum() / total, rel=1e-3)

    dead = write(lab, "dead.csv", [row | {"conversion": 0} for row in generate(lab, 3, 100_000)])
    job = run_module(lab, dead, LABELS, init="model", eval=held_out)
    assert job.process.wait() != 0 and "'conversion': it is 0 in all" in job.process.output
    job = run_module(lab, dead, LABELS, "items", fresh=True)
    assert job.process.wait() != 0 and "takes neither labels= nor loss=" in job.process.output


@test_torch.pytestmark
def test_a_modules_only_label_may_be_an_amount(lab):
    rows = generate(lab, 1)
    rows = [row | {"paid": float(row["true_value"]) * (0.5 + n % 2)} for n, row in enumerate(rows)]
    run_module(lab, write(lab, "later.csv", rows), ["paid:loss=gamma"], param="outputs=1").finish()
    predicted = np.array(test_torch.python(lab, "ranker.py", "score"))
    assert np.corrcoef(predicted, column(rows, "true_value"))[0, 1] > 0.6
    assert predicted.mean() == pytest.approx(column(rows, "paid").mean(), rel=0.1)


@pytest.mark.parametrize(("loss", "offset"), [("squared", -200), ("poisson", 0), ("gamma", 0)])
def test_an_only_label_of_amounts_is_predicted_by_its_mean_despite_an_absurd_one(lab, loss, offset):
    rows = generate(lab, 1, 100_000)
    means = column(rows, "true_value")
    random = np.random.default_rng(1)
    amounts = means * random.lognormal(-0.5, 1, len(rows))
    if loss == "poisson":  # As revenue for each impression is.
        amounts *= 10 * (random.random(len(rows)) < 0.1)
    amounts[len(rows) * 9 // 10] = 1e15
    rows = [row | {"paid": f"{paid + offset:.2f}"} for row, paid in zip(rows, amounts, strict=True)]
    data = write(lab, "night.csv", rows[10_000:])
    report = start(
        lab, data, [f"paid:loss={loss}"], eval=write(lab, "held.csv", rows[:10_000])
    ).finish()
    assert report["eval"]["normalized_deviance"] < 1 and "logloss" not in report["eval"]
    predicted = predict(lab, data) - offset
    assert predicted.mean() == pytest.approx(means.mean(), rel=0.08)
    assert np.corrcoef(predicted, means[10_000:])[0, 1] > 0.6


def payments(lab, name, odd=None, every=1, spread=1, seed=1):
    """Writes log-normal amounts, with `odd` in place of one in `every`. Returns the amounts."""
    amounts = np.random.default_rng(seed).lognormal(3, spread, 5000).round(2)
    if odd is not None:
        amounts[::every] = odd
    write(lab, name, [{"topic": f"t{n % 7}", "paid": paid} for n, paid in enumerate(amounts)])
    return amounts


def start_on_payments(lab, loss="poisson", **options):
    return start(lab, "night.csv", [f"paid:loss={loss}"], features="topic", **options)


@pytest.mark.parametrize(
    ("loss", "placeholder", "every"),
    [
        ("gamma", 999999999, 125),
        ("poisson", 999999999, 60),
        ("squared", -999999999, 125),
        ("poisson", 9999, 125),
        ("gamma", 999, 125),
        ("squared", -999, 125),
        ("gamma", 9999, 2),
    ],
)
def test_a_first_night_with_a_placeholder_is_refused(lab, loss, placeholder, every):
    payments(lab, "night.csv", placeholder, every)
    job = start_on_payments(lab, loss)
    assert job.process.wait() != 0 and f"'paid' is {placeholder} in" in job.process.output
    assert not (lab.folder / "model/report.json").exists()


def test_repeated_large_amounts_may_be_accepted_and_their_cut_is_told(lab):
    payments(lab, "night.csv", 100_000, 1000)
    job = start_on_payments(lab)
    assert job.process.wait() != 0 and "give --accept calibration" in job.process.output
    job = start_on_payments(lab, accept="calibration,constant")
    job.finish()
    assert "Training cuts such amounts" in job.process.output


def test_a_heavy_tail_is_no_placeholder(lab):
    payments(lab, "night.csv", spread=3)
    start_on_payments(lab, accept="constant", workers=1).finish()


def test_a_price_list_and_a_cap_are_no_placeholders(lab):
    random = np.random.default_rng(1)
    prices = random.choice([4.99, 9.99, 99.99], 5000, p=[0.5, 0.4, 0.1])
    capped = random.lognormal(3, 1, 5000).round(2).clip(max=100)
    rows = zip(random.integers(7, size=5000), prices, capped, strict=True)
    write(lab, "night.csv", [{"topic": topic, "price": a, "capped": b} for topic, a, b in rows])
    labels = ["price:loss=gamma", "capped:loss=gamma"]
    start(lab, "night.csv", labels, features="topic", accept="constant").finish()


def orders(lab, prices, shares, seed=1):
    """Writes orders at these prices. One whose price is None is a basket, of about 20."""
    random = np.random.default_rng(seed)
    baskets = random.lognormal(3, 0.6, 5000).round(2)
    chosen = random.choice(prices, 5000, p=shares)
    rows = zip(random.integers(7, size=5000), chosen, baskets, strict=True)
    write(lab, "night.csv", [{"topic": t, "paid": price or basket} for t, price, basket in rows])


def inspect_orders(lab):
    options = ["--model", "deep", "--format", "csv", "--label", "paid:loss=gamma"]
    return lab.run("inspect", *options, "--data", "night.csv", check=False)


@pytest.mark.parametrize(
    ("prices", "shares"),
    [([0.99, 59.99], [0.5, 0.5]), ([7, 27, 997], [0.6, 0.35, 0.05]), ([None, 299], [0.2, 0.8])],
    ids=["trial", "course", "one-product"],
)
def test_a_shop_with_a_few_prices_gets_a_warning_and_no_refusal(lab, prices, shares):
    orders(lab, prices, shares)
    done = inspect_orders(lab)
    assert done.returncode == 0, done.stderr
    assert f"'paid' is {prices[-1]} in" in done.stderr


@pytest.mark.parametrize(
    ("prices", "shares"),
    [
        ([4.99, 99.99, 9999], [0.8, 0.19, 0.01]),
        ([4.99, 99.99, 65535], [0.8, 0.19, 0.01]),
        ([None, 999.99], [0.2, 0.8]),
        ([None, 5000], [0.9, 0.1]),
        ([None, 9999], [0.07, 0.93]),
    ],
    ids=["nines", "far", "nines-with-cents", "among-baskets", "nearly-all"],
)
def test_a_placeholder_is_refused_beside_a_few_prices_too(lab, prices, shares):
    orders(lab, prices, shares)
    done = inspect_orders(lab)
    assert done.returncode == 2 and f"'paid' is {prices[-1]} in" in done.stderr


def test_a_price_inside_a_heavy_tail_is_no_placeholder(lab):
    amounts = payments(lab, "night.csv", 460, 200)
    assert 2 * np.quantile(amounts[amounts < 460], 0.99) < 460
    assert (amounts == 460).sum() < ((amounts > 230) & (amounts != 460)).sum()
    done = inspect_orders(lab)
    assert done.returncode == 0 and "placeholder" not in done.stderr, done.stderr


def test_an_accepted_price_may_change(lab):
    def night(seed, price, accept):
        orders(lab, [None, price], [0.85, 0.15], seed)
        start_on_payments(lab, init="model", accept=accept).finish()

    night(1, 499, "constant,calibration")
    night(2, 479, "constant,worse")


def test_a_later_nights_placeholder_is_refused_until_it_has_been_accepted_once(lab):
    def night(number, placeholder, accept="constant,click-rate,worse"):
        payments(lab, f"{number}.csv", placeholder, 125, seed=number)
        options = {"features": "topic", "init": "model", "accept": accept}
        return start(lab, f"{number}.csv", ["paid:loss=poisson"], **options)

    night(1, None).finish()
    job = night(2, 999)
    assert job.process.wait() != 0 and "'paid' is 999 in" in job.process.output
    night(2, 999, accept="all").finish()
    night(3, 999).finish()


@pytest.mark.parametrize("first", [[], ["click"]], ids=["only", "further"])
def test_held_out_scores_count_amounts_beyond_the_range_in_full(lab, first):
    def with_clicks(name):
        rows = rows_of(lab.folder / name)
        return write(lab, name, [row | {"click": int(n % 9 == 0)} for n, row in enumerate(rows)])

    payments(lab, "night.csv")
    amounts = payments(lab, "held.csv", 20_000, 1000)
    options = {"features": "topic", "accept": "all", "eval": with_clicks("held.csv")}
    job = start(lab, with_clicks("night.csv"), [*first, "paid:loss=poisson"], **options)
    reported = job.finish()["eval"]["outputs"][-1]
    assert "5 beyond the model's range" in job.process.output
    predicted = predict(lab, "held.csv").reshape(len(amounts), -1)[:, -1]
    done = json.loads(
        lab.run("eval", "model", "--data", "held.csv", "--json", "--by", "topic").stdout
    )
    for scores in (reported, done["outputs"][-1]):
        assert scores["calibration"] == pytest.approx(predicted.sum() / amounts.sum(), rel=1e-4)
        assert scores["mean"] == pytest.approx(amounts.mean(), rel=1e-4)
        assert scores["rows_beyond_range"] == 5
        assert scores["calibration_within_range"] > 1.2 * scores["calibration"]
    of_topic = done["groups"][0]["outputs"][-1]
    assert of_topic["mean"] == pytest.approx(amounts[::7].mean(), rel=1e-4)


@pytest.mark.parametrize(
    ("labels", "options", "reason"),
    [
        (["click", "conversion:given=tap"], {}, "given= must name an earlier label"),
        (["click", "value:given=conversion", "conversion"], {}, "must name an earlier label"),
        (["conversion:given=click"], {}, "takes no given="),
        (["click", "click"], {}, "a label twice"),
        (["click", "value:loss=huber"], {}, "gamma"),
        (["click", "profit"], {}, "'profit'"),
        (["click", "value"], {}, "give it a :loss="),
        (["click", "refund:loss=poisson"], {}, "loss=poisson takes no negative numbers"),
        (["refund:loss=poisson"], {}, "loss=poisson takes no negative numbers"),
        (["click", "conversion:loss=gamma"], {}, "is mostly 0"),
        (LABELS, {"eval": "clicks.csv"}, "'conversion'"),
        (LABELS, {"model": "lr", "width": None, "layers": None}, "needs --model deep"),
        (["click"], {"features": "topic,conversion"}, "'conversion' gives the label away"),
        (LABELS[:2], {"features": "topic,value"}, "'value' gives the label away"),
        (["click"], {"features": "topic,cost"}, "'cost' gives the label away"),
    ],
)
def test_unsound_labels_are_refused_with_their_cause(lab, labels, options, reason):
    rows = [row | {"refund": int(row["conversion"]) * -3} for row in generate(lab, 1, 10_000)]
    rows = [row | {"cost": int(row["click"]) * (1 + n % 90)} for n, row in enumerate(rows)]
    write(lab, "clicks.csv", [{name: row[name] for name in [*FEATURES, "click"]} for row in rows])
    assert reason in refusal(lab, write(lab, "night.csv", rows), labels, **options)
    assert not (lab.folder / "model/report.json").exists()
