"""Input that could be read in two ways, or may be incomplete, is refused until it is settled."""

import json

import numpy as np
import pytest
import test_serving
from harness import flags
from storage_servers import put_s3, start_nginx, start_s3
from test_serving import in_process

CSV = {"format": "csv", "label": "click", "out": "model"}


def write_night(lab, name, order="click,site,ad", sites=("s0", "s1"), header=False):
    """The second site has 50% clicks, and the first 5%."""
    random = np.random.default_rng(list(name.encode()))
    lines = [order] * header
    for site, ad, draw in random.integers([2, 9, 100], size=(6000, 3)):
        values = {"click": int(draw < 5 + 45 * site), "site": sites[site], "ad": f"a{ad}", "n": 2}
        lines.append(",".join(str(values[column]) for column in order.split(",")))
    path = lab.folder / name
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("\n".join(lines) + "\n")
    return path


def refusal(lab, *words):
    done = lab.run(*words, check=False)
    assert done.returncode == 2, done.stderr
    return done.stderr


def scores(lab, data, *more):
    return [
        float(line) for line in lab.run("predict", "model", "--data", data, *more).stdout.split()
    ]


def test_scoring_never_takes_the_names_of_fields_from_the_model(lab):
    for name, order in ("1.csv", "click,site,ad"), ("2.csv", "click,ad,site"):
        write_night(lab, name, order)
        lab.run("train", *flags(data=name, columns=order, header="no", init="model", **CSV))
    (lab.folder / "first.csv").write_text("0,s1,a1\n1,s1,a1\n")
    for command in "predict", "eval", "explain":
        assert "--columns" in refusal(lab, command, "model", "--data", "first.csv")
        lab.run(command, "model", "--data", "first.csv", "--columns", "click,site,ad")
    named = scores(lab, "first.csv", "--columns", "click,site,ad")
    assert named == pytest.approx([0.5, 0.5], abs=0.1)

    (lab.folder / "header.csv").write_text("ad,site\na1,s1\n")
    assert scores(lab, "header.csv") == named[:1]
    (lab.folder / "names.csv").write_text("0,ad,site\n0,s1,a1\n")
    assert "--header" in refusal(lab, "predict", "model", "--data", "names.csv")
    assert len(scores(lab, "names.csv", "--header", "yes")) == 1
    (lab.folder / "later.csv").write_text("0,s1,a1\nclick,ad,site\n")
    assert "--columns" in refusal(lab, "predict", "model", "--data", "later.csv")
    (lab.folder / "narrow.csv").write_text("0,s1\n")
    narrow = "predict", "model", "--data", "narrow.csv", "--columns", "click,site,ad"
    assert "has 2 fields" in refusal(lab, *narrow)


@pytest.mark.parametrize("headers", ["no no", "no yes", "yes no"])
def test_the_gate_scores_the_previous_model_by_tonights_order_of_fields(lab, headers):
    for order, header in zip(["click,site,ad", "click,ad,site"], headers.split(), strict=True):
        data, held_out = f"{order[6:8]}.csv", f"{order[6:8]}-held-out.csv"
        for name in data, held_out:
            write_night(lab, name, order, header=header == "yes")
        reading = flags(header=header, columns=order if header == "no" else None)
        lab.run("train", *reading, *flags(data=data, eval=held_out, **CSV))
    compared = json.loads((lab.folder / "model/report.json").read_text())["gate"]["comparison"]
    done = lab.run("eval", "model/versions/1.json", "--json", "--data", held_out, *reading)
    loss = json.loads(done.stdout)["logloss"]
    assert compared["plain"]["previous_loss"] == pytest.approx(loss, rel=1e-4) and loss < 0.5


def test_ratings_that_were_trained_under_columns_need_them_to_be_scored(lab):
    rows = (f"i{row % 7},u{row % 11},{1 + row % 7 // 2}\n" for row in range(3000))
    (lab.folder / "day.csv").write_text("".join(rows))
    order = "item,user,rating"
    lab.run("train", *flags(data="day.csv", format="ratings", columns=order, out="model"))
    assert "--columns" in refusal(lab, "predict", "model", "--data", "day.csv")
    predicted = scores(lab, "day.csv", "--columns", order)
    assert predicted[6] > predicted[0] + 1


@in_process
@pytest.mark.parametrize("setting", ['"no"', "false"])
def test_a_job_file_and_python_can_settle_a_doubtful_first_line(lab, setting):
    path = write_night(lab, "day.csv")
    path.write_text("0,ad,site\n" + path.read_text())
    job = 'data = ["day.csv"]\ncolumns = "click,site,ad"\n'
    (lab.folder / "job.toml").write_text(job)
    assert "--header" in refusal(lab, "train", "job.toml", *flags(**CSV))
    (lab.folder / "job.toml").write_text(f"{job}header = {setting}\n")
    done = lab.run("train", "job.toml", "--json", *flags(**CSV))
    assert json.loads(done.stdout)["rows_trained"] == 6001

    nightjar, columns = test_serving.nightjar, ["click", "site", "ad"]
    model = nightjar.load(lab.folder / "model")
    with pytest.raises(nightjar.Error, match="--header"):
        model.predict(path, columns=columns)
    for header, rows in (False, 6001), ("no", 6001), (True, 6000), ("yes", 6000):
        assert len(model.predict(path, columns=columns, header=header)) == rows
    with pytest.raises(ValueError, match="header"):
        model.predict(path, header="maybe")
    with pytest.raises(TypeError, match="only for files"):
        model.predict({"site": ["s1"], "ad": ["a1"]}, columns=columns)


