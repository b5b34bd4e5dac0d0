"""The models' quality, on small data. bench/quality.py makes the full-size comparisons."""

import gzip
import json
import subprocess

import numpy as np
import pytest
from harness import BUILD, SANITIZED, SHARED_DATA, flags

pytestmark = pytest.mark.skipif(SANITIZED, reason="quality does not depend on the build")

SHAPE = {"workers": 4, "servers": 2}


def generate(lab, kind="clicks", rows=300_000, **options):
    lab.run("generate", kind, *flags(out="logs", rows=rows, test_rows=100_000, files=4, **options))
    return {
        "data": lab.folder / "logs/train",
        "eval": lab.folder / "logs/test",
        "format": "criteo" if kind == "clicks" else "ratings",
    }


def run_reference(tool, **options):
    words = [BUILD / "tests/reference" / tool, *flags(**options)]
    return json.loads(subprocess.check_output(words).splitlines()[-1])


def sequential(**options):
    return run_reference("sequential", **options)


def train(lab, out="model", **options):
    return lab.train(out=out, state=lab.folder / f"{out}.state", **options).finish()["eval"]


def lines_of(folder):
    return [line for part in sorted(folder.iterdir()) for line in part.read_text().splitlines(True)]


@pytest.mark.parametrize(
    ("data", "job"),
    [
        ({}, {"matrices": 20}),
        ({}, {"staleness": 0}),
        ({"correlation": 0.9}, {}),
        ({"drift": 0.5}, {}),
        ({"viral": 0.3}, {}),
    ],
    ids=["plain", "synchronous", "correlated", "drift", "viral"],
)
def test_clicks_match_sequential_training(lab, data, job):
    files = generate(lab, **data)
    assert train(lab, **files, **SHAPE, **job)["logloss"] < 1.003 * sequential(**files)["logloss"]


def test_rare_clicks_in_small_steps_stay_calibrated(lab):
    files = generate(lab, rows=600_000, click_rate=0.008)
    scores = train(lab, **files, **SHAPE, step_rows=256)
    assert scores["logloss"] < 1.005 * sequential(**files)["logloss"]
    assert scores["calibration"] == pytest.approx(1, abs=0.12)  # 800 held-out clicks.


def test_hundreds_of_steps_with_hardly_a_click_do_not_swing_the_model(lab):
    files = generate(lab, rows=1_000_000, click_rate=0.04)
    scores = run_reference("replay", **files, workers=800)["eval"]  # At the greatest delay.
    assert scores["calibration"] == pytest.approx(1, abs=0.04)  # 4,000 held-out clicks.
    assert scores["logloss"] < 1.003 * sequential(**files, rates=0.1, betas=15)["logloss"]


@pytest.mark.parametrize("name", ["sorted.tsv", "sorted.tsv.gz"])
def test_input_sorted_by_label_trains_as_well(lab, name):
    files = generate(lab, rows=100_000)
    text = "".join(sorted(lines_of(files["data"]), key=lambda line: line[0])).encode()
    (lab.folder / name).write_bytes(gzip.compress(text, 1) if name.endswith("gz") else text)
    scores = train(lab, **(files | {"data": name}), **SHAPE)
    assert scores["logloss"] < 1.005 * sequential(**files)["logloss"]


@pytest.mark.parametrize("workers", [1, 4, 16])
def test_input_sorted_by_label_stays_calibrated(lab, workers):
    files = generate(lab, rows=100_000)
    text = lab.folder / "sorted.tsv"
    text.write_text("".join(sorted(lines_of(files["data"]), key=lambda line: line[0])))
    scores = run_reference("replay", **(files | {"data": text}), workers=workers)["eval"]
    assert scores["calibration"] == pytest.approx(1, abs=0.04)


def test_rare_clicks_sorted_by_label_are_calibrated_as_if_unsorted(lab):
    files = generate(lab, rows=300_000, click_rate=0.02)
    unsorted = run_reference("replay", **files, workers=4)["eval"]
    data = lab.folder / "sorted.tsv"
    data.write_text("".join(sorted(lines_of(files["data"]), key=lambda line: line[0])))
    scores = run_reference("replay", **(files | {"data": data}), workers=4)["eval"]
    assert scores["calibration"] == pytest.approx(unsorted["calibration"], abs=0.05)
    assert scores["logloss"] < 1.005 * unsorted["logloss"]


