"""The modules through which the input reaches a user's module."""

from collections.abc import Iterable, Iterator, Sequence
from typing import Any

import torch
from torch import Tensor, nn

from nightjar import _core


class _Unleaf(torch.autograd.Function):
    """Gives a leaf's memory as a result, which unlike the leaf may be changed in place."""

    @staticmethod
    def forward(context: Any, leaf: Tensor) -> Tensor:
        return leaf.data

    @staticmethod
    def backward(context: Any, *gradients: Tensor) -> Tensor:
        return gradients[0]


class Batch:
    """What `forward` gets: some rows, to be passed to an Embedding, Numbers or the like.

    `base_odds` is the log odds of a click in the first night's rows. A module that adds it to its
    output starts at the right level.
    """

    def __init__(self, step: _core.ModuleBatch, first: int, count: int) -> None:
        self.base_odds = step.base_odds
        self._step = step
        self._range = (first, count)
        self._rows = slice(first, first + count)
        self._looked_up: list[tuple[_core.Lookup, Tensor]] = []

    def __len__(self) -> int:
        return self._range[1]

    def _gather(self, lookup: _core.Lookup, shape: Sequence[int], handle: Tensor) -> Tensor:
        vectors = torch.empty(len(self), *shape, dtype=torch.float32)
        self._step.gather(lookup, vectors.numpy())
        if torch.is_grad_enabled() and handle.requires_grad:
            self._looked_up.append((lookup, vectors.requires_grad_()))
            vectors = vectors.clone() if torch.compiler.is_compiling() else _Unleaf.apply(vectors)
        return vectors.to(handle.dtype)

    def _return_gradients(self) -> None:
        for lookup, vectors in self._looked_up:
            if vectors.grad is not None:
                self._step.scatter(lookup, vectors.grad.contiguous().numpy())
        self._looked_up.clear()


def batches(step: _core.ModuleBatch, size: int) -> Iterator[Batch]:
    """Cuts a step into equal batches of at most `size` rows, so that none is left with a few."""
    parts = -(-len(step) // size)
    for part in range(parts):
        first, end = len(step) * part // parts, len(step) * (part + 1) // parts
        batch = Batch(step, first, end - first)
        try:
            yield batch
        finally:
            del batch._step  # Its memory is only lent, and the module may have kept the batch.


class Input(nn.Module):
    """Reads some columns, which it names beforehand so that they can be fetched ahead."""

    def __init__(self, columns: str | Iterable[str]) -> None:
        super().__init__()
        is_several = isinstance(columns, Iterable) and not isinstance(columns, str)
        self.columns: list[Any] = list(columns) if is_several else [columns]
        if not self.columns or not all(isinstance(name, str) for name in self.columns):
            raise TypeError(f"{type(self).__name__} takes the names of columns, not {columns!r}")
        if len(set(self.columns)) < len(self.columns):
            raise ValueError(f"a column is named twice in {self.columns}")
        self.place: int | None = None  # Among the job's tables, numbers or vectors.

    def extra_repr(self) -> str:
        return ", ".join(self.columns)

    def _find(self, batch: Batch, column: str | None) -> tuple[int, list[int]]:
        if not isinstance(batch, Batch):
            raise TypeError(f"{type(self).__name__} takes the batch that forward was given")
        if self.place is None:
            raise _core.Error(f"{self} must be made in the module's constructor, as an attribute")
        if column is None:
            return self.place, list(range(len(self.columns)))
        if column not in self.columns:
            raise _core.Error(f"{self} was not made for the column '{column}'")
        return self.place, [self.columns.index(column)]


class Numbers(Input):
    """The raw values of numeric columns."""

    def forward(
        self, batch: Batch, column: str | None = None, dtype: torch.dtype = torch.float32
    ) -> Tensor:
        """(rows, columns), or (rows,) for one `column`. NaN where a row has no number."""
        first, places = self._find(batch, column)
        columns = [torch.from_numpy(batch._step.numbers(first + p)[batch._rows]) for p in places]
        numbers = torch.stack(columns, 1).to(dtype)
        return numbers if column is None else numbers[:, 0]


class Vector(Input):
    """The raw values of a column that holds lists of `width` floats."""

    def __init__(self, column: str, width: int) -> None:
        super().__init__([column])
        if not isinstance(width, int) or width < 1:
            raise ValueError("width must be a whole number of at least 1")
        self.width = width

    def forward(self, batch: Batch) -> Tensor:
        """(rows, width). NaN where a row lacks the vector, or one of its numbers."""
        place, _ = self._find(batch, None)
        numbers = batch._step.vectors(place, *batch._range)
        return torch.from_numpy(numbers.copy()).view(len(batch), self.width)


class Table(Input):
    """Embeddings that live on the servers, a row for each value of each column.

    With `shared`, equal values of different columns have one row. Rows start as noise of deviation
    `init_scale`. A value is trained from about its `min_count`th occurrence, by default the job's.
    """

    def __init__(
        self,
        columns: str | Iterable[str],
        width: int,
        *,
        shared: bool = False,
        init_scale: float = 0.03,
        min_count: int | None = None,
    ) -> None:
        super().__init__(columns)
        if width < 1 or (min_count is not None and min_count < 1) or not init_scale >= 0:
            raise ValueError("width and min_count must be at least 1, and init_scale at least 0")
        self.width = width
        self.shared = shared and len(self.columns) > 1
        self.init_scale = init_scale
        self.min_count = min_count or 0
        # Stands for the rows wherever PyTorch walks the parameters, to freeze or convert them.
        # It is empty until the module is made, so that initializing it draws no random number.
        self.handle = nn.Parameter(torch.zeros(0, width))

    def _save_to_state_dict(self, destination: Any, prefix: str, keep_vars: bool) -> None:
        super()._save_to_state_dict(destination, prefix, keep_vars)
        del destination[prefix + "handle"]

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *rest: Any, **named: Any) -> None:
        with_handle = state_dict | {prefix + "handle": self.handle}
        super()._load_from_state_dict(with_handle, prefix, *rest, **named)

    def _sums(self, batch: Batch, table: int, places: list[int], column: str | None) -> Tensor:
        lookup = batch._step.find_columns(table, places, *batch._range)
        shape = [len(places), self.width] if column is None else [self.width]
        return batch._gather(lookup, shape, self.handle)


