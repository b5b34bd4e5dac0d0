"""A request scores as the same row does in a file, through every interface."""

import json
import random
import subprocess
from types import SimpleNamespace

import numpy as np
import pytest
import test_serving
from harness import NIGHTJAR, flags, wait_until
from test_serve import Service, serve, tensor, texts
from test_serving import ARROW_PYTHON, Library, in_process, predict, train, write_rows

pytestmark = in_process
CSV = {"format": "csv", "label": "click"}
needs_arrow = pytest.mark.skipif(not ARROW_PYTHON.exists(), reason="Arrow was not fetched")


def load(lab):
    return test_serving.nightjar.load(lab.folder / "model")


def by_column(rows):
    return {name: [row[name] for row in rows] for name in rows[0]}


def scores_of_each_interface(lab, rows):
    write_rows(lab.folder / "asked.csv", rows)
    library = Library(lab.folder / "model", list(rows[0]))
    return [
        predict(lab, "asked.csv").tolist(),
        load(lab).predict(by_column(rows)).tolist(),
        library.score([row.values() for row in rows]).tolist(),
        serve(lab).infer_binary(texts(rows))[1],
    ]


def refusal(service, inputs, path=""):
    status, reply = service.call(f"{service.path}{path}/infer", {"inputs": inputs})
    assert status == 400, reply
    return reply["error"]


def write_hours(lab, time_of, days=(4,), hours=range(24)):
    """Folders of hours, with more clicks in the morning. `time_of` gives a row's field `ts`."""
    draw = random.Random(days[0])
    for day in days:
        for hour in hours:
            folder = lab.folder / f"logs/date=2027-01-{day:02}/hour={hour:02}"
            folder.mkdir(parents=True)
            rows = [
                {
                    "click": int(draw.random() < (0.3 if hour < 12 else 0.1)),
                    "site": f"s{draw.randrange(9)}",
                    "ts": time_of(draw, 1_798_675_200 + 86400 * day + 3600 * hour),
                }
                for _ in range(400)
            ]
            write_rows(folder / "rows.csv", rows)
    return rows


def stamp(seconds):
    return str(np.datetime64(seconds, "s"))


def own_time(draw, start):
    return stamp(start + draw.randrange(3600))


def signup_time(draw, start):
    return stamp(start - draw.randrange(10**7))


