"""Scores rows with a published module."""

import json
from collections.abc import Callable, Sequence
from os import PathLike
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from nightjar import _core
from nightjar.torch._inputs import Batch, batches
from nightjar.torch._model import Maker, Model, Recipe
from nightjar.torch._probe import miss_of_probe

SCORED_ROWS = 1024  # In one call of `forward`.


class Scorer:
    """One version of a published model. `module` has its parameters and buffers."""

    def __init__(
        self, model: str | PathLike[str], make: Maker, *, check_forward: bool = True
    ) -> None:
        self._published = _core.PublishedModule(model)
        job = self._published.job
        spec = json.loads(job.module)
        self._model = Model(Recipe(make, spec["params"], spec["labels"], job), job)
        if change := self._model.change_since(job):
            raise _core.Error(f"the module is not the one that {model} was trained as: {change}")
        self._model.serve(self._published)
        self._lists_outputs = job.lists_outputs
        self.module = self._model.module
        self.version = self._published.version
        if check_forward and (miss := miss_of_probe(self._model, job)):
            raise _core.Error(
                f"the module does not compute what version {self.version} of {model} was judged "
                f"by: {miss}. Use the code that trained that version, and keep in buffers whatever "
                "differs between processes. If the difference is meant, give check_forward=False"
            )

    def predict(self, data: Any, **reading: Any) -> NDArray[np.float32]:
        """Each label's probability or mean: (rows,), or (rows, labels) if there are several."""
        return self.apply(self._predict, data, **reading)

    def _predict(self, batch: Batch) -> Tensor:
        outputs = self._model.forward(batch)
        if not self._lists_outputs:
            return outputs.sigmoid()
        batch._step.set_margins(batch._rows.start, outputs.numpy())
        return torch.from_numpy(batch._step.predictions(*batch._range)).reshape(outputs.shape)

    def apply(
        self,
        function: Callable[[Batch], Tensor],
        data: Any,
        *,
        columns: Sequence[str] | None = None,
        header: bool | str | None = None,
        quote: str | None = None,
    ) -> NDArray[np.float32]:
        """What `function`, such as `module` or one of its towers, gives for each row.

        `data` and the keywords are as for `nightjar.Model.predict`. A damaged line gets NaN.
        """
        self._model.serve(self._published)
        parts: list[Tensor] = []

        def visit(step: _core.ModuleBatch) -> None:
            parts.extend(function(batch).float() for batch in batches(step, SCORED_ROWS))

        with torch.no_grad():
            damaged = self._published.scan(data, visit, columns, header, quote)
        results = torch.cat(parts).numpy() if parts else np.empty(0, np.float32)
        return np.insert(results, damaged, np.nan, axis=0) if damaged else results


def load(model: str | PathLike[str], make: Maker, *, check_forward: bool = True) -> Scorer:
    """Makes the module as its job did, and gives it the weights of a folder's current version.

    With `check_forward`, it must score some made-up rows as it did when the job ended.
    """
    return Scorer(model, make, check_forward=check_forward)
