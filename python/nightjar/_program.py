"""Tells the master which version of its program a worker runs. See docs/reference/client.md."""

import contextlib
import hashlib
import inspect
import itertools
import os
import re
import sys
import traceback
from pathlib import Path
from types import FrameType, ModuleType
from typing import Any
from zipimport import zipimporter

from nightjar import _core

_STANDARD_LIBRARY = Path(os.__file__).parent
_INSTALLED = {"site-packages", "dist-packages"}
_Globals = dict[str, Any]


def join() -> _core.Task:
    """For a process that an agent started. Waits until every server has said where to resume.

    Import the program's own modules first: only those that are loaded count as its version.
    """
    frames = [frame for frame, _ in traceback.walk_stack(inspect.currentframe())]
    callers = {_package(frame.f_globals) for frame in frames}
    files = {"main": _read_script(frames)}
    for module in list(sys.modules.values()):
        if not issubclass(type(module), ModuleType):
            continue
        names = object.__getattribute__(module, "__dict__")  # A lazy module must stay unloaded.
        if _is_own(names, callers):
            spec = names["__spec__"]
            with contextlib.suppress(FileNotFoundError):  # It was generated, loaded and removed.
                files[f"module {spec.name}"] = spec.loader.get_data(spec.origin)
    return _core.join({name: _digest(text) for name, text in files.items()})


def _package(names: _Globals) -> str:
    return str(getattr(names.get("__spec__"), "name", "")).partition(".")[0]


def _is_own(names: _Globals, callers: set[str]) -> bool:
    spec: Any = names.get("__spec__")
    has_file = getattr(spec, "has_location", False) and hasattr(spec.loader, "get_data")
    if not has_file or _package(names) == "nightjar":
        return False
    path = Path(spec.origin)
    if _INSTALLED.intersection(path.parts):
        return _package(names) in callers
    return not path.is_relative_to(_STANDARD_LIBRARY)


def _read_script(frames: list[FrameType]) -> bytes:
    # Under a runner such as cProfile, the script is the innermost code that is named __main__.
    named = (frame.f_globals for frame in frames if frame.f_globals.get("__name__") == "__main__")
    main = next(named, vars(sys.modules["__main__"]))
    path = main.get("__file__")
    if path is None:
        words = itertools.pairwise(sys.orig_argv)
        return os.fsencode(next((code for flag, code in words if re.fullmatch(r"-\w*c", flag)), ""))
    loader = main.get("__loader__")
    text = loader.get_data(path) if isinstance(loader, zipimporter) else Path(path).read_bytes()
    # A deploy may replace the script while its imports run. It would then pass for the new one.
    running = [frame.f_code for frame in frames if frame.f_globals is main]
    is_script = path.endswith(".py") and running and running[-1].co_name == "<module>"
    if is_script and running[-1] != compile(text, path, "exec", dont_inherit=True):
        raise _core.Error(f"{path} has changed since this process started")
    return text


def _digest(text: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), "little")