@pytest.mark.parametrize(
    "time_of, days",
    [
        (own_time, (4, 5, 6)),
        (lambda draw, start: start + draw.randrange(3600), (4, 5, 6)),
        (lambda draw, start: own_time(draw, start + 19800), (4, 5, 6)),
        (lambda draw, start: own_time(draw, start - 30000 * (draw.random() < 0.1)), (4,)),
        (lambda _, start: start // 3600 % 24, (4,)),
    ],
    ids=["written", "unix", "india", "late-rows", "numbered"],
)
def test_a_request_needs_no_folder_whose_time_a_field_repeats(lab, time_of, days):
    rows = write_hours(lab, time_of, days)
    train(lab, data="logs", **CSV)
    assert load(lab).columns == ["site", "ts"]
    in_folder = predict(lab, f"logs/date=2027-01-{days[-1]:02}/hour=23").tolist()
    assert scores_of_each_interface(lab, rows) == [in_folder] * 4
    assert np.mean(in_folder) < 0.2


def test_a_series_that_has_learnt_a_repeated_folder_drops_it_unrefused(lab):
    write_hours(lab, own_time, (4, 5))
    options = flags(out="model", init="model", **CSV)
    lab.run("train", *options, "--data=logs/date=2027-01-04", "--features=site,ts,hour")
    assert load(lab).columns == ["site", "ts", "hour"]
    lab.run("train", *options, "--data=logs/date=2027-01-05")
    assert load(lab).columns == ["site", "ts"]


@pytest.mark.parametrize(
    "options", [{"cross": "hour:site"}, {"categorical": "hour"}, {"model": "count"}], ids=str
)
def test_a_request_must_give_a_folder_without_which_it_would_be_skewed(lab, options):
    rows = write_hours(lab, own_time)
    train(lab, data="logs", **CSV, **options)
    model = load(lab)
    assert len(model.encode(by_column([row | {"hour": "23"} for row in rows]))) == len(rows)
    with pytest.raises(test_serving.nightjar.Error, match="the column hour is missing"):
        model.encode(by_column(rows))


def often_late(draw, start):
    return own_time(draw, start - 3600 * draw.randrange(3, 9) * (draw.random() < 0.4))


def often_empty(draw, start):
    return own_time(draw, start) if draw.random() < 0.6 else ""


def local_hour(draw, start):
    return (start // 3600 + draw.choice([-5, -6, -8])) % 24


@pytest.mark.parametrize("time_of", [often_late, often_empty, local_hour])
def test_a_request_must_give_a_folder_whose_time_a_field_repeats_in_part(lab, time_of):
    rows = write_hours(lab, time_of)
    train(lab, data="logs", **CSV)
    model = load(lab)
    in_folder = predict(lab, "logs/date=2027-01-04/hour=23").tolist()
    assert model.predict(by_column([row | {"hour": "23"} for row in rows])).tolist() == in_folder
    with pytest.raises(test_serving.nightjar.Error, match=r"hour is missing.*--ignore hour"):
        model.predict(by_column(rows))
    assert "--ignore hour" in refusal(serve(lab), texts(rows))
    write_rows(lab.folder / "plain.csv", rows)
    assert "--ignore hour" in lab.run("predict", "model", "--data=plain.csv", check=False).stderr

    write_hours(lab, time_of, (5,))
    train(lab, data="logs/date=2027-01-05", init="model", ignore="hour", **CSV)
    assert load(lab).columns == ["site", "ts"]


def test_a_night_of_late_rows_does_not_bring_a_dropped_folder_back(lab):
    for day, time_of in (4, own_time), (5, often_late):
        write_hours(lab, time_of, (day,))
        train(lab, data=f"logs/date=2027-01-0{day}", init="model", **CSV)
        assert load(lab).columns == ["site", "ts"]


def test_a_folder_stays_beside_another_time_and_its_absence_is_logged_once(lab, caplog):
    rows = write_hours(lab, signup_time)
    train(lab, data="logs", **CSV)
    model, service = load(lab), serve(lab)
    assert model.predict(by_column([row | {"hour": "23"} for row in rows])).mean() < 0.15
    assert not caplog.messages
    for _ in range(2):
        assert model.predict(by_column(rows)).mean() == pytest.approx(0.2, abs=0.03)
        service.infer(texts(rows))
    assert ["the rows lack" in line and "hour" in line for line in caplog.messages] == [True]
    wait_until(lambda: service.process.output.count("the rows lack") == 1, "the warning")
    write_rows(lab.folder / "plain.csv", rows)
    for data, warns in ("plain.csv", True), ("logs", False):
        assert ("the rows lack" in lab.run("predict", "model", "--data", data).stderr) == warns


def write_gaps(path, seed, words):
    """Clicks come with an empty `segment`, with empty `tags`, and without the plan `None`."""
    draw, rows = random.Random(seed), []
    for _ in range(6000):
        row = {
            "segment": draw.choice(["a", "b", ""]),
            "tags": draw.choice(["x", "x;y", ""]),
            "plan": draw.choice(["basic", "", *words]),
        }
        chance = 0.1 + 0.3 * (not row["segment"]) + 0.3 * (not row["tags"])
        rows.append(row | {"click": int(draw.random() < chance / (1 + (row["plan"] == "None")))})
    write_rows(path, rows)


# In 64 weights, an unseen word is likely to share one with a value.
@pytest.mark.parametrize("options", [{"weights": 64}, {"model": "deep"}], ids=str)
def test_a_word_for_a_missing_value_is_empty_unless_some_night_had_it(lab, options):
    for night, words in enumerate([["None"], []]):
        write_gaps(lab.folder / f"{night}.csv", night, words)
        train(
            lab,
            data=f"{night}.csv",
            init="model",
            list="tags:;",
            cross="segment:tags",
            **CSV,
            **options,
        )
    words = ["", "nan", "None", "<NA>", "NaT", "NaN", "null", "NULL"]
    rows = [{"segment": word, "tags": word, "plan": ""} for word in words]
    rows.append({"segment": "", "tags": "", "plan": "None"})
    scores, *others = scores_of_each_interface(lab, rows)
    assert others == [scores] * 3
    assert scores[:-1] == [scores[0]] * len(words) and scores[-1] != scores[0]
    lists = tensor("tags", [["x", ""], ["x", "nan"], ["None", "x"]], shape=[3, 2])
    assert len(set(serve(lab).infer([*texts(rows[:1] * 3, "segment", "plan"), lists])[1])) == 1
    if ARROW_PYTHON.exists():
        convert_to_parquet(lab, "asked.csv", "asked.parquet")
        assert predict(lab, "asked.parquet").tolist() == scores


@pytest.mark.parametrize("kind", ["lr", "deep"])
def test_a_word_that_the_sample_misses_scores_as_it_was_trained(lab, kind):
    """A hundred clicked rows have the plan `None` and the tag `null`, and one has a stray `nan`."""
    for night in range(2):
        draw = random.Random(night)
        rows = [
            {
                "click": int(draw.random() < 0.1),
                "plan": draw.choice(["basic", "plus", ""]),
                "tags": draw.choice(["x", "x;y", ""]),
                "note": "x" * 32,
            }
            for _ in range(200_000)
        ]
        if night == 0:
            for row in rows[54_000:54_100]:
                row.update(click=1, plan="None", tags="x;null")
            rows[54_100]["plan"] = "nan"
        write_rows(lab.folder / f"{night}.csv", rows)
        options = {"list": "tags:;", "ignore": "note", "model": kind}
        train(lab, data=f"{night}.csv", init="model", **CSV, **options)
        pairs = ("", "x"), ("nan", "x;nan"), ("None", "x"), ("", "x;null")
        scores, *others = scores_of_each_interface(lab, [{"plan": a, "tags": b} for a, b in pairs])
        assert others == [scores] * 3
        assert scores[1] == scores[0] < min(scores[2:])


def test_the_gate_reads_words_for_missing_values_as_the_published_model_does(lab):
    """Only the workers meet the plan `None`, and nobody meets `nan` before --eval."""
    draw = random.Random(0)

    def rows(count, plans):
        return [
            {"click": int(draw.random() < 0.1), "plan": draw.choice(plans), "note": "x" * 32}
            for _ in range(count)
        ]

    def with_clicks(rows, plan):
        return [row | {"click": 1} if row["plan"] == plan else row for row in rows]

    write_rows(lab.folder / "0.csv", with_clicks(rows(20_000, ["basic", "plus", ""]), ""))
    night = with_clicks(rows(200_000, ["basic", "plus", ""]), "")
    night[54_000:54_100] = rows(100, ["None"])
    write_rows(lab.folder / "1.csv", night)
    held = with_clicks(rows(3000, ["basic", "None", "nan"]), "nan")
    write_rows(lab.folder / "held.csv", held)
    options = {"init": "model", "ignore": "note", "eval": "held.csv", **CSV}
    losses = []
    for data in "0.csv", "1.csv":
        train(lab, data=data, **options)
        scores = predict(lab, "held.csv")
        losses.append(-np.log(np.where([row["click"] for row in held], scores, 1 - scores)).mean())
        report = json.loads((lab.folder / "model/report.json").read_text())
        assert report["eval"]["logloss"] == pytest.approx(losses[-1], rel=1e-3)
    compared = report["gate"]["comparison"]["plain"]
    assert [compared["previous_loss"], compared["loss"]] == pytest.approx(losses, rel=1e-3)


def convert_to_parquet(lab, source, target):
    """The column `tags` becomes one of lists, and words such as nan stay texts."""
    script = f"""
import pandas
frame = pandas.read_csv({source!r}, keep_default_na=False)
frame["tags"] = [text.split(";") if text else [] for text in frame["tags"]]
frame.to_parquet({target!r})
"""
    subprocess.run([ARROW_PYTHON, "-c", script], cwd=lab.folder, check=True)


@needs_arrow
def test_a_batch_one_item_wide_holds_items_or_texts_as_the_logs_did(lab):
    draw = random.Random(1)
    lists = [draw.choice(["Food, Drink", "Cars", "Cars;News", "News"]) for _ in range(3000)]
    rows = [{"click": int(draw.random() < len(tags) / 20), "tags": tags} for tags in lists]
    write_rows(lab.folder / "night.csv", rows)
    train(lab, data="night.csv", list="tags:;", **CSV)
    service = serve(lab)
    expected = service.infer([tensor("tags", ["Cars;News"])])
    for data in ["Cars;News"], [["Cars;News"]]:
        assert service.infer([tensor("tags", data, shape=[1, 1])]) == expected

    convert_to_parquet(lab, "night.csv", "night.parquet")
    lab.run("train", *flags(data="night.parquet", label="click", out="stored"))
    service = serve(lab, "stored")
    for item in "Food, Drink", "Cars":
        wide = service.infer([tensor("tags", [item, ""], shape=[1, 2])])
        assert service.infer([tensor("tags", [[item]], shape=[1, 1])]) == wide
    assert service.infer_binary([tensor("tags", ["Cars"], shape=[1, 1])]) == wide
    assert "Pad lists" in refusal(service, [tensor("tags", ["Food, Drink"], shape=[1, 1])])


@pytest.mark.parametrize("kind", ["lr", "deep"])
def test_lookup_takes_the_features_of_a_built_in_model(lab, kind):
    draw = random.Random(1)
    ads = [f"a{ad}" for ad in range(20)]
    rows = [
        {"click": draw.randrange(2), "ad": draw.choice(ads), "seen": "|".join(draw.sample(ads, 2))}
        for _ in range(4000)
    ]
    write_rows(lab.folder / "night.csv", rows)
    options = {"share": "ad,seen"} if kind == "deep" else {"matrices": 1, "l1": 0}
    train(lab, data="night.csv", model=kind, list="seen:|", **CSV, **options)
    model = load(lab)
    encoded = model.encode({"ad": ads, "seen": ads})
    values, items = (model.lookup(0, keys) for keys in (encoded.columns[0], encoded.features))
    assert len(np.unique(values, axis=0)) == len(np.unique(items, axis=0)) == len(ads)
    assert np.array_equal(values, items) == (kind == "deep")
    assert not model.lookup(0, model.encode({"ad": ["new"], "seen": [""]}).columns[0]).any()


def write_repeats(path, seed):
    draw = random.Random(seed)
    items = [draw.randrange(1, 9) for _ in range(3000)]
    lines = (
        f"{int(draw.random() < item / 12)} 20:1" + f" {item}:1" * draw.choice([1, 1, 5]) + "\n"
        for item in items
    )
    path.write_text("".join(lines))


@pytest.mark.parametrize("kind", ["lr", "fm", "deep"])
def test_under_repeats_once_every_scorer_counts_an_index_once(lab, kind):
    for night, repeats in enumerate(["once", None]):  # The second night inherits the rule.
        write_repeats(lab.folder / f"{night}", night)
        train(lab, data=f"{night}", init="model", format="libsvm", model=kind, repeats=repeats)
    (lab.folder / "asked").write_text("0 3:1 20:1\n0 3:0 3:1 20:1 3:2\n")
    expected = predict(lab, "asked").tolist()
    assert expected[0] == expected[1]
    indices, values = [[3, 20], [3, 3, 20, 3]], [[1, 1], [0, 1, 1, 2]]
    ragged = [tensor("indices", indices, "UINT64"), tensor("values", values, "FP32")]
    assert serve(lab).infer(ragged)[1] == expected
    matrix = test_serving.Sparse([])
    matrix.indptr, matrix.indices, matrix.data = [0, 2, 6], np.hstack(indices), np.hstack(values)
    assert Library(lab.folder / "model").score_sparse(matrix).tolist() == expected
    assert load(lab).predict(matrix).tolist() == expected

    class Coordinates(SimpleNamespace):
        """As much of SciPy's coo_matrix as Nightjar uses."""

        def tocsr(self):
            raise AssertionError("it would add up the repeats")

    order = [2, 0, 3, 4, 1, 5]
    entries = {"row": np.repeat([0, 1], [2, 4]), "col": matrix.indices, "data": matrix.data}
    mixed = {name: array[order] for name, array in entries.items()}
    assert load(lab).predict(Coordinates(format="coo", shape=(2, 21), **mixed)).tolist() == expected


def test_common_repeats_are_refused_until_the_user_states_the_rule(lab):
    def run(night, **options):
        write_repeats(lab.folder / f"{night}", night)
        words = flags(data=f"{night}", format="libsvm", init="model", out="model", **options)
        done = lab.run("train", *words, check=False)
        return done.returncode, "give --repeats once" in done.stdout + done.stderr, done.stderr

    assert run(1)[:2] == (2, True)
    assert run(1, repeats="sum")[:2] == (0, False)
    (lab.folder / "asked").write_text("0 3:1 3:1 3:1\n0 3:3\n0 3:1\n")
    repeated, summed, single = predict(lab, "asked")
    assert repeated == summed != single
    assert run(2, repeats="sum")[:2] == run(3)[:2] == (0, False)
    code, _, said = run(4, repeats="once")
    assert code == 2 and "it was trained with --repeats sum" in said


def test_hashed_features_that_collide_need_no_rule_for_repeats(lab):
    draw = random.Random(1)
    rows = [[draw.randrange(4096) for _ in range(30)] for _ in range(2000)]
    lines = (f"{row[0] % 2}" + "".join(f" {index}:1" for index in row) + "\n" for row in rows)
    (lab.folder / "night").write_text("".join(lines))
    done = lab.run("train", *flags(data="night", format="libsvm", out="model", accept="all"))
    assert "give --repeats once" in done.stdout + done.stderr


def test_a_path_chooses_among_the_versions_in_memory_under_any_name(lab):
    nights = [test_serving.write_log(lab.folder / f"{night}", 2000, night) for night in (1, 2)]
    train(lab, data="1", features="site", **CSV)
    first = 1, predict(lab, "1")[:20].tolist()
    service = Service(lab.start(NIGHTJAR, "serve", "model", "--listen=127.0.0.1:0", "--name=ads"))
    assert service.path == "/v2/models/ads" and service.call("/v2/models/model")[0] == 404
    whole, short = texts(nights[0][:20]), texts(nights[0][:20], "site")
    train(lab, data="2", features="site,ad", **CSV)
    wait_until(lambda: service.infer(whole)[0] == 2, "the new version")
    assert service.infer(short) == first
    for path, names in ("", 2), ("/versions/1", 1), ("/versions/2", 2):
        metadata = service.call(service.path + path)[1]
        assert (metadata["versions"], len(metadata["inputs"])) == (["1", "2"], names)
    assert "ad is missing" in refusal(service, short, "/versions/2")
    service.path += "/versions/1"
    assert service.infer(whole) == first
