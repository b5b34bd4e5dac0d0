"""Logs for `deep`, and checks of its model files. They follow model-format.md and schema.md."""

import json
import struct
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path

import numpy as np
from tracers import COLUMNS, U64, mix

WEIGHTS, SQUARES, COUNTS = 0, 3, 4  # Planes.
EMBEDDINGS, FIRST_DENSE_LAYER = 0, 2  # Matrices.
BAND_ROWS = 64  # These lie on one shard.
# Of a row's gradient, over the median one. Twice the least is well above the most.
GRADIENT_RANGE = (0.8, 1.25)
# Steps fade over the last quarter of a job. And if an attempt's first steps have one row, the
# worker takes its ids for constants and pushes only zeros. A lost push would leave no row at all.
MOST_FAINT = {WEIGHTS: 0.25 * GRADIENT_RANGE[0] + 0.03, SQUARES: 0.07}

Rows = dict[int, np.ndarray]  # By key.
Model = dict[tuple[int, int], Rows]  # By plane and matrix.


def read_values(data: bytes, count: int, plane: int, spec: dict) -> np.ndarray:
    if plane == SQUARES:  # The linear weight's sum goes first, as the weight itself does.
        states = np.frombuffer(data, [("others", "<f4"), ("linear", "<f4"), ("age", "<u2")])
        return np.column_stack([states[name] for name in ("linear", "others", "age")])
    if plane == COUNTS:
        return np.frombuffer(data, np.uint8).reshape(count, -1)
    if spec["bfloat16"]:
        data = (np.frombuffer(data, "<u2").astype("<u4") << 16).tobytes()
    return np.frombuffer(data, "<f4").reshape(count, -1)


def read_blocks(file: Path, layout: dict, job: dict, shard: int, model: Model) -> None:
    data, at = file.read_bytes(), 16
    while at < len(data) - int(layout["directory_bytes"]):
        head = struct.unpack_from("<HBBIIIQ", data, at)
        matrix, plane, has_gaps, count, key_bytes, value_bytes, first = head
        if has_gaps:
            gaps = np.frombuffer(data, np.uint8, key_bytes, at + 24).astype(int)
            keys = [first + int(end) - 1 for end in np.cumsum(gaps + (gaps < 255))[gaps < 255]]
        else:
            keys = np.frombuffer(data, "<u8", count, at + 24).tolist()
        if int(job["matrices"][matrix]["rows"]):
            spec = job["matrices"][matrix]
            band, turn = 1 << spec["band_bits"], (shard - spec["first_shard"]) % job["servers"]
            keys = [(key // band * job["servers"] + turn) * band + key % band for key in keys]
        at += 24 + -(-key_bytes // 8) * 8
        values = read_values(data[at : at + value_bytes], count, plane, job["matrices"][matrix])
        at += -(-value_bytes // 8) * 8
        rows = model.setdefault((plane, matrix), {})
        if plane == COUNTS:  # Its keys are not ids, and may repeat.
            keys = list(range(len(rows), len(rows) + count))
        assert rows.keys().isdisjoint(keys), f"{file.name} repeats a key"
        rows.update(zip(keys, values, strict=True))


def read_model(folder: Path) -> Model:
    described = json.loads((folder / "report.json").read_text())["model"]
    model: Model = {}
    for part in described["parts"]:
        for ending, layout in (".weights", "layout"), (".state", "state_layout"):
            file = folder / (part["name"] + ending)
            read_blocks(file, part[layout], described["job"], part["shard"], model)
    return model


def spell(ids: np.ndarray) -> np.ndarray:
    """Each of ids[row, column] in eight letters."""
    letters = np.stack([ids >> shift & 15 for shift in range(0, 32, 4)], axis=2) + ord("g")
    return letters.astype(np.uint8).view("S8")[:, :, 0]


def keys_of(words: np.ndarray) -> np.ndarray:
    return mix(mix(np.array([ord(name) for name in COLUMNS], U64)) ^ words.view("<u8"))


def write_log(file: Path, labels: np.ndarray, ids: np.ndarray) -> np.ndarray:
    """Returns the keys of ids[row, column]."""
    words = spell(ids)
    lines = (b"%d,%b\n" % (label, b",".join(row)) for label, row in zip(labels, words, strict=True))
    file.write_bytes(",".join(["click", *COLUMNS]).encode() + b"\n" + b"".join(lines))
    return keys_of(words)


def write_skewed(file: Path, rows: int, seed: int) -> np.ndarray:
    """A log to learn from, with a few hot ids and many rare ones."""
    draw = np.random.default_rng(seed)
    ids = draw.zipf(1.4, (rows, len(COLUMNS))) % 2**31
    margins = np.sin(ids).sum(axis=1) * np.cos(ids[:, 0] + ids[:, 1]) - 1
    return write_log(file, draw.random(rows) < 1 / (1 + np.exp(-margins)), ids)


def write_tracers(file: Path, rows: int) -> np.ndarray:
    """No row is a click or shares an id. A network that barely learns gives all one gradient."""
    ids = np.repeat(np.arange(rows)[:, None], len(COLUMNS), axis=1)
    return write_log(file, np.zeros(rows), ids)


def wrong_ids(model: Model, keys: np.ndarray) -> Iterator[str]:
    expected, found = set(keys.ravel().tolist()), model[WEIGHTS, EMBEDDINGS].keys()
    if expected != found:
        yield f"{len(expected - found)} ids lack a row, and {len(found - expected)} rows an id"


def wrong_tracers(model: Model, keys: np.ndarray) -> Iterator[str]:
    """An id's squares and its linear weight must both be those of one row's gradient."""
    yield from wrong_ids(model, keys)
    for plane, power in (WEIGHTS, 1), (SQUARES, 0.5):
        rows = model[plane, EMBEDDINGS]
        sizes = np.array([abs(row[0]) ** power for row in rows.values()])
        shares = sizes / np.median(sizes)
        if len(wrong := shares[shares > GRADIENT_RANGE[1]]):
            yield f"in plane {plane}, {len(wrong)} ids were not trained once, as {wrong[0]:.2f}"
        if (faint := np.mean(shares < GRADIENT_RANGE[0])) > MOST_FAINT[plane]:
            yield f"in plane {plane}, {faint:.0%} of the ids have too small a gradient"


def different_bits(model: Model, other: Model) -> Iterator[str]:
    for name in sorted(model.keys() | other.keys()):
        ours, theirs = (
            {(key, row.tobytes()) for key, row in one.get(name, {}).items()}
            for one in (model, other)
        )
        if ours != theirs:
            keys = {key for key, _ in ours ^ theirs}
            yield f"plane {name[0]} of matrix {name[1]} differs in {len(keys)} rows"


def network_gap(model: Model, other: Model) -> float:
    """How far the tenth of a band's dense weights that differ most are apart, in the worst band.

    A step moves about a quarter of them, those between active units. A single unit may turn off a
    step sooner in one job, so the largest difference would prove nothing.
    """
    gaps: dict[tuple[int, int], list[float]] = defaultdict(list)
    for (plane, matrix), rows in model.items():
        for key in rows if plane == WEIGHTS and matrix >= FIRST_DENSE_LAYER else ():
            gaps[matrix, key // BAND_ROWS] += np.abs(rows[key] - other[plane, matrix][key]).tolist()
    return max(float(np.quantile(band, 0.9)) for band in gaps.values())
