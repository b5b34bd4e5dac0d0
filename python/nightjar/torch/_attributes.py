"""Watches what a module holds outside its tensors, such as arrays and counters. None of that is
kept, so it must be the same in every process, and scores must not depend on how it changes."""

import copy
import math
import zlib
from collections import deque
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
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
from nightjar.torch._probe import are_alike, noise
from nightjar.torch._tensors import plain_name

_OF_EVERY_MODULE = set(vars(nn.Module()))
_DEEPEST = 3  # Of containers and objects within each other.
_MOST_SKETCHED = 1 << 20  # Of an array's values.
_COMPARED_ROWS = 256
_STEPS_BETWEEN_LOOKS = 4  # As a factor.
_ABSENT = object()
_UNCHANGING = (int, float, str)


def _as_float(number: Any) -> float:
    is_huge = isinstance(number, int) and abs(number) > 2**64
    return float(number % 2**53 if is_huge else number)


@dataclass(eq=False)
class _Attribute:
    part: nn.Module
    path: str  # Of that part.
    key: str
    value: Any
    arrays: list[NDArray[Any]]  # Of its tensors, arrays and collections of numbers.
    scalars: list[float]  # Its other numbers, which may be a time or a process's id.

    @property
    def name(self) -> str:
        return plain_name(f"{self.path}.{self.key}".removeprefix("."))

    def collect(self, value: Any, kept: set[int], depth: int = 0) -> None:
        if isinstance(value, Tensor):
            if _is_loose(value, kept):
                self.collect(value.detach().real.double().numpy(), kept)
        elif isinstance(value, np.ndarray):
            if _is_loose(value, kept):
                self.arrays.append(np.asarray(value).flat[:: 1 + value.size // _MOST_SKETCHED])
        elif isinstance(value, Real):
            self.scalars.append(_as_float(value))
        elif isinstance(value, str | set):
            self.scalars.append(_as_float(hash(value if isinstance(value, str) else len(value))))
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


def _kept(model: Model) -> set[int]:
    """The ids and addresses of what is stored, or is walked by itself."""
    objects = {id(each) for each in [*model.module.modules(), *model.module.parameters()]}
    return objects | {stored.memory() for stored in model.tensors}


def _is_loose(array: Tensor | NDArray[Any], kept: set[int]) -> bool:
    """Whether it holds plain numbers, which are not those of a stored tensor."""
    if isinstance(array, np.ndarray):
        return array.dtype.kind in "biuf" and array.ctypes.data not in kept
    is_dense = array.layout == torch.strided and not (array.is_quantized or array.is_nested)
    try:
        address = array.untyped_storage().data_ptr()
    except RuntimeError:  # It has no memory of its own, as within torch.vmap.
        return False
    return is_dense and array.is_cpu and kept.isdisjoint([id(array), address])


def _copied(value: Any, kept: set[int], depth: int = 0) -> Any:
    """A copy that later changes do not reach, of as much as is small and safe to copy."""
    if isinstance(value, Tensor | np.ndarray):
        if not _is_loose(value, kept) or math.prod(value.shape) > _MOST_SKETCHED:
            return value
        return value.detach().clone() if isinstance(value, Tensor) else value.copy()
    if isinstance(value, _UNCHANGING):
        return value
    if depth == _DEEPEST or id(value) in kept or hasattr(type(value), "__del__"):
        return value
    try:
        twin = copy.copy(value)
        members = twin if isinstance(twin, dict | list) else getattr(twin, "__dict__", {})
        if twin is not value and members is not getattr(value, "__dict__", None):
            items = enumerate(members) if isinstance(members, list) else members.items()
            for key in [key for key, item in items if not isinstance(item, _UNCHANGING)]:
                members[key] = _copied(members[key], kept, depth + 1)
    except Exception:  # It is a lock, a Python module or the like.
        return value
    return twin


def _uncollected(model: Model) -> Iterator[_Attribute]:
    for path, part in model.module.named_modules():
        if isinstance(part, torch.jit.ScriptModule) or "_orig_mod" in part._modules:
            continue  # Their attributes are the compiler's.
        for key in sorted(vars(part).keys() - _OF_EVERY_MODULE - {"_compiled_call_impl"}):
            yield _Attribute(part, path, key, vars(part)[key], [], [])


def _attributes(model: Model) -> Iterator[_Attribute]:
    kept = _kept(model)
    for attribute in _uncollected(model):
        attribute.collect(attribute.value, kept)
        yield attribute


def _scripted_attributes(model: Model) -> Iterator[_Attribute]:
    """TorchScript keeps them outside `vars`, and has no public way to list them."""
    kept = _kept(model)
    for path, part in model.module.named_modules():
        if isinstance(part, torch.jit.ScriptModule):
            for key, value in torch._C._jit_debug_module_iterators(part._c)["named_attributes"]:
                attribute = _Attribute(part, path, key, value, [], [])
                attribute.collect(value, kept)
                yield attribute


def sketches(model: Model) -> list[dict[str, Any]]:
    """A ModuleSketch of each attribute that holds arrays."""
    found = []
    for attribute in [*_attributes(model), *_scripted_attributes(model)]:
        # weight_norm and its like compute a tensor again, in a hook before each call.
        has_hook = attribute.part._forward_pre_hooks
        if not attribute.arrays or (has_hook and isinstance(attribute.value, Tensor)):
            continue
        values = np.arcsinh(np.concatenate(attribute.arrays, dtype=np.float64))
        values = np.nan_to_num(values, posinf=1, neginf=-1)
        projection = (values * noise(np.arange(1, len(values) + 1))).sum()
        norm = np.sqrt(np.square(values).sum())
        found.append({"name": attribute.name, "projection": projection, "norm": norm})
    return found


def scalars(model: Model) -> dict[str, float]:
    """ModuleSpec.scalars."""
    found = {}
    for each in _attributes(model):
        is_users = not type(each.part).__module__.startswith(("torch.", "nightjar."))
        if is_users and isinstance(each.value, Real) and math.isfinite(each.scalars[0]):
            found[each.name] = each.scalars[0]
    return found


def orders(model: Model) -> dict[str, int]:
    """A checksum of the order of each attribute's strings. They themselves may be secret."""
    found = {}
    parts = {plain_name(path): part._modules for path, part in model.module.named_modules() if path}
    for name, value in (parts | {each.name: each.value for each in _attributes(model)}).items():
        items = list(value) if isinstance(value, list | tuple | dict | set | frozenset) else []
        if len(items) > 1 and all(isinstance(item, str) for item in items):
            found[name] = zlib.crc32(
                repr(sorted(range(len(items)), key=items.__getitem__)).encode()
            )
    return found


@contextmanager
def on_trial(model: Model, replaced: Sequence[tuple[_Attribute, Any]] = ()) -> Iterator[None]:
    """Gives some attributes other values, and calls eval(). That may fold weights or swap layers,
    so it works on copies, and afterwards the module is as it was."""
    module = model.module
    before = [(part, part.training, vars(part).copy()) for part in module.modules()]
    tensors = [*module.parameters(), *(stored.tensor for stored in model.tensors)]
    own = [(tensor, tensor.data, tensor.requires_grad) for tensor in tensors if tensor.is_leaf]
    kept = _kept(model)
    try:
        for each, value in [*((each, each.value) for each in _uncollected(model)), *replaced]:
            vars(each.part)[each.key] = _copied(value, kept)
            if value is _ABSENT:
                del vars(each.part)[each.key]
        for part, _, attributes in before:
            for key in _OF_EVERY_MODULE:
                if isinstance(attributes.get(key), dict):
                    vars(part)[key] = attributes[key].copy()
        for tensor, data, _ in own:
            tensor.data = data.clone()
        module.eval()
        try:
            yield
        finally:
            module.train()  # For whatever eval() has set outside the module.
    finally:
        for tensor, data, requires_grad in own:
            tensor.data = data
            tensor.requires_grad_(requires_grad)
        for part, was_training, attributes in before:
            vars(part).clear()
            vars(part).update(attributes)
            part.training = was_training


class StateWatch:
    """Finds an attribute that changes scores, and that a scorer would not have as it is here. One
    that only counts calls, tells the time or keeps the last batch's attention does no harm.

    It makes no second module, since the loss may reach the module through a global.
    """

    def __init__(self, recipe: Recipe, model: Model, as_made: dict[str, float]) -> None:
        """`as_made` has the module's scalars from before train(), which may set some."""
        self._recipe = recipe
        self._model = model
        self._steps = 0
        self._next_look = 1
        self._left_at_look = math.inf  # Rows of the job.
        self._at_first: dict[str, tuple[int | None, Any]] = {}  # A checksum and a value.
        kept = _kept(model)
        for each in _attributes(model):
            self._at_first[each.name] = each.checksum(), _copied(each.value, kept)
        for name, own in as_made.items():
            if (submitted := self._model.spec["scalars"].get(name, own)) != own:
                kind = type(self._at_first[name][1])
                self._at_first[name] = None, kind(submitted)

    def is_due(self, step: _core.ModuleBatch, rows_left: int) -> bool:
        """Call once for each step."""
        self._steps += 1
        is_due = self._steps >= self._next_look or 0 < rows_left <= self._left_at_look / 2
        if not is_due or len(step) == 1:
            return False
        self._next_look = self._steps * _STEPS_BETWEEN_LOOKS
        self._left_at_look = rows_left
        return True

    def lost_state(self, step: _core.ModuleBatch) -> str | None:
        """Call after a step's gradients, while the module still has its values."""
        changed = [
            each for each in _attributes(self._model) if each.checksum() != self._first(each)[0]
        ]
        if not changed or (own := self._score(step, [])) is None:
            return None

        def matter(undone: list[_Attribute]) -> bool:
            other = self._score(step, undone)
            return other is not None and not are_alike(own, other).all()

        if not matter(changed) or matter([]):  # The second shows scores that are random anyway.
            return None
        culprit = next((each for each in changed if matter([each])), changed[0])
        if self._first(culprit)[0] is None:
            return differs_by_process(culprit.name)
        return (
            f"training changed '{culprit.name}', which changes the scores but is not kept. Make it "
            "constant or a trained parameter, or use BatchNorm for a running mean"
        )

    def _first(self, attribute: _Attribute) -> tuple[int | None, Any]:
        return self._at_first.get(attribute.name, (0, _ABSENT))

    def _score(self, step: _core.ModuleBatch, undone: list[_Attribute]) -> Tensor | None:
        """With some attributes as they were at first. None if the module fails so."""
        replaced = [(each, self._first(each)[1]) for each in undone]
        try:
            with self._recipe.same_draws(0), on_trial(self._model, replaced):
                return self._model.try_out(Batch(step, 0, min(len(step), _COMPARED_ROWS)))
        except Exception:  # If a scorer would fail too, the gate's scoring shows it.
            return None


def differs_by_process(name: str) -> str:
    return (
        f"'{name}' is not the same in each process, and is not kept. Make it a buffer, with "
        "register_buffer and a detached tensor, or compute it from a fixed seed"
    )