@pytest.mark.parametrize(
    ("count", "suffix", "place"),
    [(1200, "", 1), (1200, ".gz", 0), (100, ".gz", 1), (1200, "", 0.51)],
    ids=["many-files", "many-archives", "end-of-an-archive", "between-samples"],
)
def test_rare_clicks_that_lie_together_are_calibrated(lab, count, suffix, place):
    files = generate(lab, rows=300_000, click_rate=0.008)
    unsorted = run_reference("replay", **files, workers=4)["eval"]
    lines = lines_of(files["data"])
    rows = [line for line in lines if line[0] == "0"]
    at = int(place * len(rows))
    rows[at:at] = [line for line in lines if line[0] == "1"]
    data = lab.folder / "sorted"
    data.mkdir()
    for i in range(count):
        text = "".join(rows[i * len(rows) // count : (i + 1) * len(rows) // count]).encode()
        (data / f"{i:04}.tsv{suffix}").write_bytes(gzip.compress(text, 1) if suffix else text)
    scores = run_reference("replay", **(files | {"data": data}), workers=4)["eval"]
    assert scores["calibration"] == pytest.approx(unsorted["calibration"], abs=0.1)


def test_sorted_rows_that_cannot_be_mixed_are_refused(lab):
    files = generate(lab, rows=600_000, click_rate=0.04)
    text = "".join(sorted(lines_of(files["data"]), key=lambda line: line[0])).encode()
    data = lab.folder / "sorted.tsv.zst"
    data.write_bytes(subprocess.check_output(["zstd", "-1", "--long=27", "-c"], input=text))
    done = lab.run("train", *flags(**files | {"data": data}, out="model"), check=False)
    assert done.returncode == 2 and "sorted by label" in done.stderr, done.stderr


@pytest.mark.parametrize(("late", "rows"), [(False, 10_000), (True, 10_000), (True, 50_000)])
def test_a_daily_cycle_is_calibrated_to_the_whole_day(lab, late, rows):
    random = np.random.default_rng(1)

    def hour_of_rows(hour, joined=True):
        ads = random.integers(50, size=rows)
        rates = (0.1 + ads / 250) * (1 + 0.25 * np.sin(2 * np.pi * (hour - 4) / 24))
        clicks = (random.random(len(ads)) < rates) & joined
        return "".join(
            f"{click:d},ad{ad}\n" for click, ad in zip(clicks.tolist(), ads, strict=True)
        )

    for hour in range(24):
        (lab.folder / f"logs/{hour}").mkdir(parents=True)
        text = "click,ad\n" + hour_of_rows(hour, joined=not late or hour < 23)
        (lab.folder / f"logs/{hour}/part.csv").write_text(text)
    (lab.folder / "next.csv").write_text("click,ad\n" + "".join(map(hour_of_rows, range(24))))
    scores = train(lab, data="logs", eval="next.csv", format="csv", label="click", **SHAPE)
    assert scores["calibration"] == pytest.approx(0.97 if late else 1, abs=0.03)


@pytest.mark.parametrize("trend", [-0.5, 0.5])
def test_a_daily_cycle_with_drift_is_calibrated_to_the_next_day(lab, trend):
    random = np.random.default_rng(1)
    changes = trend + random.normal(0, 0.8, 10)

    def hour_of_rows(hour, time):
        ads = random.integers(10, size=30_000)
        margins = ads / 10 - 1.2 + changes[ads] * time + 0.3 * np.sin(2 * np.pi * (hour - 4) / 24)
        clicks = random.random(len(ads)) < 1 / (1 + np.exp(-margins))
        rows = zip(clicks.tolist(), ads.tolist(), strict=True)
        return "".join(f"{click:d},ad{ad}\n" for click, ad in rows)

    (lab.folder / "logs").mkdir()
    for hour in range(24):
        text = hour_of_rows(hour, time=(hour + 0.5) / 24)
        (lab.folder / f"logs/{hour:02}.csv").write_text("click,ad\n" + text)
    next_day = "".join(hour_of_rows(hour, time=1) for hour in range(24))
    (lab.folder / "next.csv").write_text("click,ad\n" + next_day)
    files = {"data": lab.folder / "logs", "eval": lab.folder / "next.csv"}
    scores = run_reference("replay", **files, format="csv", label="click", workers=4)["eval"]
    assert scores["calibration"] == pytest.approx(1, abs=0.03)


def test_a_warm_start_follows_drift_that_speeds_up_under_a_cycle(lab):
    random = np.random.default_rng(1)
    effects = np.linspace(-2.3, -0.3, 10)
    changes = 0.4 * np.array([1, -1, -1, 1, 0, 0, 1, -1, -1, 1])

    def write_day(name, time_of):
        lines = ["click,ad\n"]
        for hour in range(24):
            ads = random.integers(10, size=30_000)
            time = time_of(hour)
            margins = changes[ads] * time + 0.6 * time**2 + 0.3 * np.sin(2 * np.pi * hour / 24)
            clicks = random.random(len(ads)) < 1 / (1 + np.exp(-effects[ads] - margins))
            lines += map("{:d},ad{}\n".format, clicks.tolist(), ads.tolist())
        (lab.folder / name).write_text("".join(lines))

    write_day("first.csv", lambda hour: (hour + 0.5) / 24 - 1)
    write_day("second.csv", lambda hour: (hour + 0.5) / 24)
    write_day("next.csv", lambda hour: 1)
    options = {"format": "csv", "label": "click", "out": "model", **SHAPE}
    lab.run("train", *flags(data="first.csv", **options))
    lab.run("train", *flags(data="second.csv", eval="next.csv", init="model", **options))
    report = json.loads((lab.folder / "model/report.json").read_text())
    assert report["eval"]["calibration"] == pytest.approx(1, abs=0.03)


def test_a_small_day_whose_cycle_looks_like_a_trend_is_calibrated_to_all_of_it(lab):
    random = np.random.default_rng(1)
    files = {"data": lab.folder / "today.csv", "eval": lab.folder / "tomorrow.csv"}
    for path in files.values():
        hours = np.sort(random.integers(24, size=100_000))
        clicks = random.random(len(hours)) < 0.15 - hours * 0.003
        rows = (f"{click:d},{hours[i]},ad{i % 7}\n" for i, click in enumerate(clicks.tolist()))
        path.write_text("click,hour,ad\n" + "".join(rows))
    scores = run_reference("replay", **files, format="csv", label="click")["eval"]
    assert scores["calibration"] == pytest.approx(1, abs=0.05)


def test_a_nights_date_takes_no_share_of_the_bias(lab):
    random = np.random.default_rng(1)
    for night, rate in enumerate([0.1, 0.14]):
        ads = random.integers(50, size=20_000)
        clicks = random.random(len(ads)) < rate * (0.5 + ads / 50)
        rows = [f"{click:d},ad{ad},day{night}\n" for click, ad in zip(clicks, ads, strict=True)]
        (lab.folder / f"{night}.csv").write_text("click,ad,date\n" + "".join(rows))
        options = {"format": "csv", "label": "click", "init": "model", "accept": "click-rate"}
        lab.train(data=f"{night}.csv", **options).finish()
    (lab.folder / "rows.csv").write_text("ad,date\nad7,day1\nad7,day2\n")
    tonight, tomorrow = lab.run("predict", "model", "--data", "rows.csv").stdout.split()
    assert tonight == tomorrow


def test_a_column_that_groups_the_files_is_learnt(lab):
    random = np.random.default_rng(1)
    rates = [0.1, 0.2, 0.35]
    for part in range(61):  # The last is held out, and holds every site.
        sites = np.full(3000, part % 3) if part < 60 else np.arange(30_000) % 3
        clicks = random.random(len(sites)) < np.take(rates, sites)
        rows = (
            f"{int(click)},s{site},{i % 7}\n"
            for i, (click, site) in enumerate(zip(clicks, sites, strict=True))
        )
        folder = lab.folder / ("train" if part < 60 else "test")
        folder.mkdir(exist_ok=True)
        (folder / f"{part}.csv").write_text("click,site,slot\n" + "".join(rows))
    scores = train(lab, data="train", eval="test", format="csv", label="click", **SHAPE)
    chances = np.take(rates, sites)
    assert scores["logloss"] < 1.003 * -np.mean(np.log(np.where(clicks, chances, 1 - chances)))


def test_one_site_after_another_trains_as_well_as_sequentially(lab):
    random = np.random.default_rng(1)
    planted = random.normal(0, 0.3, (10, 50))
    for name, sites in ("train", np.arange(600_000) // 300_000), ("test", np.arange(50_000) % 2):
        values = np.minimum(random.zipf(1.4, (len(sites), 10)) - 1, 49)
        margins = planted[np.arange(10), values].sum(1) - 2.2 + 1.6 * sites
        clicks = random.random(len(sites)) < 1 / (1 + np.exp(-margins))
        header = ",".join(["click", "site", *"abcdefghij"])
        table = np.column_stack([clicks, sites, values])
        np.savetxt(lab.folder / name, table, "%d", ",", header=header, comments="")
    files = {"data": lab.folder / "train", "eval": lab.folder / "test"}
    files |= {"format": "csv", "label": "click"}
    scores = run_reference("replay", **files, workers=4, delay=1.5)["eval"]
    assert scores["logloss"] < 1.004 * sequential(**files)["logloss"]


def test_warm_start_matches_training_on_both_nights(lab):
    files = generate(lab)
    parts = sorted(files["data"].iterdir())
    first = train(lab, "first", **(files | {"data": parts[:2]}), **SHAPE)
    second = train(lab, "second", **(files | {"data": parts[2:]}), init="first", servers=3)
    both = train(lab, "both", **files, **SHAPE)
    assert second["logloss"] == pytest.approx(both["logloss"], rel=0.001)
    assert second["logloss"] < 0.995 * first["logloss"]


def test_penalties_make_the_model_smaller(lab):
    files = generate(lab, rows=100_000)
    runs = {"plain": {}, "l1": {"l1": 2}, "l2": {"l2": 5}}
    loss = {name: train(lab, name, **files, **options)["logloss"] for name, options in runs.items()}
    weights = {name: np.array([float(row[2]) for row in lab.dump(name)]) for name in runs}
    assert len(weights["l1"]) < len(weights["plain"]) / 10
    assert loss["l1"] < 1.005 * loss["plain"]
    assert np.sum(weights["l2"] ** 2) < 0.8 * np.sum(weights["plain"] ** 2)


def test_example_weights_undo_downsampling(lab):
    files = generate(lab, click_rate=0.05)
    header = ",".join(["weight", "click", *(f"c{i}" for i in range(26))]) + "\n"
    for name, keep in ("data", 4), ("eval", 1):
        with (lab.folder / f"{name}.csv").open("w") as file:
            file.write(header)
            for i, line in enumerate(lines_of(files[name])):
                click, *fields = line.split("\t")
                if click == "1" or i % keep == 0:
                    file.write(",".join(["1" if click == "1" else str(keep), click, *fields[13:]]))
    scores = train(
        lab, data="data.csv", eval="eval.csv", format="csv", label="click", weight="weight"
    )
    assert scores["calibration"] == pytest.approx(1, abs=0.1)


def test_real_values_of_any_scale_are_learnt(lab):
    random = np.random.default_rng(1)
    scales, planted = 10 ** random.uniform(-3, 4, 20), random.normal(0, 0.4, 20)
    for name in "train", "test":
        values = random.normal(size=(20_000, 20))
        margins = values @ planted - 1
        clicks = random.random(len(margins)) < 1 / (1 + np.exp(-margins))
        with (lab.folder / name).open("w") as file:
            for click, row in zip(clicks, (values + 1) * scales, strict=True):
                print(int(click), *(f"{i}:{x:.5g}" for i, x in enumerate(row)), file=file)
    best = np.mean(np.log1p(np.exp(np.where(clicks, -margins, margins))))
    loss = train(lab, data="train", eval="test", format="libsvm")["logloss"]
    assert loss < 1.01 * best
    served = json.loads(lab.run("eval", "model", "--data", "test", "--json").stdout)
    assert served["logloss"] == pytest.approx(loss, rel=1e-5)


def test_factorization_matches_sequential_training(lab):
    files = generate(lab, "ratings", rows=500_000)
    best = sequential(**files, epochs=4, rates="0.15,0.25", betas="3", l2s="0.01,0.03")
    assert train(lab, **files, **SHAPE, epochs=4, l2=0.01)["rmse"] < 1.01 * best["rmse"]


@pytest.mark.skipif(not SHARED_DATA.exists(), reason="the public samples are absent")
@pytest.mark.parametrize(
    ("name", "options", "reference"),
    [
        ("criteo", {"format": "criteo"}, 0.4701),
        ("avazu", {"format": "csv", "label": "click", "ignore": "id"}, 0.4063),
        ("a9a", {"format": "libsvm"}, 0.3238),
        ("ml-latest-small", {"format": "ratings"}, 0.874),
        ("ml-latest-small", {"format": "ratings", "epochs": 10, "workers": 16}, 0.874),
    ],
)
def test_defaults_suit_public_samples(lab, name, options, reference):
    data, held_out = (next((SHARED_DATA / name).glob(f"{part}*")) for part in ("train", "test"))
    scores = train(lab, data=data, eval=held_out, **options)
    assert scores.get("logloss", scores.get("rmse")) < 1.02 * reference
