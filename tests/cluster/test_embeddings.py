"""A custom model from its first night to serving."""

import sys

import numpy as np
import pytest
from harness import BUILD, ROOT, SANITIZED
from nights import Site, write

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)
sys.path[:0] = [str(BUILD / "python"), str(ROOT / "examples")]

import embeddings  # noqa: E402

import nightjar  # noqa: E402

SITE = Site(seed=8, rows=20_000, rate=0.2)


def day(number, share=1.0):
    """Within one power of two, which is all that its feature tells, the price decides much."""
    log = SITE.day(number, share)
    draw = np.random.default_rng([number, int(10 * share)])
    price = draw.uniform(0.01, 0.99, len(log["click"])).round(3)
    click = log["click"] * (draw.random(len(price)) < price)
    return {"click": click, "price": price} | {name: log[name] for name in ("site", "geo")}


def test_the_example_trains_three_nights_and_serves_what_it_scored(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    for number in range(3):
        held_out = day(number, 0.3)
        log = day(number)
        if number == 2:  # Another writer's order of columns.
            log = dict(reversed(log.items()))
        report = lab.train(
            *(ROOT / "examples/embeddings.toml", "--", sys.executable, embeddings.__file__),
            command="run",
            data=write(log, lab.folder / f"day{number}.csv"),
            eval=write(held_out, lab.folder / "test.csv"),
            label="click",
            numeric="price",
            init="model",
            workers=2,
        ).finish()

    model = nightjar.load(lab.folder / "model")
    labels = held_out.pop("click")
    chances = embeddings.predict(model, held_out)
    loss = -np.log(np.where(labels, chances, 1 - chances)).mean()
    assert loss == pytest.approx(report["eval"]["logloss"], rel=1e-6)
    assert report["eval"]["auc"] > 0.68
    rows = model.encode({"geo": ["g1", "g2"], "site": ["s1", "s1"], "price": [0.25, None]})
    assert np.array_equal(rows.numbers[0], [0.25, np.nan], equal_nan=True)
    assert len(rows.columns) == 3


def test_a_worker_gets_names_and_criteos_numbers(lab):
    line = "\t".join(["1", *map(str, range(100, 112)), "", *"abcdefghijklmnopqrstuvwxyz"])
    (lab.folder / "rows").write_text(f"{line}\n" * 20)
    (lab.folder / "job.toml").write_text('workers = 1\n[[matrix]]\nname = "m"\n')
    (lab.folder / "worker.py").write_text("""
import nightjar, numpy as np
task = nightjar.join()
task.keep_numbers()
feed = nightjar.Feed(task)
while feed.begin_step(100):
    rows = feed.read()
    if len(rows):
        numbers = dict(zip(task.job.numeric_columns, rows.numbers))
        keys = dict(zip(task.job.feature_columns, rows.columns))["I2"]
        task.push(task.route(0, keys), numbers["I3"] + np.isnan(numbers["I13"]))
    task.tick(0)
    task.commit(feed.end_step())
task.finish()
""")
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    words = ["job.toml", "--", sys.executable, "worker.py"]
    lab.train(*words, command="run", data="rows", format="criteo").finish()
    model = nightjar.load(lab.folder / "model")
    rows = model.encode(dict(zip(model.columns, ([v] for v in line.split("\t")[1:]), strict=True)))
    assert model.lookup(0, rows.columns[1]) == [[20 * 103]]
    assert rows.numbers[2] == [102]
