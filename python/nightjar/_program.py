"""Tells the master which version of its program a worker runs. See docs/reference/client.md."""

import contextlib
import gc
import hashlib
import inspect
import itertools
import os
import re
import sys
import traceback
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import CodeType, FrameType, ModuleType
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
    return _core.join(program_digests())


def program_digests() -> dict[str, int]:
    """A digest of the script, and of each of its own modules that are loaded."""
    frames = [frame for frame, _ in traceback.walk_stack(inspect.currentframe())]
    callers = [frame.f_globals for frame in frames]
    # Under a runner such as cProfile, the script is the innermost code that is named __main__.
    named = (names for names in callers if names.get("__name__") == "__main__")
    files = {"main": {_digest(_read_script(next(named, vars(sys.modules["__main__"])), frames))}}
    for names in callers:
        # A file that runpy.run_path runs is neither the script nor a module.
        if (
            "__file__" in names
            and not names.get("__spec__")
            and names.get("__name__") != "__main__"
        ):
            files.setdefault("run_path", set()).add(_digest(_read_script(names, frames)))
    packages = {_package(names.get("__spec__")) for names in callers}
    for spec in _loaded_specs():
        if _is_own(spec, packages):
            with contextlib.suppress(FileNotFoundError):  # It was generated, loaded and removed.
                digest = _digest(spec.loader.get_data(spec.origin))
                files.setdefault(f"module {spec.name}", set()).add(digest)
    # Files that were loaded by their paths may share a name.
    return {name: sum(digests) % 2**64 for name, digests in files.items()}


def _loaded_specs() -> list[Any]:
    # Only the collector knows a module that was loaded by its path, and only sys.modules knows
    # those that gc.freeze has hidden. Garbage would differ from one process to the next.
    gc.collect()
    specs = [each for each in gc.get_objects() if issubclass(type(each), ModuleSpec)]
    for module in list(sys.modules.values()):
        if issubclass(type(module), ModuleType):
            names = object.__getattribute__(module, "__dict__")  # A lazy module must stay unloaded.
            specs.append(names.get("__spec__"))
    return list({id(spec): spec for spec in specs}.values())


def _package(spec: Any) -> str:
    return str(getattr(spec, "name", "")).partition(".")[0]


def _is_own(spec: Any, calling_packages: set[str]) -> bool:
    has_file = getattr(spec, "has_location", False) and hasattr(spec.loader, "get_data")
    if not has_file or _package(spec) == "nightjar":
        return False
    path = Path(spec.origin)
    if _INSTALLED.intersection(path.parts):
        return _package(spec) in calling_packages
    return not path.is_relative_to(_STANDARD_LIBRARY)


def _read_script(script: _Globals, frames: list[FrameType]) -> bytes:
    path = script.get("__file__")
    if path is None:
        words = itertools.pairwise(sys.orig_argv)
        return os.fsencode(next((code for flag, code in words if re.fullmatch(r"-\w*c", flag)), ""))
    running = [frame.f_code for frame in frames if frame.f_globals is script]
    loader = script.get("__loader__")
    if isinstance(loader, zipimporter):
        text = loader.get_data(path)
    elif Path(path).is_file():
        text = Path(path).read_bytes()
    else:  # A script from standard input or a pipe cannot be read again.
        return _describe(tuple(running[-1:])).encode()
    # A deploy may replace the script while its imports run. It would then pass for the new one.
    is_script = path.endswith(".py") and running and running[-1].co_name == "<module>"
    if is_script and running[-1] != compile(text, path, "exec", dont_inherit=True):
        raise _core.Error(f"{path} has changed since this process started")
    return text


def _describe(code: object) -> str:
    """Compiled code as text that is the same in every process, which marshal's is not."""
    if isinstance(code, CodeType):
        return _describe((code.co_code, code.co_names, code.co_consts))
    if isinstance(code, tuple):
        return f"({','.join(map(_describe, code))})"
    if isinstance(code, frozenset):
        return _describe(tuple(sorted(map(_describe, code))))
    return repr(code)


def _digest(text: bytes) -> int:
    return int.from_bytes(hashlib.blake2b(text, digest_size=8).digest(), "little")
