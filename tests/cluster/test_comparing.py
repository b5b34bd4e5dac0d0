"""`eval` by slices, within groups and beside another model, and `predict --with`."""

import gzip
import json
from collections import defaultdict

import numpy as np
import pytest
import test_outputs
import test_serving
from test_outputs import write
from test_serving import in_process, train

SHOP = {"format": "csv", "label": "click", "weight": "weight", "numeric": "price,hour"}


def mean_auc_within(groups, labels, scores, weights=None):
    """By comparing every pair. Also gives the number of groups that have an AUC."""
    members = defaultdict(list)
    for row, group in enumerate(groups):
        if group != "" and not np.isnan(labels[row]):
            members[group].append(row)
    weights = np.ones(len(labels)) if weights is None else weights
    aucs = []
    for own in map(np.array, members.values()):
        ups, downs = own[labels[own] == 1], own[labels[own] == 0]
        if len(ups) and len(downs):
            order = (1 + np.sign(scores[ups, None] - scores[downs])) / 2
            aucs.append(np.average(order, weights=weights[ups, None] * weights[downs]))
    return np.mean(aucs), len(aucs)


def shop_rows(count, seed):
    draw = np.random.default_rng(seed)
    ads, prices = draw.integers(5, size=count), draw.lognormal(2, 1, count).round(2)
    prices[draw.random(count) < 0.3] = 0
    clicks = draw.random(count) < 1 / (1 + np.exp(2 - ads / 2 - (prices > 9)))
    return [
        {
            "click": int(clicks[row]),
            "weight": 1 + row % 3,
            "ad": f"ad{ads[row]}",
            "price": "" if row % 50 == 0 else prices[row],
            "hour": row % 24,
            "device": ["phone", "tv"][row % 7 == 0],
            "request": "" if row % 11 == 0 else f"r{row // 40}",
        }
        for row in range(count)
    ]


def column(rows, name):
    return np.array([float(str(row[name]) or "nan") for row in rows])


def evaluate(lab, *words):
    return json.loads(lab.run("eval", *words, "--json").stdout)


def predictions(lab, model, data):
    return np.loadtxt(lab.run("predict", model, "--data", data).stdout.splitlines())


@pytest.fixture
def shop(lab):
    """Trains `model`, and `old`, which does not know the price. Returns the rows of `test`."""
    write(lab, "night", shop_rows(6000, 1))
    train(lab, data="night", **SHOP | {"numeric": "hour"}, features="ad,hour")
    (lab.folder / "model").rename(lab.folder / "old")
    train(lab, data="night", **SHOP, features="ad,price,hour")
    rows = shop_rows(3000, 2)
    write(lab, "test", rows)
    return rows


def test_two_models_are_compared_in_each_slice_and_within_groups(lab, shop):
    words = "model", "old", "--data", "test", "--by", "device,ad", "--group", "request"
    models = evaluate(lab, *words)
    labels, weights = column(shop, "click"), column(shop, "weight")
    keys = np.array([f"{row['device']},{row['ad']}" for row in shop])
    requests = np.array([row["request"] for row in shop])
    for scores, name in zip(models, ["model", "old"], strict=True):
        chances = predictions(lab, name, "test")
        losses = -np.log(np.where(labels, chances, 1 - chances))
        assert [each["value"] for each in scores["groups"]] == sorted(set(keys))
        for each in scores, *scores["groups"]:
            own = keys == each["value"] if "value" in each else keys != ""
            rate, loss = (np.average(of[own], weights=weights[own]) for of in (labels, losses))
            entropy = -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
            assert each["rows"] == own.sum()
            assert each["normalized_entropy"] == pytest.approx(loss / entropy, rel=1e-5)
            within = mean_auc_within(requests[own], labels[own], chances[own], weights[own])
            assert (each["group_auc"], each["ranked_groups"]) == pytest.approx(within)
    for first, second in zip(*([each, *each["groups"]] for each in models), strict=True):
        assert "difference" not in first and second["standard_error"] > 0
        assert second["difference"] == pytest.approx(second["logloss"] - first["logloss"])
    assert models[1]["difference"] > 3 * models[1]["standard_error"]

    table = lab.run("eval", *words).stdout.splitlines()
    last = models[1]["groups"][-1]
    assert table[-23].endswith("GROUP AUC  CALIBRATION  DIFFERENCE    ERROR  device, ad")
    assert table[-1].split()[:2] == ["2", str(last["rows"])] and table[-1].endswith("  tv, ad4")
    assert f"{last['difference']:+.5f}" in table[-1] and f"{last['group_auc']:.4f}" in table[-1]


