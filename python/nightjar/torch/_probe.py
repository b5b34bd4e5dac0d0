"""A few made-up rows, which a model is published with, and which a scorer must score alike.

They hold nobody's data. Their embeddings and vectors come from a formula of the model format.
Their numbers and the lengths of their lists are quantiles, of each column by itself.
"""

import base64
import sys
from collections.abc import Callable
from typing import Any, cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from nightjar import _core
from nightjar.torch._inputs import Batch
from nightjar.torch._model import Model

ROWS = 16
_LEAST_OBSERVED = 100  # The quantiles of fewer rows would give too much of them away.
_ENOUGH_OBSERVED = 2048
_ROUNDING = 0.01  # Of log odds. It allows for a layer in bfloat16 on another processor.


def are_alike(one: Tensor, other: Tensor) -> Tensor:
    return torch.isclose(one, other, rtol=_ROUNDING, atol=_ROUNDING, equal_nan=True)


def _lists(model: Model, job: _core.ModuleJob) -> list[tuple[int, int]]:
    return [(table, column) for table in range(len(model.tables)) for column in job.lists(table)]


def noise(places: NDArray[Any]) -> NDArray[np.float64]:
    """From -1 to 1, and the same under every release of NumPy."""
    return np.asarray(np.sin(places**2 % 10007))


class MadeUpStep:
    """Stands in for a ModuleBatch. `lengths` is by table and column, and 1 for any other."""

    def __init__(
        self,
        model: Model,
        numbers: NDArray[Any],
        lengths: dict[tuple[int, int], NDArray[np.int64]],
        lists: Callable[[int], list[int]],
    ) -> None:
        self.base_odds = 0.0
        self.lists = lists
        self._widths = [table.width for table in model.tables]
        self._vector_widths = [vector["width"] for vector in model.description["vectors"]]
        self._columns = numbers
        self._lengths = lengths

    def numbers(self, index: int) -> NDArray[np.float64]:
        return np.array(self._columns[index])

    def vectors(self, index: int, *_: int) -> NDArray[np.float32]:
        places = np.arange(ROWS * self._vector_widths[index]) + 521 * (index + 1)
        return (0.5 * noise(places)).astype(np.float32)

    def lengths(self, table: int, column: int, *_: int) -> NDArray[np.int64]:
        return np.array(self._lengths.get((table, column), np.ones(ROWS, np.int64)))

    def _items(self, table: int, column: int) -> list[NDArray[np.float64]]:
        """By row: a vector for each item."""
        places = np.arange(self._widths[table]) + 131 * column + 1031 * table
        return [
            0.2 * noise(places + 17 * np.arange(length)[:, None] + 257 * row)
            for row, length in enumerate(self.lengths(table, column))
        ]

    def find_columns(self, table: int, columns: list[int], *_: int) -> NDArray[np.float64]:
        sums = [[items.sum(0) for items in self._items(table, column)] for column in columns]
        return np.array(sums).swapaxes(0, 1)

    def find_sequences(
        self, table: int, column: int, _first: int, _count: int, length: int
    ) -> NDArray[np.float64]:
        vectors = np.zeros((ROWS, length, self._widths[table]))
        for row, items in enumerate(self._items(table, column)):
            vectors[row, : len(items)] = items[max(len(items) - length, 0) :]
        return vectors

    def gather(self, lookup: NDArray[np.float64], tensor: NDArray[np.float32]) -> None:
        tensor[:] = lookup.reshape(tensor.shape)


def _outputs(model: Model, job: _core.ModuleJob, columns: NDArray[np.float64]) -> Tensor:
    """`columns` has the raw numbers, and then each list's lengths."""
    numbers, lengths = np.split(columns, [len(model.spec["numbers"])])
    by_list = dict(zip(_lists(model, job), lengths.astype(np.int64), strict=True))
    step = MadeUpStep(model, numbers, by_list, job.lists)
    step.base_odds = model.spec["base_odds"]
    return model.try_out(Batch(cast(_core.ModuleBatch, step), 0, ROWS))


class ProbeMaker:
    def __init__(self, model: Model, job: _core.ModuleJob) -> None:
        self._job = job
        self._numbers = range(len(model.spec["numbers"]))
        self._lists = _lists(model, job)
        self._seen = np.empty((len(self._numbers) + len(self._lists), 0))

    def observe(self, step: _core.ModuleBatch) -> None:
        if self._seen.shape[1] >= _ENOUGH_OBSERVED:
            return
        lengths = [step.lengths(table, column, 0, len(step)) for table, column in self._lists]
        columns = np.array([*map(step.numbers, self._numbers), *lengths]).reshape(-1, len(step))
        self._seen = np.hstack([self._seen, columns[:, :: max(len(step) // _ENOUGH_OBSERVED, 1)]])

    def make(self, model: Model) -> dict[str, str] | None:
        """A ModuleProbe, unless the module has no one answer for such rows."""
        columns = np.ones((len(self._seen), ROWS))
        if (count := self._seen.shape[1]) >= _LEAST_OBSERVED:
            columns[:] = np.sort(self._seen)[:, np.arange(1, ROWS + 1) * count // (ROWS + 1)]
        for index in self._numbers:  # Lists are left in order, since some must be of one length.
            np.random.default_rng(index).shuffle(columns[index])
        try:
            outputs, again = (_outputs(model, self._job, columns) for _ in range(2))
        except Exception as error:  # It may insist on a rule that real rows keep.
            print(
                f"scorers cannot check forward, as made-up rows fail it: {error}", file=sys.stderr
            )
            return None
        if not torch.allclose(outputs, again, rtol=1e-4, atol=1e-4, equal_nan=True):
            print("scorers cannot check forward, as it is random in eval mode", file=sys.stderr)
            return None
        parts: dict[str, Any] = {"numbers": columns, "outputs": outputs.numpy()}
        return {name: base64.b64encode(part.tobytes()).decode() for name, part in parts.items()}


def miss_of_probe(model: Model, job: _core.ModuleJob) -> str | None:
    """How a loaded module differs from the one that was judged, if its job left a probe."""
    if not (probe := model.spec.get("probe")):
        return None
    columns = np.frombuffer(base64.b64decode(probe["numbers"]), np.float64).reshape(-1, ROWS)
    judged = torch.tensor(np.frombuffer(base64.b64decode(probe["outputs"]), np.float32))
    try:
        outputs = _outputs(model, job, columns).flatten()
    except Exception as error:
        return f"it fails on rows that were scored then ({error})"
    for place in (~are_alike(outputs, judged)).nonzero()[:, 0]:
        return f"it gives a row the log odds {outputs[place]:.3f}, which had {judged[place]:.3f}"
    return None
