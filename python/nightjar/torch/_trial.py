"""Every worker must compute what the submitter did, for made-up rows and made-up parameters.

That shows whatever differs between processes and reaches the scores, such as the order of a set.
The initial parameters would not do: they may be drawn at random, or be zeros that hide the rest.
"""

import math
import zlib
from typing import cast

import numpy as np
import torch
from torch import Tensor

from nightjar import _core
from nightjar.torch._attributes import on_trial, orders, scalars
from nightjar.torch._inputs import Batch
from nightjar.torch._model import Model, Recipe
from nightjar.torch._probe import ROWS, MadeUpStep, are_alike, noise
from nightjar.torch._stored import Constant, Stored, Trained


class _MaybeLists(list[int]):
    """The submitter does not know which columns are lists, so any may be read in either way."""

    def __contains__(self, column: object) -> bool:
        return True


def _constants(model: Model) -> int:
    checksum = 0
    for stored in model.tensors:
        if type(stored) is Constant:
            checksum = zlib.crc32(stored._bytes().numpy().tobytes(), checksum)
    return checksum


def _outputs(recipe: Recipe, model: Model) -> Tensor | None:
    """Overwrites the module's parameters. None if it has no one answer for such rows."""
    for index, stored in enumerate(model.tensors):
        shape = stored.tensor.shape
        if isinstance(stored, Trained):
            values = torch.from_numpy(noise(np.arange(shape.numel()) + 101 * (index + 1)))
            stored.load(values * (2 / math.sqrt(shape[1:].numel()) if len(shape) > 1 else 1))
        elif not isinstance(stored, Constant):
            start = float(stored.name.endswith("running_var"))
            Stored.load(stored, torch.full([shape.numel()], start))
    numbers = 1 + 0.9 * noise(np.arange(len(model.description["numbers"]) * ROWS) + 101)
    step = MadeUpStep(model, numbers.reshape(-1, ROWS), {}, lambda table: _MaybeLists())
    results = []
    with recipe.same_draws(0):
        for _ in range(2):
            try:
                with on_trial(model):
                    results.append(model.try_out(Batch(cast(_core.ModuleBatch, step), 0, ROWS)))
            except Exception:  # It may insist on a rule that real rows keep.
                return None
    first, second = (each.flatten().nan_to_num(0, 0, 0) for each in results)
    return first if torch.equal(first, second) else None


def trial_results(recipe: Recipe, model: Model) -> dict[str, float]:
    """For ModuleSpec.scalars. It overwrites the module's parameters."""
    results: dict[str, float] = {"trial constants": _constants(model)}
    results.update({f"order of {name}": order for name, order in orders(model).items()})
    if (outputs := _outputs(recipe, model)) is not None:
        results.update({f"trial {place}": value for place, value in enumerate(outputs.tolist())})
    return results


def failed_trial(recipe: Recipe, model: Model) -> str | None:
    """For a module that has the job's constants. It overwrites the module's parameters."""
    there = model.spec["scalars"]
    # A warm start keeps the parent's random constants, which the submitter did not have.
    if "trial 0" not in there or there["trial constants"] != _constants(model):
        return None
    outputs = _outputs(recipe, model)
    if outputs is None:
        return None
    submitted = outputs.new_tensor([there[f"trial {place}"] for place in range(len(outputs))])
    # Made-up parameters may magnify another processor's rounding, or tip a few rows' argmax.
    close = are_alike(outputs, submitted) | ((outputs - submitted).abs() < submitted.std() / 20)
    if close.view(ROWS, -1).all(1).sum() >= ROWS * 3 // 4:
        return None
    here = {**scalars(model), **{f"order of {name}": own for name, own in orders(model).items()}}
    suspects = [
        f"'{name.split()[-1]}'" for name in here if there.get(name, here[name]) != here[name]
    ]
    return (
        "the module computes other scores in this process than in the one that submitted it"
        + (f", and differs in {', '.join(suspects)}" if suspects else "")
        + ". Sort whatever comes from a set, use no hash() of a string, and keep random values in "
        "buffers"
    )