@in_process
def test_python_scores_the_value_whose_backslash_spark_doubled(lab):
    path = write_night(lab, "day.csv", sites=("s0", r'"C:\\a,1"'), header=True)
    assert "--quote backslash" in refusal(lab, "train", *flags(data="day.csv", **CSV))
    lab.run("train", *flags(data="day.csv", quote="backslash", **CSV))
    model = test_serving.nightjar.load(lab.folder / "model")
    (real,) = model.predict({"site": [r"C:\a,1"], "ad": ["a1"]})
    assert real == pytest.approx(0.5, abs=0.1)
    assert real in model.predict(path) and real not in model.predict(path, quote="double")


@pytest.mark.parametrize("option", ["weight", "trials"])
def test_one_torn_line_refuses_weighted_rows_until_damage_is_allowed(lab, option):
    with open(write_night(lab, "day.csv", "click,site,ad,n", header=True), "a") as file:
        file.write("1,s1,90210\n")
    train = "train", "--json", *flags(data="day.csv", **CSV), f"--{option}", "n"
    assert "--max-damaged" in refusal(lab, *train)
    assert not (lab.folder / "model/report.json").exists()
    report = json.loads(lab.run(*train, "--max-damaged", 0.01, "--max-weight", 10).stdout)
    assert (report["rows_trained"], report["rows_skipped"]) == (6000, 1)


@pytest.mark.parametrize(
    "line, option, value",
    [
        ("1,s1,90210", "--max-damaged", 0.01),
        (r"1,s\\1,a1,2", "--quote", "double"),
        ("0,ad,site,2", "--header", "no"),
    ],
)
def test_a_replay_can_settle_what_a_night_had_left_open(lab, line, option, value):
    order = "click,site,ad,n"
    for name in "1.csv", "2.csv", "3.csv":
        write_night(lab, name, order)
        own = ["--max-damaged", 0.5, "--quote", "none", "--header", "no"] * (name == "3.csv")
        lab.run("train", *own, *flags(data=name, columns=order, weight="n", init="model", **CSV))
    for name, more in ("2.csv", 0), ("3.csv", 100):  # Too many for the replay's --max-damaged.
        path = lab.folder / name
        path.write_text(f"{line}\n{path.read_text()}" + "0,s1\n" * more)
    assert option in refusal(lab, "replay", "model", 1)
    replay = lab.run("replay", "model", 1, option, value, "--max-weight", 2)
    assert "now current" in replay.stdout


@pytest.mark.parametrize("storage", ["path", "http", "s3"])
def test_an_empty_inner_folder_is_refused_until_it_is_accepted(lab, storage):
    full = write_night(lab, "logs/day/europe/part-0.csv", header=True)
    for name in "asia", "hour=3":
        (lab.folder / "logs/day" / name).mkdir()
    root = start_nginx(lab, lab.folder / "logs") if storage == "http" else "logs"
    if storage == "s3":
        root = start_s3(lab)
        for name in "europe/", "asia/", "hour%3D3/":
            put_s3(lab, f"{root}/day/{name}", b"")
        put_s3(lab, f"{root}/day/europe/part-0.csv", full.read_bytes())
    train = ["train", *flags(**CSV), "--data"]
    for data in "day", "day/*/*.csv":
        assert "day/asia/ has no files" in refusal(lab, *train, f"{root}/{data}")
    lab.run(*train, f"{root}/day", "--accept=empty-folder")


@pytest.mark.parametrize("storage", ["path", "http", "s3"])
def test_a_named_folder_without_input_is_refused(lab, storage):
    full = write_night(lab, "logs/europe/part-0.csv", header=True)
    other = write_night(lab, "other.csv", header=True)
    (lab.folder / "logs/pacific").mkdir()
    root = "logs"
    if storage == "http":
        root = start_nginx(lab, lab.folder / "logs")
    if storage == "s3":
        root = start_s3(lab)
        put_s3(lab, f"{root}/europe/part-0.csv", full.read_bytes())

    def put(name, data):
        (lab.folder / "logs/pacific" / name).write_bytes(data)
        if storage == "s3":
            put_s3(lab, f"{root}/pacific/{name}", data)

    train, folders = ["train", *flags(**CSV)], [f"{root}/europe", f"{root}/pacific"]
    done = lab.run(*train, "--data", *folders, check=False)  # In S3 it is missing, not empty.
    assert done.returncode == (1 if storage == "s3" else 2) and "pacific" in done.stderr
    for name in "_SUCCESS", "part-0.csv":
        put(name, b"")
        for named in folders, [f"{root}/{{europe,pacific}}"]:
            assert "pacific is empty" in refusal(lab, *train, "--data", *named)
            assert "pacific is empty" in refusal(lab, *train, "--data", other, "--eval", *named)
    put("part-0.csv", b"click,site,ad\n")  # An hour that had no rows.
    assert json.loads(lab.run(*train, "--json", "--data", *folders).stdout)["rows_trained"] == 6000
