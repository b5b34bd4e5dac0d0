"""A custom worker's matrices under Adam and Shampoo."""

import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)
sys.path.insert(0, str(BUILD / "python"))

import nightjar  # noqa: E402

SHAPES = {"tall": (300, 1), "flat": (1, 700), "block": (130, 131)}
# Each matrix descends towards a target of its own. Saves the first read, the last, and the targets.
WORKER = f"""
import sys, numpy as np, nightjar
task, shapes = nightjar.join(), {SHAPES}
keys = [task.route(i, range(rows)) for i, (rows, _) in enumerate(shapes.values())]
targets = [np.random.default_rng(1).uniform(-1, 1, shape).astype("f") for shape in shapes.values()]
save = lambda name, arrays: np.savez(name, **dict(zip(shapes, arrays)))
read = lambda: [rows.reshape(like.shape) for rows, like in zip(task.pull(keys).wait(), targets)]
save("targets", targets)
save("first", read())
while task.step < int(sys.argv[1]):
    for routed, rows, target in zip(keys, read(), targets):
        task.push(routed, rows - target)
    task.commit()
save("last", read())
task.finish()
"""


def start(lab, settings, steps, **options):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "worker.py").write_text(WORKER)
    settings += "\ninit-scale = 0.1"
    text = "".join(
        f'[[matrix]]\nname = "{name}"\nsize = {rows}\nwidth = {width}\n{settings}\n'
        for name, (rows, width) in SHAPES.items()
    )
    (lab.folder / "job.toml").write_text("workers = 1\nstaleness = 0\n" + text)
    words = ["job.toml", "--", sys.executable, "worker.py", str(steps)]
    return lab.train(*words, command="run", **options)


def run(lab, settings, steps, **options):
    start(lab, settings, steps, **options).finish()
    return [dict(np.load(lab.folder / f"{name}.npz")) for name in ("first", "last", "targets")]


def test_a_lone_worker_gets_textbook_adam(lab):
    first, last, targets = run(lab, 'rule = "adam"', 20)
    for name, weights in first.items():
        momentum = squares = 0
        for step in range(1, 21):
            gradient = weights - targets[name]
            momentum, squares = 0.8 * momentum + 0.2 * gradient, 0.97 * squares + 0.03 * gradient**2
            spread = np.sqrt(squares / (1 - 0.97**step))
            weights = weights - 0.001 * momentum / (1 - 0.8**step) / (spread + 1e-8)
        assert np.allclose(last[name], weights, atol=1e-4), name


def test_shampoo_converges_and_its_model_moves_to_other_servers_and_to_adam(lab):
    _, last, targets = run(lab, 'rule = "shampoo"\nlearning-rate = 0.01', 300, servers=3)
    model = nightjar.load(lab.folder / "model")
    for name, (rows, _) in SHAPES.items():
        assert np.abs(last[name] - targets[name]).mean() < 0.1, name  # From 0.5.
        assert np.array_equal(model.lookup(name, range(rows)).ravel(), last[name].ravel())
    for servers, rule in [(2, "shampoo"), (6, "adam")]:
        first, _, _ = run(lab, f'rule = "{rule}"', 1, init="model", out=rule, servers=servers)
        assert all(np.array_equal(first[name], last[name]) for name in SHAPES)


@pytest.mark.parametrize(
    ("settings", "message"),
    [
        ('rule = "adam"\nl2 = 1', "Adam and Shampoo have no l1 or l2"),
        ('rule = "shampoo"\nschedule = "linear"', "a schedule needs --data"),
    ],
)
def test_settings_that_cannot_apply_are_refused(lab, settings, message):
    job = start(lab, settings, 1)
    assert job.process.wait() == 2
    assert message in job.process.output
