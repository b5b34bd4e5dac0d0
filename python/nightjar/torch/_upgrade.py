"""What the models and interrupted jobs of release 0.4.0 need."""

import inspect
from collections.abc import Callable
from typing import Any

from torch import Tensor

from nightjar.torch._params import parse_flag
from nightjar.torch._statistics import RunningAverage
from nightjar.torch._stored import Constant, Follower, Progress, Stored

_LEAST_VARIANCE = 1e-30
_PARSERS: dict[str, Callable[[str], Any]] = {"int": int, "float": float, "bool": parse_flag}


def arguments(make: Callable[..., Any], params: dict[str, str]) -> dict[str, Any]:
    """Such a module was trained with text wherever the type was not plainly named."""
    found: dict[str, Any] = dict(params)
    for name, each in inspect.signature(make).parameters.items():
        kind = type(each.default) if each.annotation is each.empty else each.annotation
        text = kind if isinstance(kind, str) else inspect.formatannotation(kind)
        text = text.removesuffix(" | None").removeprefix("Optional[").removesuffix("]")
        if name in params:
            found[name] = _PARSERS.get(text, str)(params[name])
    return found


class _SummedAverage(RunningAverage):
    """Each step pushes its change, by its share of the rows in flight."""

    def push(self, values: Tensor, progress: Progress) -> None:
        now = self.encode()
        if self._attribute == "running_var":
            now = now.clamp(min=_LEAST_VARIANCE).log()
        values.copy_((now - values) * min(1, progress.rows / progress.job.rows_in_flight))


def as_stored(tensors: list[Stored], spec: dict[str, Any]) -> list[Stored]:
    """Keeps each tensor in the way that a job's ModuleSpec does."""
    known = {tensor["name"]: tensor for tensor in spec.get("tensors", [])}

    def convert(stored: Stored) -> Stored:
        there = known.get(stored.name, {})
        place = stored.name, stored._owner, stored._attribute
        if isinstance(stored, RunningAverage) and there.get("role") == "SUMMED":
            return _SummedAverage(*place)
        if isinstance(stored, Follower) and not there.get("follows", True):
            return Constant(*place)
        return stored

    return list(map(convert, tensors))


def identity(description: dict[str, Any]) -> dict[str, Any]:
    """A description as that release wrote it. A job resumes only while this stays the same."""

    def only(keys: str, fields: dict[str, Any]) -> dict[str, Any]:
        if fields.get("role") == "AVERAGED":
            fields = fields | {"role": "SUMMED", "width": fields["width"] // 2 - 1}
        return {key: fields[key] for key in keys.split()}

    of_table = "name columns width shared init_scale min_count"
    of_module = "tables tensors numbers labels params program"
    return only(of_module + (" vectors" if description["vectors"] else ""), description) | {
        "tables": [only(of_table, each) for each in description["tables"]],
        "tensors": [only("name role type rows width", each) for each in description["tensors"]],
    }
