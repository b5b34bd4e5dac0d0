"""A user's module, with what Nightjar needs to know of it."""

import json
import random
import sys
import traceback
import weakref
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, contextmanager
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch import _params, _upgrade
from nightjar.torch._inputs import Batch, Input, Numbers, Table, Vector
from nightjar.torch._statistics import RunningAverage
from nightjar.torch._stored import Constant, Stored
from nightjar.torch._tensors import find_tensors, plain_name

Maker = Callable[..., nn.Module]
_Source = _core.ModuleBatch | _core.PublishedModule

# By Stored.memory: who last loaded it for scoring. Modules share what they take from a global.
_SERVED: "weakref.WeakValueDictionary[int, Model]" = weakref.WeakValueDictionary()


class Recipe:
    """Makes the same module as often as it is needed."""

    def __init__(
        self,
        make: Maker,
        params: dict[str, str],
        labels: Sequence[str],
        job: _core.ModuleJob | None = None,
    ) -> None:
        """`job` is the one that the params are of, unless that is new."""
        if isinstance(make, nn.Module):
            raise TypeError("give the module's class, or a function that makes it, not a module")
        self.make = make
        self.params = params
        is_typed = job is None or json.loads(job.module)["typed_params"]
        self.parse = _params.arguments if is_typed else _upgrade.arguments
        self.labels = list(labels)
        # These two are not seeded here, since the program may have seeded them itself.
        self._generators = random.getstate(), np.random.get_state()

    @contextmanager
    def same_draws(self, seed: int) -> Iterator[None]:
        own = random.getstate(), np.random.get_state()
        random.setstate(self._generators[0])
        np.random.set_state(self._generators[1])
        try:
            with torch.random.fork_rng(devices=[]):
                torch.default_generator.manual_seed(seed)
                yield
        finally:
            random.setstate(own[0])
            np.random.set_state(own[1])


