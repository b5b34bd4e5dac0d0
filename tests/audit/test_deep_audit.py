"""Short runs of deep.py, and its checks on forged models."""

import numpy as np
import pytest

from test_promises import run  # isort: skip
from deep_model import (
    EMBEDDINGS,
    FIRST_DENSE_LAYER,
    SQUARES,
    WEIGHTS,
    different_bits,
    network_gap,
    wrong_tracers,
)
from harness import SANITIZED
from lane_logs import RUNS, LaneTracers, write_borderline, wrong_admissions

KEYS = np.arange(1, 41, dtype=np.uint64)
LAYER = WEIGHTS, FIRST_DENSE_LAYER


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's runtime must be loaded before bad_disk")
@pytest.mark.parametrize("check", ["bits", "redone", "crowd", "lanes", "replicas", "deltas"])
def test_faults_leave_no_trace(check, tmp_path):
    words = [check, "--seed=1", "--rounds=2", "--faults", "kill-server", "empty-disk"]
    run("deep.py", words, tmp_path, needs_root=False)


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's runtime must be loaded before bad_disk")
def test_faults_leave_no_trace_under_the_default_spans_and_staleness(tmp_path):
    words = [
        "lanes",
        "--defaults",
        "--seed=1",
        "--rounds=2",
        "--faults",
        "kill-server",
        "empty-disk",
    ]
    run("deep.py", words, tmp_path, needs_root=False)


def honest_model():
    def rows(keys, value):
        return {int(key): np.full(4, value, np.float32) for key in keys}

    return {
        (WEIGHTS, EMBEDDINGS): rows(KEYS, -0.1),
        (SQUARES, EMBEDDINGS): rows(KEYS, 0.25),
        LAYER: rows([*range(12), *range(64, 128)], 0.5),
    }


def test_an_honest_model_passes():
    assert not list(wrong_tracers(honest_model(), KEYS))
    assert not list(different_bits(honest_model(), honest_model()))
    assert network_gap(honest_model(), honest_model()) == 0


def test_a_lost_or_invented_id_is_caught():
    model = honest_model()
    model[WEIGHTS, EMBEDDINGS][99] = model[WEIGHTS, EMBEDDINGS].pop(7)
    assert list(wrong_tracers(model, KEYS)) == ["1 ids lack a row, and 1 rows an id"]


@pytest.mark.parametrize("squares", [2, 4], ids=["in two windows", "in one"])
def test_a_row_that_was_trained_twice_is_caught(squares):
    model = honest_model()
    model[SQUARES, EMBEDDINGS][7] *= squares
    (found,) = wrong_tracers(model, KEYS)
    assert "1 ids were not trained once" in found


def test_one_bit_is_caught():
    model = honest_model()
    model[LAYER][5].view(np.uint32)[3] ^= 1
    assert list(different_bits(model, honest_model())) == ["plane 0 of matrix 2 differs in 1 rows"]


def test_a_step_that_one_shard_took_twice_is_caught():
    model = honest_model()
    for key in range(3):  # A quarter of that shard's weights.
        model[LAYER][key] += 0.25
    assert network_gap(model, honest_model()) == 0.25


LANES = LaneTracers(rows=320, epochs=1, seed=1)
STEPS = [range(first, min(first + 25, LANES.rows)) for first in range(0, LANES.rows, 25)]


def model_of_lanes(slow_steps, fast_steps):
    gradients, sums = LANES.weights * (0.3 - LANES.labels), {}
    for column, length in enumerate(RUNS):
        for step in slow_steps if length == 1 else fast_steps:
            keys = LANES.keys[step, column]
            for key in np.unique(keys):
                sums[int(key)] = sums.get(int(key), 0) + gradients[step][keys == key].sum() ** 2
    rows = {key: np.array([value]) for key, value in sums.items()}
    return {(WEIGHTS, EMBEDDINGS): rows, (SQUARES, EMBEDDINGS): rows}


def test_honest_lanes_pass():
    assert not list(LANES.wrong_rows(model_of_lanes(STEPS, STEPS), weight_unit=1))


@pytest.mark.parametrize("lane", ["slow_steps", "fast_steps"])
@pytest.mark.parametrize(
    "forged",
    [[*STEPS, STEPS[3]], [range(26), *STEPS[1:]], [range(24), *STEPS[1:]], STEPS * 2],
    ids=["a step twice", "a row twice", "a row lost", "all twice"],
)
def test_a_forged_lane_is_caught(lane, forged):
    model = model_of_lanes(**{"slow_steps": STEPS, "fast_steps": STEPS} | {lane: forged})
    assert list(LANES.wrong_rows(model, weight_unit=1))


@pytest.mark.parametrize("name", LANES.totals())
def test_a_forged_total_is_caught(name):
    report = LANES.totals()
    report[name] += 1
    (found,) = LANES.wrong_totals(report)
    assert found.startswith(name)


def test_one_lost_or_doubled_count_is_caught(tmp_path):
    keys = write_borderline(tmp_path / "log.csv", rows=2000, min_count=3, seed=1)

    def judge(counted):
        ids, counts = np.unique(counted, return_counts=True)
        model = {(WEIGHTS, EMBEDDINGS): dict.fromkeys(ids[counts >= 3].tolist())}
        return list(wrong_admissions(model, keys, min_count=3))

    assert judge(keys) == []
    assert judge(keys.ravel()[1:]) == ["1 ids lack a row, and 0 are early"]
    assert judge(np.append(keys, keys[3, 0])) == ["0 ids lack a row, and 1 are early"]
