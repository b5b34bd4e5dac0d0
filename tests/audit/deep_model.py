"""Logs for `deep`, and checks of its model files. They follow model-format.md and schema.md."""

import json
import struct
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from tracers import COLUMNS, U64, mix

WEIGHTS, SQUARES, COUNTS = 0, 3, 4  # Planes.
REMOVED = 128  # Added to a plane, for the keys that a delta removes from it.
PLAIN, GAPS = 0, 1  # Codings of keys. The third packs the distances of their positions.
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


def key_at(positions: np.ndarray) -> np.ndarray:
    def over(factor: int) -> np.uint64:
        return U64(pow(factor, -1, 2**64))

    x = (positions << U64(14)) * over(0x9E3779B97F4A7C15) + (positions >> U64(50))
    for shift, factor in (31, 0x94D049BB133111EB), (27, 0xBF58476D1CE4E5B9), (30, 1):
        x = (x ^ x >> U64(shift) ^ x >> U64(2 * shift)) * over(factor)
    return x


def read_keys(data: bytes, coding: int, count: int, first: int) -> list[int]:
    if coding == PLAIN:
        return np.frombuffer(data, "<u8").tolist()
    if coding == GAPS:
        gaps = np.frombuffer(data, np.uint8).astype(int)
        return [first + int(end) - 1 for end in np.cumsum(gaps + (gaps < 255))[gaps < 255]]
    zeros, width = struct.unpack_from("<II", data)
    bits = np.unpackbits(np.frombuffer(data, np.uint8, offset=8), bitorder="little")
    worth = U64(1) << np.arange(zeros, zeros + width, dtype=U64)
    distances = bits[: (count - 1) * width].reshape(-1, width) @ worth
    rest, slot = divmod(int(mix(np.array([first], U64))[0]), 2**14)
    start = slot << 50 | rest * 0x9E3779B97F4A7C15 % 2**50
    return key_at(np.cumsum(np.insert(distances, 0, U64(start)))).tolist()


def read_blocks(data: bytes, layout: dict, matrices: list, shard: int, shards: int) -> Model:
    model: Model = {}
    at = 16
    while at < len(data) - int(layout["directory_bytes"]):
        head = struct.unpack_from("<HBBIIIQ", data, at)
        matrix, plane, coding, count, key_bytes, value_bytes, first = head
        keys = read_keys(data[at + 24 : at + 24 + key_bytes], coding, count, first)
        spec = matrices[matrix]
        if int(spec["rows"]):
            band, turn = 1 << spec["band_bits"], (shard - spec["first_shard"]) % shards
            keys = [(key // band * shards + turn) * band + key % band for key in keys]
        at += 24 + -(-key_bytes // 8) * 8
        stored = data[at : at + value_bytes]
        values = read_values(stored, count, plane, spec) if stored else np.empty((count, 0))
        at += -(-value_bytes // 8) * 8
        add_rows(model, (plane, matrix), dict(zip(keys, values, strict=True)))
    return model


def add_rows(model: Model, name: tuple[int, int], rows: Rows) -> None:
    assert model.setdefault(name, {}).keys().isdisjoint(rows), f"{name} repeats a key"
    model[name] |= rows


def shards_of(keys: np.ndarray, spec: dict, shards: int) -> np.ndarray:
    if int(spec["rows"]):
        return ((keys >> U64(spec["band_bits"])) + U64(spec["first_shard"])) % U64(shards)
    return mix(keys) % U64(2**14) * U64(shards) >> U64(14)


def read_version(described: dict, read: Callable[[str], bytes]) -> Model:
    """`described` is a report's `model`, and `read` gives a file of its folder."""
    matrices = described["job"]["matrices"]
    model: Model = {}
    for layer in *reversed(described.get("bases", [])), described:
        base, model, parts = model, {}, layer["parts"]
        for part in parts:
            for ending, layout in (".weights", "layout"), (".state", "state_layout"):
                data = read(part["name"] + ending)
                blocks = read_blocks(data, part[layout], matrices, part["shard"], len(parts))
                for name, rows in blocks.items():
                    add_rows(model, name, rows)
        for (plane, matrix), old in base.items():
            gone = model.pop((REMOVED + plane, matrix), {})
            assert gone.keys() <= old.keys(), "a delta removes a key that its base lacks"
            homes = shards_of(np.fromiter(old, U64), matrices[matrix], len(parts))
            for (key, row), home in zip(old.items(), homes.tolist(), strict=True):
                if matrix in parts[home].get("delta_matrices", []) and key not in gone:
                    model.setdefault((plane, matrix), {}).setdefault(key, row)
    return model


def read_model(folder: Path) -> Model:
    described = json.loads((folder / "report.json").read_text())["model"]
    return read_version(described, lambda name: (folder / name).read_bytes())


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


def add_outputs(file: Path, seed: int) -> list[np.ndarray]:
    """Gives a log conversions and values, some empty. Returns the labels that teach each output."""
    header, *lines = file.read_text().splitlines()
    draw = np.random.default_rng(seed)
    clicks = np.array([int(line[0]) for line in lines])
    conversions = draw.choice(["0", "1", ""], len(lines), p=[0.6, 0.3, 0.1])
    values = draw.integers(10, 100, len(lines))
    rows = (f"{line},{c},{v}\n" for line, c, v in zip(lines, conversions, values, strict=True))
    file.write_text(f"{header},conversion,value\n" + "".join(rows))
    known = conversions[(clicks == 1) & (conversions != "")].astype(int)
    return [clicks, known, values[(clicks == 1) & (conversions == "1")]]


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