class Embedding(Table):
    """A vector for each category, bucket of a number, or item of a list."""

    def forward(self, batch: Batch, column: str | None = None) -> Tensor:
        """(rows, columns, width), or (rows, width) for one `column`."""
        table, places = self._find(batch, column)
        for place in batch._step.lists(table):
            if place in places:
                raise _core.Error(
                    f"the column '{self.columns[place]}' holds lists: read it with .sequence(), or "
                    "with an EmbeddingBag"
                )
        return self._sums(batch, table, places, column)

    def sequence(self, batch: Batch, column: str, last: int | None = None) -> tuple[Tensor, Tensor]:
        """A list's items in order and then zeros, as (rows, length, width), and which are items.

        The length is that of the batch's longest list, or `last`, which drops earlier items.
        """
        table, (place,) = self._find(batch, column)
        if place not in batch._step.lists(table):
            raise _core.Error(
                f"the column '{column}' is no list: give its separator, as in --list '{column}:|'"
            )
        lengths = torch.from_numpy(batch._step.lengths(table, place, *batch._range))
        length = max(int(lengths.max()), 1) if last is None else last
        lookup = batch._step.find_sequences(table, place, *batch._range, length)
        vectors = batch._gather(lookup, [length, self.width], self.handle)
        return vectors, torch.arange(length) < lengths[:, None]


class EmbeddingBag(Table):
    """The "sum" or the "mean" of the vectors of a list's items. An empty list gives zeros."""

    def __init__(
        self, columns: str | Iterable[str], width: int, *, mode: str = "mean", **options: Any
    ) -> None:
        super().__init__(columns, width, **options)
        if mode not in ("sum", "mean"):
            raise ValueError(f"mode must be 'sum' or 'mean', not {mode!r}")
        self.mode = mode

    def forward(self, batch: Batch, column: str | None = None) -> Tensor:
        """(rows, columns, width), or (rows, width) for one `column`."""
        table, places = self._find(batch, column)
        sums = self._sums(batch, table, places, column)
        if self.mode == "sum":
            return sums
        lengths = [torch.from_numpy(batch._step.lengths(table, p, *batch._range)) for p in places]
        return sums / torch.stack(lengths, 1).clamp(min=1).view(*sums.shape[:-1], 1)
