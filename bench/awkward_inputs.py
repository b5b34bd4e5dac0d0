"""Inputs that strain the default settings in ways that `nightjar generate` does not.

Each writer makes FOLDER/train and FOLDER/test from one planted model.
"""

from collections.abc import Callable, Iterator
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

Floats = NDArray[np.float64]
CHUNK_VALUES = 2_000_000


def chunks(rows: int, width: int) -> Iterator[int]:
    step = max(CHUNK_VALUES // width, 1)
    return (min(step, rows - done) for done in range(0, rows, step))


def draw_clicks(random: np.random.Generator, margins: Floats) -> NDArray[np.int_]:
    return (random.random(len(margins)) < 1 / (1 + np.exp(-margins))).astype(int)


def write_both(
    folder: Path, rows: int, width: int, text_of: Callable[[int], bytes], header: str = ""
) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for name, count in ("train", rows), ("test", rows // 2):
        with (folder / name).open("wb") as file:
            file.write(header.encode())
            file.writelines(map(text_of, chunks(count, width)))


def libsvm(clicks: NDArray[np.int_], indices: NDArray[np.int_], values: Floats) -> bytes:
    """Leaves out zeros, as the format's writers do."""
    rows = zip(clicks.tolist(), indices.tolist(), values.tolist(), strict=True)
    return "".join(
        f"{click} {' '.join(f'{i}:{x:.7g}' for i, x in zip(row, xs, strict=True) if x)}\n"
        for click, row, xs in rows
    ).encode()


def unit_rows(folder: Path, rows: int, rescaled: bool = False) -> None:
    """Rows of length 1, with 60 signed values among 200,000 features that follow Zipf's law."""
    random = np.random.default_rng(1)
    features, width = 200_000, 60
    planted = random.normal(0, 2, features)
    scales = 10 ** (random.uniform(-3, 3, features) * rescaled)

    def text_of(count: int) -> bytes:
        indices = np.sort((features ** random.random((count, width))).astype(int))
        values = random.normal(size=indices.shape) * (np.diff(indices, prepend=0) > 0)
        values /= np.linalg.norm(values, axis=1, keepdims=True)
        clicks = draw_clicks(random, (planted[indices] * values).sum(1) - 1)
        return libsvm(clicks, indices, values * scales[indices])

    write_both(folder, rows, width, text_of)


def measurements(folder: Path, rows: int, rescaled: bool = False) -> None:
    """20 normal values. Rescaled, each has a unit of its own and lies far from zero."""
    random = np.random.default_rng(1)
    width = 20
    planted = random.normal(0, 0.4, width)
    scales = 10 ** (random.uniform(-3, 3, width) * rescaled)
    offsets = random.uniform(-500, 500, width) * rescaled

    def text_of(count: int) -> bytes:
        values = random.normal(size=(count, width))
        clicks = draw_clicks(random, values @ planted - 1.5)
        indices = np.tile(np.arange(1, width + 1), (count, 1))
        return libsvm(clicks, indices, (values + offsets) * scales)

    write_both(folder, rows, width, text_of)


def wide_table(folder: Path, rows: int, columns: int, values: int) -> None:
    """CSV with the label `click`. In each column, some values are far more common than others."""
    random = np.random.default_rng(1)
    planted = random.normal(0, 1.5 / np.sqrt(columns), (columns, values))
    skews = random.uniform(1, 8, columns) * (4 if values == 2 else 1)

    def draw(count: int) -> tuple[NDArray[np.int_], Floats]:
        table = (values * random.random((count, columns)) ** skews).astype(int)
        return table, planted[np.arange(columns), table].sum(1)

    mean = draw(200)[1].mean()

    def text_of(count: int) -> bytes:
        table, margins = draw(count)
        text = np.full((count, 2 * columns + 2), ord(","), np.uint8)
        text[:, 0] = draw_clicks(random, margins - mean - 1.7) + ord("0")
        text[:, 2::2] = table + ord("0" if values == 2 else "a")
        text[:, -1] = ord("\n")
        return text.tobytes()

    header = ",".join(["click", *(f"c{i}" for i in range(columns))]) + "\n"
    write_both(folder, rows, columns, text_of, header)


def churning_night(path: Path, rows: int, night: int, seed: int = 0) -> None:
    """CSV with the label `click` and 10 columns of ids. A fifth of the ids are new each night."""
    random = np.random.default_rng([night, seed])
    columns, alive = 10, 50_000
    ranks = (alive ** random.random((rows, columns)) ** 0.5).astype(np.uint64)
    ids = ranks + alive * ((night + ranks) // 5)  # Each rank changes hands every fifth night.
    hashes = (ids * np.uint64(columns) + np.arange(columns, dtype=np.uint64)) * np.uint64(
        0x9E3779B97F4A7C15
    )
    hashes = (hashes ^ hashes >> np.uint64(29)) * np.uint64(0xBF58476D1CE4E5B9)
    weights = 2 * (hashes / 2.0**64 - 0.5)
    clicks = draw_clicks(random, weights.sum(1) - 1.7).astype(np.uint64)
    rows_of_text = (
        f"{row[0]},x" + ",x".join(map(str, row[1:]))
        for row in np.column_stack([clicks, ids]).tolist()
    )
    header = ",".join(["click", *(f"c{i}" for i in range(columns))])
    path.write_text("\n".join([header, *rows_of_text, ""]))
