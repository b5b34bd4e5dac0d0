"""Logs whose `deep` model shows how often each row reached each lane, and each id was counted."""

import subprocess
from collections.abc import Iterator
from itertools import product
from pathlib import Path

import numpy as np
from deep_model import EMBEDDINGS, SQUARES, WEIGHTS, Model, keys_of, spell, write_log, wrong_ids
from tracers import COLUMNS, U64, mix

# In each column, so many rows in a run share an id. An id of one row takes the slow lane. The
# others take the fast one, beside the network, unless a span's end parts them or the span is long.
RUNS = [1, 2, 2, 4]
SLOT_BITS, ENTRY_BITS, MOST_SHARING = 14, 24, 1 / 1000  # As id_counts.h promises.
FILES = 8
ROWS_PER_DAMAGED_LINE = 100
# Gradients travel as bfloat16, so the prediction is known to 0.001. A run's weights add up to at
# most 12. The least gradient of a row is 0.3.
ROUNDING = {"rtol": 0.004, "atol": 0.017}


def possible_squares(gradients: np.ndarray) -> np.ndarray:
    """For each run's gradients, the sum of squared pushes under each way to cut it into steps."""
    ways = []
    for cuts in product([False, True], repeat=gradients.shape[1] - 1):
        pieces = np.split(gradients, np.flatnonzero(cuts) + 1, axis=1)
        ways.append(sum(piece.sum(axis=1) ** 2 for piece in pieces))
    return np.column_stack(ways)


class LaneTracers:
    """For a model that barely learns, so that a row's label and weight fix its gradient.

    Embeddings start afresh in each epoch, so the model must show each row exactly once.
    """

    def __init__(self, rows: int, epochs: int, seed: int) -> None:
        self.file_rows = rows // FILES // max(RUNS) * max(RUNS)
        self.rows, self.epochs = self.file_rows * FILES, epochs
        draw = np.random.default_rng(seed)
        self.labels = (draw.random(self.rows) < 0.3).astype(int)
        self.weights = draw.integers(1, 4, self.rows)
        self.words = spell(np.arange(self.rows)[:, None] // RUNS)
        self.keys = keys_of(self.words)

    def write(self, folder: Path) -> None:
        """Every other file is compressed."""
        lines = [
            b"%d,%d,%b\n" % (label, weight, b",".join(words))
            for label, weight, words in zip(self.labels, self.weights, self.words, strict=True)
        ]
        for row in range(0, self.rows, ROWS_PER_DAMAGED_LINE):
            lines[row] += b"0,1\n"
        header = ",".join(["click", "weight", *COLUMNS]).encode() + b"\n"
        folder.mkdir()
        for index in range(FILES):
            file = folder / f"{index}.csv"
            file.write_bytes(header + b"".join(lines[index * self.file_rows :][: self.file_rows]))
            if index % 2:
                subprocess.run(["zstd", "-q", "--rm", file], check=True)

    def totals(self) -> dict[str, int]:
        return {
            "rows_trained": self.rows * self.epochs,
            "rows_skipped": len(range(0, self.rows, ROWS_PER_DAMAGED_LINE)),
            "clicks": int(self.weights @ self.labels),
        }

    def wrong_totals(self, report: dict) -> Iterator[str]:
        for name, total in self.totals().items():
            if report[name] != total:
                yield f"{name} is {report[name]}, not {total}"

    def wrong_results(self, report: dict, model: Model) -> Iterator[str]:
        yield from self.wrong_totals(report)
        yield from self.wrong_rows(model, report["model"]["job"]["series"]["weight_unit"])

    def wrong_rows(self, model: Model, weight_unit: float) -> Iterator[str]:
        if found := list(wrong_ids(model, self.keys)):
            yield from found
            return
        state = model[SQUARES, EMBEDDINGS]
        squares = [
            np.array([state[key][0] for key in self.keys[::run, column].tolist()]) * weight_unit**2
            for column, run in enumerate(RUNS)
        ]
        # Rows without a click give the prediction. If all were doubled, clicks would not fit it.
        sizes = np.sqrt(squares[0]) / self.weights
        gradients = self.weights * (np.median(sizes[self.labels == 0]) - self.labels)
        for name, run, sums in zip(COLUMNS, RUNS, squares, strict=True):
            possible = possible_squares(gradients.reshape(-1, run))
            fits = np.isclose(np.sqrt(sums)[:, None], np.sqrt(possible), **ROUNDING).any(axis=1)
            if len(wrong := np.flatnonzero(~fits) * run):
                yield f"{len(wrong)} ids of column {name} were not trained once: row {wrong[0]}"


def write_borderline(file: Path, rows: int, min_count: int, seed: int) -> np.ndarray:
    """Returns the rows' keys. Most ids earn a row with their last occurrence, or just miss it."""
    draw = np.random.default_rng(seed)
    runs = np.repeat(np.arange(rows), min_count - np.arange(rows) % 2)[:rows]
    nearby = runs[np.argsort(np.arange(rows) + draw.integers(0, 1000, rows))]
    ids = np.column_stack([runs, nearby, draw.permutation(runs), draw.zipf(1.4, rows) % 2**31])
    return write_log(file, draw.random(rows) < 0.3, ids)


def wrong_admissions(model: Model, keys: np.ndarray, min_count: int) -> Iterator[str]:
    """Exact for every id that cannot share its count with another: see id_counts.h."""
    ids, counts = np.unique(keys, return_counts=True)
    has_row = np.isin(ids, np.fromiter(model[WEIGHTS, EMBEDDINGS], U64))
    if strangers := len(model[WEIGHTS, EMBEDDINGS]) - has_row.sum():
        yield f"{strangers} rows belong to no id"
    codes = mix(ids) << U64(64 - SLOT_BITS) | mix(ids) >> U64(SLOT_BITS)
    entries = codes >> U64(64 - ENTRY_BITS)
    _, entry, sharers = np.unique(entries, return_inverse=True, return_counts=True)
    wrong = has_row != (counts >= min_count)
    if wrong[sharers[entry] == 1].any() or wrong.mean() >= MOST_SHARING:
        yield f"{(wrong & ~has_row).sum()} ids lack a row, and {(wrong & has_row).sum()} are early"