def test_many_numbers_come_in_buckets_and_few_by_value(lab, shop):
    hours = evaluate(lab, "model", "--data", "test", "--by", "hour")["groups"]
    assert [each["value"] for each in hours] == [str(hour) for hour in range(24)]
    empty, free, *buckets = evaluate(lab, "model", "--data", "test", "--by", "price")["groups"]
    prices = column(shop, "price")
    assert (empty["value"], empty["rows"]) == ("", np.isnan(prices).sum())
    assert (free["value"], free["rows"]) == ("0", (prices == 0).sum())
    assert len(buckets) == 9
    for bucket in buckets:
        least, most = map(float, bucket["value"].split(".."))
        assert bucket["rows"] == ((least <= prices) & (prices <= most)).sum()
        assert bucket["rows"] == pytest.approx((prices > 0).sum() / 9, rel=0.05)
    by_value = evaluate(lab, "old", "--data", "test", "--by", "price")["groups"]
    assert len(by_value) == len({row["price"] for row in shop})


@in_process
def test_python_evaluates_as_the_command_does(lab, shop):
    model = test_serving.nightjar.load(lab.folder / "model")
    printed = evaluate(lab, "model", "--data", "test", "--by", "device,price", "--group", "request")
    for by in "device,price", ["device", "price"]:
        assert model.evaluate(lab.folder / "test", by=by, group="request") == printed
    with pytest.raises(test_serving.nightjar.Error, match="nowhere"):
        model.evaluate(lab.folder / "test", group="nowhere")


def test_each_output_is_compared_with_the_one_of_its_name(lab):
    rows, later = test_outputs.generate(lab, 1, 30_000), test_outputs.generate(lab, 2, 30_000)
    test_outputs.start(lab, write(lab, "half.csv", rows[::2]), accept="all").finish()
    (lab.folder / "model").rename(lab.folder / "old")
    test_outputs.start(lab, write(lab, "all.csv", rows), accept="all").finish()
    words = "old", "model", "--data", write(lab, "later.csv", later), "--by", "device"
    old, new = evaluate(lab, *words, "--group", "advertiser")
    for first, second in zip([old, *old["groups"]], [new, *new["groups"]], strict=True):
        for one, two in zip(first["outputs"], second["outputs"], strict=True):
            loss = "deviance" if one["label"] == "value" else "logloss"
            if one["rows"]:
                assert two["difference"] == pytest.approx(two[loss] - one[loss], abs=1e-6)
    converted = np.where(column(later, "click") == 1, column(later, "conversion"), np.nan)
    advertisers = [row["advertiser"] for row in later]
    within = mean_auc_within(advertisers, converted, predictions(lab, "model", "later.csv")[:, 1])
    assert new["outputs"][1]["group_auc"] == pytest.approx(within[0])
    assert "group_auc" not in new["outputs"][2]
    text = lab.run("eval", *words).stdout
    assert "\nconversion\nMODEL" in text and "DEVIANCE" in text


def test_predict_carries_columns_as_they_are_written(lab, shop):
    ids = ["007", "7.0", "7", '"a\tb\\c"', "", '"two\nlines"', "damaged"]
    rows = [row | {"request": id} for row, id in zip(shop, ids, strict=False)]
    rows[-1]["price"] = "1,2"
    write(lab, "ids", rows + shop)
    plain = lab.run("predict", "model", "--data", "ids").stdout.splitlines()
    lines = lab.run("predict", "--with", "request,ad", "model", "--data", "ids").stdout
    requests, ads, scores = zip(*(line.split("\t") for line in lines.splitlines()), strict=True)
    assert requests[:7] == ("007", "7.0", "7", r"a\tb\\c", "", r"two\nlines", "")
    assert list(ads[7:]) == [row["ad"] for row in shop] and list(scores) == plain
    refused = lab.run("predict", "model", "--data", "ids", "--with", "nowhere", check=False)
    assert refused.returncode == 2 and "nowhere" in refused.stderr


def test_a_long_archive_that_threads_share_keeps_its_order(lab, shop):
    rows = [row | {"request": number} for number, row in enumerate(shop * 20)]
    for row in rows[500::9000]:
        row["price"] = "1,2"
    text = (lab.folder / write(lab, "long", rows)).read_bytes()
    packed = gzip.compress(text, 1)
    (lab.folder / "long.gz").write_bytes(packed)
    scores = lab.run("predict", "model", "--data", "test").stdout.splitlines() * 20
    expected = [
        "\tnan" if row["price"] == "1,2" else f"{row['request']}\t{score}"
        for row, score in zip(rows, scores, strict=True)
    ]
    lines = lab.run("predict", "model", "--data", "long.gz", "--with", "request").stdout
    assert lines.splitlines() == expected
    words = "model", "old", "--by", "ad", "--max-damaged", 0.01, "--data"
    for one, other in zip(*(evaluate(lab, *words, n) for n in ("long.gz", "long")), strict=True):
        assert one["groups"] == other["groups"] and one["rows"] == len(rows) - 7

    (lab.folder / "cut.gz").write_bytes(packed[:-9000])
    for command in "predict", "eval":
        refused = lab.run(command, "model", "--data", "cut.gz", check=False)
        assert refused.returncode != 0 and "cut.gz" in refused.stderr
