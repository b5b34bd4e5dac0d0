"""Watches what a module holds outside its tensors, such as arrays and counters. None of that is
kept, so it must be the same in every process, and scores must not depend on how it changes."""

import copy
import zlib
from collections import deque
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from numbers import Real
from types import ModuleType
from typing import Any

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch._inputs import Batch
from nightjar.torch._model import Model, Recipe
from nightjar.torch._probe import are_alike
from nightjar.torch._stored import Constant
from nightjar.torch._tensors import plain_name

_OF_EVERY_MODULE = set(vars(nn.Module()))
_DEEPEST = 3  # Of containers and objects within each other.
_MOST_SKETCHED = 1 << 20  # Of an array's values.
_COMPARED_ROWS = 256
_STEPS_BETWEEN_LOOKS = 4  # As a factor.


def _as_float(number: Any) -> float:
    is_huge = isinstance(number, int) and abs(number) > 2**64
    return float(number % 2**53 if is_huge else number)


@dataclass
class _Attribute:
    path: str  # Of its module.
    key: str
    value: Any
    arrays: list[NDArray[Any]]  # Of its tensors, arrays and collections of numbers.
    scalars: list[float]  # Its other numbers, which may be a time or a process's id.

    @property
    def name(self) -> str:
        return plain_name(f"{self.path}.{self.key}".removeprefix("."))

    def collect(self, value: Any, kept: set[int], depth: int = 0) -> None:
        if isinstance(value, Tensor):
            is_dense = value.layout == torch.strided and value.is_cpu and not value.is_quantized
            if is_dense and kept.isdisjoint([id(value), value.untyped_storage().data_ptr()]):
                self.collect(value.detach().real.double().numpy(), kept)
        elif isinstance(value, np.ndarray):
            if value.dtype.kind in "biuf":
                self.arrays.append(np.asarray(value).flat[:: 1 + value.size // _MOST_SKETCHED])
        elif isinstance(value, Real):
            self.scalars.append(_as_float(value))
        elif depth < _DEEPEST and isinstance(value, Mapping | list | tuple | deque):
            items = list(value)
            if isinstance(value, Mapping):  # The order of its keys may be that of a set.
                items = [value[key] for key in sorted(items, key=str)]
            if items and all(isinstance(item, Real) for item in items):
                self.arrays.append(np.fromiter(map(_as_float, items), np.float64))
                return
            for item in items:
                self.collect(item, kept, depth + 1)
        elif (
            depth < _DEEPEST and not isinstance(value, type | ModuleType) and id(value) not in kept
        ):
            for item in list(getattr(value, "__dict__", {}).values()):
                self.collect(item, kept, depth + 1)

    def checksum(self) -> int:
        return zlib.crc32(
            b"".join(each.tobytes() for each in [*self.arrays, np.array(self.scalars)])
        )


def _attributes(model: Model) -> Iterator[_Attribute]:
    module = model.module
    kept = {id(each) for each in [*module.modules(), *module.parameters()]}
    kept |= {stored.memory() for stored in model.tensors}
    for path, part in module.named_modules():
        if isinstance(part, torch.jit.ScriptModule) or "_orig_mod" in part._modules:
            continue  # Their attributes are the compiler's.
        for key in sorted(vars(part).keys() - _OF_EVERY_MODULE - {"_compiled_call_impl"}):
            attribute = _Attribute(path, key, vars(part)[key], [], [])
            attribute.collect(attribute.value, kept)
            yield attribute


def sketches(model: Model) -> list[dict[str, Any]]:
    """A ModuleSketch of each attribute that holds arrays."""
    found = []
    for attribute in _attributes(model):
        # weight_norm and its like compute a tensor again, in a hook before each call.
        has_hook = model.module.get_submodule(attribute.path)._forward_pre_hooks
        if not attribute.arrays or (has_hook and isinstance(attribute.value, Tensor)):
            continue
        values = np.arcsinh(np.concatenate(attribute.arrays, dtype=np.float64))
        values = np.nan_to_num(values, posinf=1, neginf=-1)
        projection = (values * np.sin(np.arange(1, len(values) + 1) ** 2 % 10007)).sum()
        norm = np.sqrt(np.square(values).sum())
        found.append({"name": attribute.name, "projection": projection, "norm": norm})
    return found


class StateWatch:
    """Finds an attribute that training has changed, and that changes scores. One that only counts
    calls, or keeps the last batch's attention, does no harm."""

    def __init__(self, recipe: Recipe, job: _core.ModuleJob, model: Model) -> None:
        self._recipe = recipe
        self._job = job
        self._model = model
        self._at_first = {each.name: each.checksum() for each in _attributes(model)}
        self._untrained: Model | None = None
        self._steps = 0
        self._next_look = 1

    def lost_state(self, step: _core.ModuleBatch) -> str | None:
        """Call after each step's gradients, while it still has its values."""
        self._steps += 1
        if self._steps < self._next_look or len(step) == 1:
            return None
        self._next_look *= _STEPS_BETWEEN_LOOKS
        now = _attributes(self._model)
        changed = [each for each in now if each.checksum() != self._at_first.get(each.name, 0)]
        if not changed:
            return None
        self._untrained = self._untrained or Model(self._recipe, self._job)
        if not self._objects(self._untrained).isdisjoint(self._objects(self._model)):
            return None  # They are globals, so scoring would disturb the training.
        served = self._score(self._untrained, step, [])
        if are_alike(self._score(self._untrained, step, changed), served).all():
            return None
        alone = [
            each
            for each in changed
            if not are_alike(self._score(self._untrained, step, [each]), served).all()
        ]
        return (
            f"training changed '{(alone or changed)[0].name}', which changes the scores but is not "
            "kept. Make it constant or a trained parameter, or use BatchNorm for a running mean"
        )

    @staticmethod
    def _objects(model: Model) -> set[int]:
        tensors = [stored.tensor for stored in model.tensors if not isinstance(stored, Constant)]
        return {id(each) for each in [*model.module.modules(), *tensors]}

    def _score(self, model: Model, step: _core.ModuleBatch, given: list[_Attribute]) -> Tensor:
        """Leaves the module's attributes as they were."""
        before = {part: vars(part).copy() for part in model.module.modules()}
        model.load(step)
        for each in given:
            value = each.value if isinstance(each.value, Tensor) else copy.copy(each.value)
            vars(model.module.get_submodule(each.path))[each.key] = value
        model.module.eval()
        with torch.no_grad(), self._recipe.same_draws(0):
            outputs = model.forward(Batch(step, 0, min(len(step), _COMPARED_ROWS)))
        for part, attributes in before.items():
            vars(part).clear()
            vars(part).update(attributes)
        return outputs
