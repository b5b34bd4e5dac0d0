"""A user's module, with what Nightjar needs to know of it."""

import inspect
import json
import traceback
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack
from typing import Any

import torch
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch._inputs import Batch, Input, Numbers, Table
from nightjar.torch._tensors import Constant, Stored, find_tensors, plain_name

Maker = Callable[..., nn.Module]
_Source = _core.ModuleBatch | _core.PublishedModule


def _flag(text: str) -> bool:
    return bool(["false", "true"].index(text.lower()))


_PARSERS: dict[str, Callable[[str], Any]] = {"int": int, "float": float, "bool": _flag}


def _name_of(kind: object) -> str:
    """Of a type or its annotation as text. A --param is never None, so `int | None` is "int"."""
    text = kind if isinstance(kind, str) else inspect.formatannotation(kind)
    return text.removesuffix(" | None").removeprefix("Optional[").removesuffix("]")


def _arguments(make: Maker, params: dict[str, str]) -> dict[str, Any]:
    """Each --param, as the type of its argument's annotation or default."""
    known = inspect.signature(make).parameters
    takes_any = any(each.kind is each.VAR_KEYWORD for each in known.values())
    arguments: dict[str, Any] = dict(params)
    for name, text in params.items():
        if name not in known:
            if takes_any:
                continue
            raise _core.Error(f"--param {name}: the module's constructor takes {list(known)}")
        each = known[name]
        kind = type(each.default) if each.annotation is each.empty else each.annotation
        kind_name = _name_of(kind)
        try:
            arguments[name] = _PARSERS.get(kind_name, str)(text)
        except ValueError:
            raise _core.Error(f"--param {name}: '{text}' is no {kind_name}") from None
    return arguments


class Model:
    def __init__(
        self, make: Maker, params: dict[str, str], labels: Sequence[str], seed: int
    ) -> None:
        if isinstance(make, nn.Module):
            raise TypeError("give the module's class, or a function that makes it, not a module")
        with torch.random.fork_rng(devices=[]):
            torch.default_generator.manual_seed(seed)
            self.module = make(**_arguments(make, params))
        self.labels = list(labels)
        self.tensors = find_tensors(self.module)
        self._names = {part: plain_name(name) for name, part in self.module.named_modules()}
        tables: list[dict[str, Any]] = []
        numbers: list[str] = []
        for part, name in sorted(self._names.items(), key=lambda entry: entry[1]):
            if isinstance(part, Table):
                part.place = len(tables)
                keys = ["columns", "width", "shared", "init_scale", "min_count"]
                tables.append({"name": name} | {key: getattr(part, key) for key in keys})
            elif isinstance(part, Numbers):
                part.place = len(numbers)
                numbers += part.columns
        # A ModuleSpec: see src/job/module.proto.
        self.description = {
            "tables": tables,
            "tensors": [stored.describe() for stored in self.tensors],
            "numbers": numbers,
            "labels": self.labels,
            "params": params,
        }

    def change_since(self, job: _core.ModuleJob) -> str | None:
        """Names what keeps the job's weights from fitting this module."""
        return job.change_to(json.dumps(self.description))

    def matrices(self, source: _Source) -> Iterator[tuple[Stored, Tensor]]:
        for index, stored in enumerate(self.tensors):
            yield stored, torch.from_numpy(source.tensor(index))

    def load(self, source: _Source, constants: bool = True) -> None:
        for stored, values in self.matrices(source):
            if constants or not isinstance(stored, Constant):
                stored.load(values)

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
        if got not in (wanted, (rows, labels)):
            raise _core.Error(
                f"forward must return log odds of shape {wanted}, one for each row and label, "
                f"not {got}"
            )
        return outputs.reshape(wanted).float()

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
        return [*culprits, "the module's output has a NaN or an infinity"][0] + advice

    def _in_words(self, part: nn.Module) -> str:
        name = self._names[part]
        shapes = [
            f", '{own}' {list(tensor.shape)}"
            for own, tensor in part.named_parameters(name, recurse=False)
        ]
        return f"{repr(name) if name else 'the module'} ({type(part).__name__}{''.join(shapes)})"
