"""Scores rows with a published module. The other half is python/src/module_formula.h."""

import json
import signal
import sys
import threading
import time
import weakref
from collections.abc import Callable, Sequence
from contextlib import AbstractContextManager, nullcontext, suppress
from os import PathLike
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch._inputs import Batch, batches
from nightjar.torch._model import Maker, Model, Recipe
from nightjar.torch._probe import miss_of_probe

SCORED_ROWS = 1024  # In one call of `forward`.


class _Code:
    """The module that scores one version."""

    def __init__(self, model: Model, one_at_a_time: bool) -> None:
        self.model = model
        self._turn: AbstractContextManager[Any] = nullcontext()
        if one_at_a_time:
            self._turn = threading.Lock()

    def score(
        self,
        published: _core.PublishedModule,
        step: _core.ModuleBatch,
        function: Callable[[Batch], Tensor] | None = None,
    ) -> NDArray[np.float32]:
        """What `function` gives for the step's rows. By default, their log odds."""
        function = function or self.model.forward
        with self._turn, torch.no_grad():
            self.model.serve(published)
            return torch.cat(
                [function(batch).float() for batch in batches(step, SCORED_ROWS)]
            ).numpy()


class _CodeMaker:
    """Makes the module for each version of a model, and refuses a version that it does not fit."""

    def __init__(
        self, model: str | PathLike[str], make: Maker, check_forward: bool, one_at_a_time: bool
    ) -> None:
        self._name = model
        self._make = make
        self._check_forward = check_forward
        self._one_at_a_time = one_at_a_time
        self._in_use: weakref.WeakSet[_Code] = weakref.WeakSet()

    def __call__(self, published: _core.PublishedModule) -> _Code:
        job = published.job
        spec = json.loads(job.module)
        model = Model(Recipe(self._make, spec["params"], spec["labels"], job), job)
        if change := model.change_since(job):
            raise _core.Error(
                f"the module is not the one that {self._name} was trained as: {change}"
            )
        for other in list(self._in_use):
            if shared := model.clash_with(other.model, published):
                raise _core.Error(
                    f"{shared} is the same object for each version, so two cannot be in memory. "
                    "Make it in the constructor, or start the process again"
                )
        model.serve(published)
        if self._check_forward and (miss := miss_of_probe(model, job)):
            raise _core.Error(
                f"the module does not compute what version {published.version} of {self._name} "
                f"was judged by: {miss}. Use the code that trained that version, and keep in "
                "buffers whatever differs between processes. If the difference is meant, give "
                "check_forward=False"
            )
        code = _Code(model, self._one_at_a_time)
        self._in_use.add(code)
        return code


class Scorer:
    """A published model with its module. Each call uses one whole version."""

    def __init__(
        self,
        model: str | PathLike[str],
        make: Maker,
        *,
        check_forward: bool = True,
        poll_seconds: float = 0,
    ) -> None:
        maker = _CodeMaker(model, make, check_forward, one_at_a_time=False)
        self._loaded = _core.load_module(model, poll_seconds, maker)
        self._polls = poll_seconds > 0

    @property
    def version(self) -> int:
        return self._loaded.version

    @property
    def module(self) -> nn.Module:
        """It has the parameters and buffers of the version in use."""
        return _core.code_of(self._loaded).model.module

    @property
    def outputs(self) -> list[str]:
        """The label of each column of `predict`."""
        return self._loaded.outputs

    def check(self) -> None:
        """Raises if a new version could not be taken up. For health checks."""
        self._loaded.check()

    def predict(self, data: Any, **reading: Any) -> NDArray[np.float32]:
        """Each label's probability or mean: (rows,), or (rows, labels) if there are several."""
        return self._loaded.predict(data, **reading)

    def evaluate(self, data: Any, **options: Any) -> dict[str, Any]:
        """Scores on labelled files. It takes `by` and `group`, as `nightjar.Model.evaluate`."""
        return self._loaded.evaluate(data, **options)

    def embeddings(
        self, column: str, values: Any, *, table: str | None = None
    ) -> NDArray[np.float32]:
        """The vector of each raw value. If several tables embed the column, `table` names one."""
        return self._loaded.embeddings(column, values, table=table)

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
        if self._polls:
            raise _core.Error(
                "apply could mix one version's module with the next one's embeddings: load the "
                "model without poll_seconds"
            )
        code: _Code = _core.code_of(self._loaded)
        parts: list[NDArray[np.float32]] = []

        def visit(published: _core.PublishedModule, step: _core.ModuleBatch) -> None:
            parts.append(code.score(published, step, function))

        damaged = _core.scan_module(self._loaded, data, visit, columns, header, quote)
        results = np.concatenate(parts) if parts else np.empty(0, np.float32)
        return np.insert(results, damaged, np.nan, axis=0) if damaged else results


def load(
    model: str | PathLike[str], make: Maker, *, check_forward: bool = True, poll_seconds: float = 0
) -> Scorer:
    """Makes the module as its job did, and gives it the weights of a folder's current version.

    With `check_forward`, it must score some made-up rows as it did when the job ended. Unless
    `poll_seconds` is 0, a background thread does the same for each later version.
    """
    return Scorer(model, make, check_forward=check_forward, poll_seconds=poll_seconds)


def serve(
    make: Maker,
    model: str | PathLike[str],
    *,
    listen: str = "127.0.0.1:8000",
    name: str = "",
    check_forward: bool = True,
) -> None:
    """Runs `nightjar serve` with the module as its scorer, until SIGINT or SIGTERM.

    `forward` gets one request at a time.
    """

    def wait() -> None:
        with suppress(KeyboardInterrupt):
            while True:
                time.sleep(0.1)  # A signal that another thread has caught would not end a sleep.
        print("Answering the last requests.", file=sys.stderr)

    is_main = threading.current_thread() is threading.main_thread()
    earlier = signal.signal(signal.SIGTERM, signal.default_int_handler) if is_main else None
    try:
        maker = _CodeMaker(model, make, check_forward, one_at_a_time=True)
        with suppress(KeyboardInterrupt):
            _core.serve_module(model, listen, name, maker, wait)
    finally:
        if earlier is not None:
            signal.signal(signal.SIGTERM, earlier)
