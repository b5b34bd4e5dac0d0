"""The models' quality, on small data. bench/quality.py makes the full-size comparisons."""

import gzip
import json
import os
import signal
import subprocess

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags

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
        ({"drift": 0.5}, {"level": "latest"}),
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


def test_sorted_rows_in_an_archive_with_a_long_window_are_mixed(lab):
    files = generate(lab, rows=600_000, click_rate=0.04)
    text = "".join(sorted(lines_of(files["data"]), key=lambda line: line[0])).encode()
    data = lab.folder / "sorted.tsv.zst"
    data.write_bytes(subprocess.check_output(["zstd", "-1", "--long=27", "-c"], input=text))
    scores = train(lab, **files | {"data": data}, **SHAPE)
    assert scores["calibration"] == pytest.approx(1, abs=0.05)  # 4,000 held-out clicks.
    assert scores["logloss"] < 1.005 * sequential(**files)["logloss"]


def write_night(folder, rows, order, files, suffix, weighted):
    """A day with a cycle, whose last half hour lacks its clicks. Returns its rate of clicks."""
    random = np.random.default_rng(1)
    times, bands, ads = random.random(rows), *random.integers([[12], [50]], size=(2, rows))
    margins = -2.5 + bands / 8 + ads / 50 + 0.4 * np.sin(2 * np.pi * (times - 0.7))
    clicks = (random.random(rows) < 1 / (1 + np.exp(-margins))) & (times < 0.98)
    parts = random.integers(files, size=rows)
    keys = {"time": times, "band": bands, "label": clicks, "time-in-each": parts + times}
    keys["band-in-each"] = parts * 12 + bands
    keys["label-in-each"] = np.arange(rows) // (rows // files) * 2 + clicks
    lines = []
    for row in np.argsort(keys[order], kind="stable").tolist():
        if clicks[row] or not weighted or row % 2:
            weight = 2 if weighted and not clicks[row] else 1
            lines.append(f"{clicks[row]:d},{weight},band{bands[row]},ad{ads[row]}\n")
    folder.mkdir()
    for i in range(files):
        part = lines[i * len(lines) // files : (i + 1) * len(lines) // files]
        text = ("click,weight,band,ad\n" + "".join(part)).encode()
        (folder / f"{i:03}.csv{suffix}").write_bytes(gzip.compress(text, 1) if suffix else text)
    return clicks.mean()


@pytest.mark.parametrize(
    ("rows", "order", "files", "suffix", "weighted", "model"),
    [
        (5000, "time", 1, "", False, "lr"),
        (5000, "band", 1, ".gz", False, "fm"),
        (30_000, "time-in-each", 80, ".gz", True, "lr"),
        (300_000, "time", 1, ".gz", False, "fm"),
        (300_000, "time", 24, "", True, "lr"),
        (300_000, "time-in-each", 30, ".gz", False, "lr"),
        (300_000, "band", 12, "", False, "lr"),
        (300_000, "band", 24, ".gz", False, "lr"),
        (300_000, "band-in-each", 24, ".gz", False, "lr"),
        (300_000, "time", 24, ".gz", False, "lr"),
        (300_000, "label", 3, "", True, "lr"),
        (300_000, "label-in-each", 10, ".gz", False, "lr"),
    ],
)
def test_any_order_is_calibrated_to_the_whole_night(
    lab, rows, order, files, suffix, weighted, model
):
    rate = write_night(lab.folder / "night", rows, order, files, suffix, weighted)
    pairs = "".join(f"band{band},ad{ad}\n" for band in range(12) for ad in range(50))
    (lab.folder / "all.csv").write_text("band,ad\n" + pairs)
    options = {"format": "csv", "label": "click", "weight": "weight", "model": model}
    lab.run("train", *flags(data="night", out="model", **options, **SHAPE))
    scores = np.array(lab.run("predict", "model", "--data", "all.csv").stdout.split(), float)
    assert scores.mean() == pytest.approx(rate, rel=max(0.03, 2 / np.sqrt(rate * rows)))
    by_band = scores.reshape(12, 50).mean(1)
    assert by_band[-1] > 2 * by_band[0]


def test_the_hours_of_a_first_night_leave_the_level_to_the_bias(lab):
    random = np.random.default_rng(1)
    hours = np.arange(480_000) // 20_000
    clicks = random.random(len(hours)) < 0.05 * np.exp(0.4 * np.sin(hours / 3.8))
    rows = map("{:d},{},ad{}\n".format, clicks, hours, random.integers(9, size=len(hours)))
    (lab.folder / "night.csv").write_text("click,hour,ad\n" + "".join(rows))
    (lab.folder / "no-hour.csv").write_text("hour,ad\n,ad1\n")
    options = {"format": "csv", "label": "click", "categorical": "hour"}
    lab.train(data="night.csv", **options, **SHAPE).finish()
    score = float(lab.run("predict", "model", "--data", "no-hour.csv").stdout)
    assert score == pytest.approx(clicks.mean(), rel=0.1)


def test_a_first_night_starts_near_its_click_rate(lab):
    """One step could not take the running bias there from one half."""
    (lab.folder / "night.csv").write_text("click,ad\n" + ("1,a\n" + "0,a\n" * 7) * 2)
    lab.train(data="night.csv", format="csv", label="click", level="latest").finish()
    score = float(lab.run("predict", "model", "--data", "night.csv").stdout.split()[0])
    assert score == pytest.approx(1 / 8, abs=0.05)  # The start comes from a sample.


@pytest.mark.parametrize("epochs", [1, 3])
def test_a_downsampled_night_with_rare_ids_is_calibrated_for_new_rows(lab, epochs):
    random = np.random.default_rng(1)
    clicks = random.random(600_000) < 0.05
    kept = clicks[clicks | (random.random(len(clicks)) < 0.1)]
    weights = np.where(kept, 1, 10)
    ads = (random.random((2, len(kept))) ** 3 * 300_000).astype(int)
    rows = map("{:d},{},ad{}\n".format, kept, weights, ads[0])
    (lab.folder / "night.csv").write_text("click,w,ad\n" + "".join(rows))
    (lab.folder / "new.csv").write_text("ad\n" + "".join(map("ad{}\n".format, ads[1])))
    options = {"format": "csv", "label": "click", "weight": "w", "accept": "constant"}
    lab.train(data="night.csv", epochs=epochs, **options, **SHAPE).finish()
    scores = np.array(lab.run("predict", "model", "--data", "new.csv").stdout.split(), float)
    assert scores.mean() == pytest.approx(np.average(kept, weights=weights), rel=0.03)


def mean_score_of_new_rows(lab, random, clicks, weights, values=100_000, columns=12, **options):
    """Trains on columns of rare ids. The column `n` has the weights or trials."""
    night, new = (random.random((2, len(clicks), columns)) ** 3 * values).astype(int)
    ids = ",".join("abcdefghijklmopqrstu"[:columns])
    line = ",".join(["id%d"] * columns)
    table = np.column_stack([clicks, weights, night])
    header = "click,n," + ids
    np.savetxt(lab.folder / "night", table, "%d,%d," + line, header=header, comments="")
    rows = (lab.folder / "night").read_text().splitlines(keepends=True)
    rows[500::500] = ["damaged\n" + row for row in rows[500::500]]
    (lab.folder / "night").write_text("".join(rows))
    np.savetxt(lab.folder / "new", new, line, header=ids, comments="")
    options |= {
        "format": "csv",
        "label": "click",
        "accept": "constant,lost-clicks",
        "max_damaged": 0.01,
    }
    lab.train(data="night", **options, **SHAPE).finish()
    return np.array(lab.run("predict", "model", "--data", "new").stdout.split(), float).mean()


@pytest.mark.parametrize("options", [{}, {"l2": 5}], ids=str)
def test_heavy_trials_with_rare_ids_are_calibrated_for_new_rows(lab, options):
    random = np.random.default_rng(1)
    trials = (3 * random.pareto(1.3, 50_000) + 1).astype(int)
    clicks = random.binomial(trials, 0.05)
    score = mean_score_of_new_rows(lab, random, clicks, trials, trials="n", **options)
    assert score == pytest.approx(clicks.sum() / trials.sum(), rel=0.06)


# Unclipped, one row has 7% of the trials.
@pytest.mark.parametrize(("most", "bound"), [(1000, 0.03), (10**9, 0.05)])
def test_epochs_over_heavy_trials_are_calibrated_for_new_rows(lab, most, bound):
    random = np.random.default_rng(1)
    trials = (3 * random.pareto(1.3, 50_000) + 1).astype(int).clip(max=most)
    clicks = random.binomial(trials, 0.05)
    score = mean_score_of_new_rows(lab, random, clicks, trials, trials="n", epochs=3)
    assert score == pytest.approx(clicks.sum() / trials.sum(), rel=bound)


@pytest.mark.parametrize(("epochs", "columns"), [(3, 12), (8, 12), (6, 20)])
def test_epochs_over_long_tailed_weights_are_calibrated_for_new_rows(lab, epochs, columns):
    random = np.random.default_rng(1)
    weights = (3 * random.pareto(1.3, 50_000) + 1).astype(int).clip(max=1000)
    clicks = random.random(len(weights)) < 0.15
    score = mean_score_of_new_rows(
        lab, random, clicks, weights, columns=columns, weight="n", epochs=epochs
    )
    assert score == pytest.approx(np.average(clicks, weights=weights), rel=0.05)


@pytest.mark.parametrize(
    "options", [{"epochs": 3}, {"epochs": 3, "model": "fm"}, {"epochs": 2, "l2": 5}], ids=str
)
def test_epochs_over_a_downsampled_night_of_many_ids_are_calibrated_for_new_rows(lab, options):
    random = np.random.default_rng(1)
    clicks = random.random(50_000) < 0.3
    weights = np.where(clicks, 1, 10)
    score = mean_score_of_new_rows(lab, random, clicks, weights, weight="n", **options)
    assert score == pytest.approx(np.average(clicks, weights=weights), rel=0.03)


def test_factors_that_have_learnt_their_rows_by_heart_are_calibrated_for_new_rows(lab):
    random = np.random.default_rng(1)
    clicks = random.random(50_000) < 0.3
    weights = np.where(clicks, 1, 10)
    options = {"weight": "n", "model": "fm", "epochs": 3}
    score = mean_score_of_new_rows(lab, random, clicks, weights, 1000, **options)
    assert score == pytest.approx(np.average(clicks, weights=weights), rel=0.05)


def test_two_dozen_archives_keep_their_level_when_every_worker_is_lost(lab, brake):
    """Each archive is an hour. A sample of the rows after the loss would be far off."""
    random = np.random.default_rng(1)
    (lab.folder / "night").mkdir()
    clicks = []
    for hour in range(24):
        busy = random.random(12_000) < hour / 23
        clicks.append((random.random(len(busy)) < np.where(busy, 0.3, 0.05)) & (hour < 23))
        rows = map("{:d},ad{:d}\n".format, clicks[-1].tolist(), busy.tolist())
        text = ("click,ad\n" + "".join(rows)).encode()
        packed = subprocess.check_output(["zstd", "-1"], input=text)
        (lab.folder / f"night/{hour:02}.csv.zst").write_bytes(packed)
    job = lab.train(data="night", format="csv", label="click", step_rows=20, staleness=0, **SHAPE)
    status = job.wait_for_rows(100_000)
    for process in *status["tasks"], status["servers"][0]:
        os.kill(process["pid"], signal.SIGKILL)
    assert job.finish()["rows_trained"] == 24 * 12_000
    scores = np.array(lab.run("predict", "model", "--data", "night").stdout.split(), float)
    assert scores.mean() == pytest.approx(np.mean(clicks), rel=0.02)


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


@pytest.mark.parametrize("level", ["night", "latest"])
def test_drift_is_followed_by_the_weights_and_by_the_level_only_on_request(lab, level):
    random = np.random.default_rng(1)

    def write(name, times):
        ads = random.integers(10, size=len(times))
        rates = 0.2 + 0.2 * times + np.where(ads == 0, 0.4 * times - 0.2, 0)
        clicks = random.random(len(ads)) < rates
        rows = map("{:d},ad{}\n".format, clicks.tolist(), ads.tolist())
        (lab.folder / name).write_text("click,ad\n" + "".join(rows))

    write("night.csv", np.linspace(0, 1, 600_000))
    (lab.folder / "job.toml").write_text(f'level = "{level}"\n')
    options = flags(data="night.csv", out="model", format="csv", label="click", **SHAPE)
    lab.run("train", "job.toml", *options, "--accept", "constant")  # The ads tell so little.
    (lab.folder / "ads.csv").write_text("ad\n" + "".join(f"ad{ad}\n" for ad in range(10)))
    scores = np.array(lab.run("predict", "model", "--data", "ads.csv").stdout.split(), float)
    rate = 0.3 if level == "night" else 0.41  # That of all rows, or of the last tenth.
    assert scores.mean() == pytest.approx(rate, rel=0.03)
    assert scores[0] > 1.15 * scores[1:].mean()  # Over the whole night they are equal.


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


@pytest.mark.parametrize("model", ["lr", "fm"])
def test_an_item_that_a_list_repeats_counts_once(lab, model):
    random = np.random.default_rng(1)
    effects = random.normal(0, 0.6, 100)
    for name in "night", "test":
        items = np.argsort(random.random((20_000, 100)))[:, :3]
        clicks = random.random(len(items)) < 1 / (1 + np.exp(1.5 - effects[items].sum(axis=1)))
        for padding in 1, 100:
            line = "%d,i%d;i%d;i%d" + ";none" * padding
            table = np.column_stack([clicks, items])
            path = lab.folder / f"{name}{padding}"
            np.savetxt(path, table, line, header="click,seen", comments="")
    csv = {"format": "csv", "label": "click", "list": "seen:;", "model": model}
    plain, padded = (
        train(lab, f"m{n}", data=f"night{n}", eval=f"test{n}", **csv) for n in (1, 100)
    )
    assert padded["logloss"] == pytest.approx(plain["logloss"], rel=0.005)
    (lab.folder / "rows").write_text("click,seen\n0,i1;i1;i2\n0,i1;i2;i2\n0,i1;i2;i3\n")
    scores = lab.run("predict", "m100", "--data", "rows").stdout.split()
    assert scores[0] == scores[1] != scores[2]
    served = json.loads(lab.run("eval", "m100", "--data", "test100", "--json").stdout)
    assert served["logloss"] == pytest.approx(padded["logloss"], rel=1e-5)


def test_alike_columns_neither_overshoot_nor_slow_the_others(lab):
    random = np.random.default_rng(1)
    effects = random.normal(0, 0.8, (2, 8))
    for name in "night", "test":
        kind, site = random.integers(0, 8, (2, 10_000))
        clicks = random.random(len(kind)) < 1 / (
            1 + np.exp(1 - effects[0, kind] - effects[1, site])
        )
        for copies in 1, 150:
            table = np.column_stack([clicks, site, *[kind] * copies])
            header = "click,site" + "".join(f",c{n}" for n in range(copies))
            line = "%d" + ",v%d" * (copies + 1)
            np.savetxt(lab.folder / f"{name}{copies}", table, line, header=header, comments="")
    csv = {"format": "csv", "label": "click"}
    one, many = (train(lab, f"m{n}", data=f"night{n}", eval=f"test{n}", **csv) for n in (1, 150))
    assert many["logloss"] < 1.03 * one["logloss"]


def test_a_few_long_runs_of_one_item_do_not_make_factors_diverge(lab):
    """An item that counted 48 times paired with itself 1,128 times, at the rate for short lists."""
    random = np.random.default_rng(1)
    effects = random.normal(0, 0.7, 30)
    for name in "night", "test":
        site, item = random.integers(0, 30, (2, 30_000))
        margins = effects[site] + effects[item] - 3
        clicks = (random.random(len(site)) < 1 / (1 + np.exp(-margins))).astype(int)
        runs = np.where(random.random(len(site)) < 0.1, 48, 1)
        lists = ("|".join([f"i{one}"] * run) for one, run in zip(item, runs, strict=True))
        rows = (f"{a},s{b},{c}\n" for a, b, c in zip(clicks, site, lists, strict=True))
        (lab.folder / name).write_text("click,site,seen\n" + "".join(rows))
    options = {"data": "night", "eval": "test", "format": "csv", "label": "click", "list": "seen:|"}
    planted = np.mean(np.logaddexp(0, margins) - clicks * margins)
    assert train(lab, model="fm", **options, **SHAPE)["logloss"] < 1.02 * planted


@pytest.mark.parametrize("form", ["libsvm", "list"])
def test_alike_entries_neither_overshoot_nor_slow_the_others(lab, form):
    random = np.random.default_rng(1)
    effects = random.normal(0, 0.8, (2, 8))
    for name in "night", "test":
        kind, site = random.integers(0, 8, (2, 10_000))
        odds = np.exp(effects[0, kind] + effects[1, site] - 1)
        clicks = random.random(len(kind)) < odds / (1 + odds)
        for copies in 1, 150:
            table = np.column_stack([site, *[kind] * copies]) + 8 * np.arange(copies + 1)
            line = "%d,i%d" + ";i%d" * copies if form == "list" else "%d" + " %d:1" * (copies + 1)
            header = "click,seen" if form == "list" else ""
            table = np.column_stack([clicks, table])
            np.savetxt(lab.folder / f"{name}{copies}", table, line, header=header, comments="")
    listed = {"format": "csv", "label": "click", "list": "seen:;"}
    options = listed if form == "list" else {"format": form}
    one, many = (
        train(lab, f"m{n}", data=f"night{n}", eval=f"test{n}", **options) for n in (1, 150)
    )
    assert many["logloss"] < 1.03 * one["logloss"]
