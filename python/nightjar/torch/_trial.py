"""Every worker must compute what the submitter did, for made-up rows and made-up parameters.

That shows whatever differs between processes and reaches the scores, such as the order of a set.
Repeated later, it shows whatever training has changed, wherever the program keeps it.
The initial parameters would not do: they may be drawn at random, or be zeros that hide the rest.
"""

import functools
import math
import sys
import zlib
from typing import cast

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from nightjar import _core
from nightjar.torch._attributes import on_trial, orders, scalars
from nightjar.torch._inputs import Batch
from nightjar.torch._model import Model, Recipe
from nightjar.torch._probe import ROWS, MadeUpStep, are_alike, noise
from nightjar.torch._stored import Constant, Stored, Trained

_REPEATS = 32  # Enough to show how far scores vary by chance.


class _MaybeLists(list[int]):
    """The submitter does not know which columns are lists, so any may be read in either way."""

    def __contains__(self, column: object) -> bool:
        return True


class _OtherStep(MadeUpStep):
    def numbers(self, index: int) -> NDArray[np.float64]:
        return super().numbers(index) / 2

    def gather(self, lookup: NDArray[np.float64], tensor: NDArray[np.float32]) -> None:
        super().gather(lookup / 2 + 0.1, tensor)


def _constants(model: Model) -> int:
    checksum = 0
    for stored in model.tensors:
        if type(stored) is Constant:
            checksum = zlib.crc32(stored._bytes().numpy().tobytes(), checksum)
    return checksum


def _calls(
    recipe: Recipe, model: Model, runs: list[int], kind: type[MadeUpStep] = MadeUpStep
) -> Tensor | None:
    """Each call's outputs, or None if one fails. Each run of calls begins with the attributes as
    they are. It overwrites the module's parameters."""
    for index, stored in enumerate(model.tensors):
        shape = stored.tensor.shape
        if isinstance(stored, Trained):
            values = torch.from_numpy(noise(np.arange(shape.numel()) + 101 * (index + 1)))
            stored.load(values * (2 / math.sqrt(shape[1:].numel()) if len(shape) > 1 else 1))
        elif not isinstance(stored, Constant):
            start = float(stored.name.endswith("running_var"))
            Stored.load(stored, torch.full([shape.numel()], start))
    numbers = 1 + 0.9 * noise(np.arange(len(model.description["numbers"]) * ROWS) + 101)
    step = kind(model, numbers.reshape(-1, ROWS), {}, lambda table: _MaybeLists())
    batch = functools.partial(Batch, cast(_core.ModuleBatch, step), 0, ROWS)
    results = []
    with recipe.same_draws(0):
        for count in runs:
            try:
                with on_trial(model):
                    results += [model.try_out(batch()) for _ in range(count)]
            except Exception:  # It may insist on a rule that real rows keep.
                return None
    return torch.stack(results).flatten(1).nan_to_num(0, 0, 0)


def _one_answer(calls: Tensor | None) -> Tensor | None:
    return calls[0] if calls is not None and torch.equal(calls[0], calls[1]) else None


def _agree(outputs: Tensor, known: Tensor) -> bool:
    # Made-up parameters may magnify another processor's rounding, or tip a few rows' argmax.
    close = are_alike(outputs, known) | ((outputs - known).abs() < known.std() / 20)
    return bool(close.view(ROWS, -1).all(1).sum() >= ROWS * 3 // 4)


def trial_results(recipe: Recipe, model: Model) -> dict[str, float]:
    """For ModuleSpec.scalars. It overwrites the module's parameters."""
    results: dict[str, float] = {"trial constants": _constants(model)}
    results.update({f"order of {name}": order for name, order in orders(model).items()})
    _calls(
        recipe, model, [1], _OtherStep
    )  # Workers will lack what a first batch leaves in a global.
    if (outputs := _one_answer(_calls(recipe, model, [1, 1]))) is not None:
        results.update({f"trial {place}": value for place, value in enumerate(outputs.tolist())})
    return results


def _global_numbers(model: Model) -> dict[tuple[object, str], str]:
    """Those of its parts' classes, and of the files that define them."""
    classes = {type(part) for part in model.module.modules()}
    return {
        (home, name): repr(value)
        for home in {*classes, *(sys.modules.get(each.__module__) for each in classes)}
        for name, value in list(getattr(home, "__dict__", {}).items())
        if isinstance(value, int | float)
    }


class Trial:
    """For an untrained module that has the job's constants. It overwrites the parameters."""

    def __init__(self, recipe: Recipe, model: Model) -> None:
        self._recipe = recipe
        self._model = model
        self._at_first = _calls(recipe, model, [1, 1])
        self._globals = _global_numbers(model)

    def difference_from_submitter(self) -> str | None:
        model = self._model
        there = model.spec["scalars"]
        # A warm start keeps the parent's random constants, which the submitter did not have.
        if "trial 0" not in there or there["trial constants"] != _constants(model):
            return None
        own = _one_answer(self._at_first)
        if own is None:
            return None
        if _agree(own, own.new_tensor([there[f"trial {place}"] for place in range(len(own))])):
            return None
        here = {
            **scalars(model),
            **{f"order of {name}": crc for name, crc in orders(model).items()},
        }
        suspects = [
            f"'{name.split()[-1]}'" for name in here if there.get(name, here[name]) != here[name]
        ]
        return (
            "the module computes other scores in this process than in the one that submitted it"
            + (f", and differs in {', '.join(suspects)}" if suspects else "")
            + ". Sort whatever comes from a set, use no hash() of a string, keep random values in "
            "buffers, and keep nothing of a batch in a global"
        )

    def lost_state(self) -> str | None:
        """Call between steps, since it drops the gradients."""
        changing = [each.tensor for each in self._model.tensors if not isinstance(each, Constant)]
        values = [tensor.detach().clone() for tensor in changing]
        has_changed = self._has_changed()
        for tensor, own in zip(changing, values, strict=True):
            tensor.detach().copy_(own)
        if not has_changed:
            return None
        changed = _global_numbers(self._model).items() - self._globals.items()
        suspects = sorted(f"'{name}'" for (_, name), _ in changed)
        return (
            "training changed something that changes the scores but is not kept, such as "
            + (" or ".join(suspects) or "a global, a closure's variable or an object's slot")
            + ". Make it constant or a trained parameter, or use it only while self.training"
        )

    def _has_changed(self) -> bool:
        if self._at_first is None:
            return False
        first = self._at_first[0]
        now = _calls(self._recipe, self._model, [1])
        if now is None or _agree(now[0], first):
            return False
        # A module's own generator makes scores jump about. A count of calls makes them creep.
        now = _calls(self._recipe, self._model, [_REPEATS])
        if now is None:
            return False
        return bool((now - first).norm(dim=1).min() > 4 * now.diff(dim=0).norm(dim=1).max())
