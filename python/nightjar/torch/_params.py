"""Turns each --param from text into the type that the module's constructor declares."""

import contextlib
import functools
import inspect
import sys
import types
import typing
from collections.abc import Callable, Iterator
from enum import Enum
from pathlib import PurePath
from typing import Annotated, Any, Literal

from nightjar import _core


def parse_flag(text: str) -> bool:
    return bool(["false", "true"].index(text.lower()))


def _keywords(make: Callable[..., Any]) -> tuple[dict[str, Any], bool]:
    """The type of each argument, and whether any other is taken. A class that takes **options is
    expected to hand them to its base."""
    inner = make.func if isinstance(make, functools.partial) else make
    bases = [base for base in getattr(inner, "__mro__", ())[1:] if "__init__" in vars(base)]
    kinds: dict[str, Any] = {}
    for function, home in [(make, inner), *zip(bases, bases, strict=True)]:
        parameters = inspect.signature(function).parameters.values()
        for each in parameters:
            kinds.setdefault(each.name, _type_of(each, home))
        if not any(each.kind is each.VAR_KEYWORD for each in parameters):
            return kinds, function is not make
    return kinds, True


def _type_of(parameter: inspect.Parameter, home: object) -> Any:
    if parameter.annotation is parameter.empty:
        default = parameter.default
        return type(default) if isinstance(default, int | float | str | PurePath | Enum) else Any
    names = getattr(sys.modules.get(home.__module__), "__dict__", {})
    try:
        holder = types.SimpleNamespace(__annotations__={"it": parameter.annotation})
        return typing.get_type_hints(holder, names)["it"]
    except NameError:  # The type is imported only for type checkers.
        return Any


def _choices(kind: Any) -> Iterator[Any]:
    """The types of a union, and the values of a Literal or an Enum."""
    origin, members = typing.get_origin(kind), typing.get_args(kind)
    if origin in (typing.Union, types.UnionType, Literal, Annotated):
        for member in members[:1] if origin is Annotated else members:
            yield from _choices(member)
    elif isinstance(kind, type) and origin is None and issubclass(kind, Enum):
        yield from kind
    else:
        yield kind


def _read(text: str, choice: Any) -> Any:
    if choice is bool:
        return parse_flag(text)
    if choice in (int, float, str) or (type(choice) is type and issubclass(choice, PurePath)):
        return choice(text)
    value = choice.value if isinstance(choice, Enum) else choice
    if type(value) in (bool, int, float, str) and _read(text, type(value)) == value:
        return choice
    raise ValueError(text)


def _convert(name: str, text: str, kind: Any) -> Any:
    is_unknown = kind in (Any, object)
    choices = [bool, float] if is_unknown else _choices(kind)
    for choice in sorted(choices, key=lambda each: (each is str, each is float)):
        with contextlib.suppress(ValueError):
            value = _read(text, choice)
            break
    else:
        if is_unknown:
            return text
        raise _core.Error(
            f"--param {name}: its value is no {inspect.formatannotation(kind)}. A param can be "
            "a bool, int, float, str, Path, Literal or Enum"
        )
    if is_unknown:
        raise _core.Error(
            f"--param {name}: nothing says whether it is meant as text. Give the constructor "
            f"an argument such as `{name}: bool`, `{name}: int`, `{name}: float` or `{name}: str`"
        )
    return value


def arguments(make: Callable[..., Any], params: dict[str, str]) -> dict[str, Any]:
    if not params:
        return {}
    kinds, takes_any = _keywords(make)
    for name in params:
        if name not in kinds and not takes_any:
            raise _core.Error(f"--param {name}: the module's constructor takes {list(kinds)}")
    return {name: _convert(name, text, kinds.get(name, Any)) for name, text in params.items()}