class Model:
    """`job` is the one whose weights it will be given, or else the seed of a new one."""

    @torch.inference_mode(False)
    def __init__(self, recipe: Recipe, job: _core.ModuleJob | int) -> None:
        self._job = None if isinstance(job, int) else job
        self.spec: dict[str, Any] = json.loads(self._job.module) if self._job else {}
        seed = job if isinstance(job, int) else job.seed
        # Only its grad_fn shows that a tensor was computed from a parameter.
        with recipe.same_draws(seed), torch.enable_grad():
            self.module = recipe.make(**recipe.parse(recipe.make, recipe.params))
        self.labels = recipe.labels
        self.tensors = _upgrade.as_stored(find_tensors(self.module), self.spec)
        self.tables: list[Table] = []
        self._memory = {id(self.module), *(stored.memory() for stored in self.tensors)}
        # eval() may replace tensors, and another module must not get their ids or addresses.
        self._held = [(each.tensor, each.tensor.untyped_storage()) for each in self.tensors]
        self._names = {part: plain_name(name) for name, part in self.module.named_modules()}
        tables: list[dict[str, Any]] = []
        numbers: list[str] = []
        vectors: list[dict[str, Any]] = []
        for part, name in sorted(self._names.items(), key=lambda entry: entry[1]):
            if isinstance(part, Table):
                part.place = len(tables)
                # A penalty on all parameters may take their means, and an empty one's is NaN.
                part.handle.data = part.handle.new_zeros(1, part.width)
                keys = ["columns", "width", "shared", "init_scale", "min_count"]
                options = {key: getattr(part, key) for key in keys}
                tables.append({"name": name, **options, "frozen": not part.handle.requires_grad})
                self.tables.append(part)
            elif isinstance(part, Numbers):
                part.place = len(numbers)
                numbers += part.columns
            elif isinstance(part, Vector):
                part.place = len(vectors)
                vectors.append({"column": part.columns[0], "width": part.width})
        # A ModuleSpec: see src/job/module.proto.
        self.description: dict[str, Any] = {
            "tables": tables,
            "tensors": [stored.describe() for stored in self.tensors],
            "numbers": numbers,
            "vectors": vectors,
            "labels": self.labels,
            "params": recipe.params,
            "typed_params": True,
        }

    def change_since(self, job: _core.ModuleJob) -> str | None:
        """Names what keeps the job's weights from fitting this module."""
        return job.change_to(json.dumps(self.description))

    def matrices(self, source: _Source) -> Iterator[tuple[Stored, Tensor]]:
        for index, stored in enumerate(self.tensors):
            yield stored, torch.from_numpy(source.tensor(index))

    def load(self, source: _Source, constants: bool = True) -> None:
        for index, (stored, values) in enumerate(self.matrices(source)):
            if isinstance(stored, RunningAverage) and self._job:
                stored.load(torch.from_numpy(self._job.statistic(index, values.numpy())))
            elif constants or not isinstance(stored, Constant):
                stored.load(values)

    def clash_with(self, other: "Model", source: _Source) -> str | None:
        """Names what loading `source` into this module would change in the other."""
        if self.module is other.module:
            return "the module"
        for stored, values in self.matrices(source):
            if stored.memory() not in other._memory:
                continue
            if not isinstance(stored, Constant) or not stored.initial_values().equal(values):
                return f"'{stored.name}'"
        return None

    @torch.inference_mode(False)
    def serve(self, source: _Source) -> None:
        """Readies the module for scoring, unless it is ready. The gate and scorers both come here.

        Weights are loaded before eval() and never after it, which may fold or cache them.
        """
        lost = {memory for memory in self._memory if _SERVED.get(memory) is not self}
        if not lost:
            return
        constants = (stored for stored in self.tensors if isinstance(stored, Constant))
        if lost - {stored.memory() for stored in constants if stored.is_as_loaded()}:
            if any(memory in _SERVED for memory in lost):
                self.module.train()
            self.load(source)
            self.module.eval()
        _SERVED.update(dict.fromkeys(self._memory, self))

    def forward(self, batch: Batch) -> Tensor:
        """Log odds in float32: (rows,), or (rows, labels) if there are several."""
        try:
            outputs = self.module(batch)
        except RuntimeError as error:
            selves = [f.f_locals.get("self") for f, _ in traceback.walk_tb(error.__traceback__)]
            parts = [part for part in selves if isinstance(part, nn.Module) and part in self._names]
            raise _core.Error(f"in {self._in_words(parts[-1])}: {error}") from error
        rows, labels = len(batch), 1 + len(self.labels)
        wanted = (rows, labels) if self.labels else (rows,)
        got = tuple(outputs.shape) if isinstance(outputs, Tensor) else type(outputs).__name__
        squeezed = tuple(size for size in wanted if size != 1)  # Any batch may have one row.
        if got not in (wanted, (rows, labels), squeezed):
            raise _core.Error(
                f"forward must return log odds of shape {wanted}, one for each row and label, "
                f"not {got}"
            )
        return outputs.reshape(wanted).float()

    def try_out(self, batch: Batch) -> Tensor:
        """As `forward`, for a check, which needs no gradient and is not worth compiling."""
        with torch.no_grad():
            if "torch._dynamo" not in sys.modules:  # Nothing is compiled, and importing it is slow.
                return self.forward(batch).clone()
            with torch.compiler.set_stance("force_eager"):
                return self.forward(batch).clone()

    def blame(self, batch: Batch) -> str:
        """For outputs that are not finite: runs the batch again, to find where that begins."""
        culprits = []

        def is_finite(value: object) -> bool:
            if isinstance(value, tuple):
                return all(map(is_finite, value))
            return not isinstance(value, Tensor) or bool(value.isfinite().all())

        def watch(part: nn.Module, inputs: tuple[object, ...], output: object) -> None:
            if is_finite(output) or isinstance(part, Input):
                return
            side = "output" if is_finite(inputs) else "input"
            culprits.append(f"the {side} of {self._in_words(part)} has a NaN or an infinity")

        with ExitStack() as hooks:
            for part in self._names:
                hooks.enter_context(part.register_forward_hook(watch))
            self.module(batch)
        advice = ". Numbers gives NaN for an empty field" if self.description["numbers"] else ""
        advice += ". Vector gives NaN for an empty field" if self.description["vectors"] else ""
        return [*culprits, "the module's output has a NaN or an infinity"][0] + advice

    def _in_words(self, part: nn.Module) -> str:
        name = self._names[part]
        shapes = [
            f", '{own}' {list(tensor.shape)}"
            for own, tensor in part.named_parameters(name, recurse=False)
            if not isinstance(part, Table)
        ]
        return f"{repr(name) if name else 'the module'} ({type(part).__name__}{''.join(shapes)})"
