"""A custom model's matrices are known by name, and their noise is part of the model."""

import json
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)
sys.path.insert(0, str(BUILD / "python"))

import nightjar  # noqa: E402

KEYS = [0, 1, 2, 3, 7, 39]
TABLES = {
    "sparse": "width = 5\ninit-scale = 1.0",
    "dense": "size = 40\nwidth = 3\ninit-scale = 0.5",
    "shrunk": 'width = 8\nrule = "adagrad"\nl1 = 5.0\ninit-scale = 1.0',
    "plain": "width = 2",
    "twin": "width = 5\ninit-scale = 1.0",
}
# Saves what it reads before and after its step. That changes row 1, and cancels row 2.
WORKER = f"""
import numpy as np, nightjar
task = nightjar.join()
names = [matrix.name for matrix in task.job.matrices]
read = lambda: task.pull([task.route(i, {KEYS}) for i in range(len(names))]).wait()
before = read()
for i, rows in enumerate(before):
    task.push(task.route(i, [1, 2]), [np.ones_like(rows[1]), -rows[2]])
task.wait_until_saved(task.commit())
np.savez("before", **dict(zip(names, before)))
np.savez("after", **dict(zip(names, read())))
task.finish()
"""


def start(lab, names, tables=TABLES, **options):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "worker.py").write_text(WORKER)
    text = "".join(f'[[matrix]]\nname = "{name}"\n{tables[name]}\n' for name in names)
    (lab.folder / "job.toml").write_text("workers = 1\n" + text)
    return lab.train("job.toml", "--", sys.executable, "worker.py", command="run", **options)


def run(lab, names, **options):
    start(lab, names, **options).finish()
    return [dict(np.load(lab.folder / f"{moment}.npz")) for moment in ("before", "after")]


def assert_serves(model, rows):
    for name, expected in rows.items():
        assert np.array_equal(model.lookup(name, KEYS), expected), name


def test_a_lookup_gives_what_the_last_pull_read(lab):
    _, after = run(lab, TABLES, servers=3, seed=7)
    model = nightjar.load(lab.folder / "model")
    assert_serves(model, after)
    # Release 0.3.0 would serve zeros in place of the noise, so it must refuse the model.
    assert json.loads((lab.folder / "model/report.json").read_text())["model"]["version"] == 6
    assert after["sparse"][0].all() and not after["sparse"][2].any()
    assert 0 < np.count_nonzero(after["shrunk"][3:]) < after["shrunk"][3:].size
    assert not np.array_equal(after["sparse"], after["twin"])
    assert not model.lookup("dense", [40, 0])[0].any()
    assert np.array_equal(model.lookup("dense", [40, 0])[1], after["dense"][0])

    dump = lab.run("dump", "model")
    assert "1\t2\t0\t0\t0\n" in dump.stdout
    assert "'dense') starts as noise" in dump.stderr and "plain" not in dump.stderr


def test_warm_starts_and_a_running_scorer_keep_each_matrix(lab):
    first = ["sparse", "dense", "shrunk"]
    _, left = run(lab, first, seed=7, servers=2)
    model = nightjar.load(lab.folder / "model")
    for names, options in [
        (["twin", "shrunk", "sparse", "dense"], {"seed": 7, "servers": 3}),
        (["dense", "plain", "twin", "sparse", "shrunk"], {"servers": 4}),
    ]:
        found, after = run(lab, names, init="model", **options)
        assert all(np.array_equal(found[name], rows) for name, rows in left.items())
        assert not np.array_equal(found["twin"][0], found["sparse"][0])
        assert model.refresh()
        assert_serves(model, after)
        for number, name in enumerate(first):
            assert np.array_equal(model.lookup(number, KEYS), after[name])
        left = after
    assert model.matrices == [*first, "twin", "plain"]


def test_a_model_without_seeds_of_its_own_draws_by_place(lab):
    """The values are those that a worker of release 0.3.0 pulled."""
    drawn = np.float32([-0.74492764, 0.24937078, 0.45435408])
    run(lab, ["sparse", "dense"], seed=7)
    path = lab.folder / "model/report.json"
    report = json.loads(path.read_text())
    del report["checksum"]
    for matrix in report["model"]["job"]["matrices"]:
        del matrix["noise_seed"]
    path.write_text(json.dumps(report))
    assert np.array_equal(nightjar.load(lab.folder / "model").lookup("dense", [0])[0], drawn)
    found, _ = run(lab, ["dense", "sparse"], init="model", out="next")
    assert np.array_equal(found["dense"][0], drawn)


@pytest.mark.parametrize("table", ["width = 5", "width = 5\ninit-scale = 2.0"])
def test_a_warm_start_cannot_change_the_scale(lab, table):
    run(lab, ["sparse"])
    job = start(lab, ["sparse"], {"sparse": table}, init="model")
    assert job.process.wait() == 2
    assert "'sparse' has init-scale 1 in the model of --init" in job.process.output


def test_a_scorer_keeps_the_version_that_has_its_matrix(lab):
    _, after = run(lab, ["sparse", "plain"])
    needs_it, other = (nightjar.load(lab.folder / "model") for _ in range(2))
    needs_it.lookup(0, KEYS)
    other.lookup(1, KEYS)
    run(lab, ["plain"])
    with pytest.raises(nightjar.Error, match="version 1 stays in use.*no matrix 'sparse'"):
        needs_it.refresh()
    assert_serves(needs_it, after)
    assert other.refresh()
    assert np.array_equal(other.lookup(1, KEYS), after["plain"])
    for lost in (0, "sparse", 2):
        with pytest.raises(nightjar.Error, match="no matrix"):
            other.lookup(lost, KEYS)


@pytest.mark.parametrize("width", [1, 4])
def test_a_scorer_keeps_the_width_that_it_has_read(lab, caplog, width):
    """NumPy would broadcast or reshape rows of either width, and the formula would go on."""
    _, old = run(lab, ["plain", "sparse"])
    needs_it, other = (nightjar.load(lab.folder / "model") for _ in range(2))
    needs_it.lookup("plain", KEYS)
    other.lookup("sparse", KEYS)
    _, new = run(lab, ["sparse", "plain"], tables=TABLES | {"plain": f"width = {width}"})
    reason = f"version 1 stays in use.*'plain' has width {width}, .* with width 2"
    with pytest.raises(nightjar.Error, match=reason):
        needs_it.refresh()
    assert_serves(needs_it, old)
    assert caplog.text.count("stays in use") == 1
    assert other.refresh()
    assert_serves(other, new)
