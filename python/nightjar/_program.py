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
from collections.abc import Iterator
from importlib.machinery import ModuleSpec
from pathlib import Path
from types import CodeType, FrameType, ModuleType
from typing import Any
from zipimport import zipimporter

from nightjar import _core

_STANDARD_LIBRARY = Path(os.__file__).parent
_INSTALLED = {"site-packages", "dist-packages"}
_PLATFORM = {"numpy", "torch"}  # Like the interpreter, their builds may differ between machines.
_MOST_BYTES_OF_INSTALLED_FILE = 1 << 20
_Globals = dict[str, Any]


def join() -> _core.Task:
    """For a process that an agent started. Waits until every server has said where to resume.

    Import the program's own modules first: only those that are loaded count as its version.
    """
    return _core.join(program_digests())


def program_digests() -> dict[str, int]:
    """A digest of the script, of each of its own modules, and of the packages that they use."""
    frames = [frame for frame, _ in traceback.walk_stack(inspect.currentframe())]
    callers = [frame.f_globals for frame in frames]
    # Under a runner such as cProfile, the script is the innermost code that is named __main__.
    named = (names for names in callers if names.get("__name__") == "__main__")
    files = {"main": {_read_script(next(named, vars(sys.modules["__main__"])), frames)}}
    for names in callers:
        # A file that runpy.run_path runs is neither the script nor a module.
        if (
            "__file__" in names
            and not names.get("__spec__")
            and names.get("__name__") != "__main__"
        ):
            files.setdefault("run_path", set()).add(_read_script(names, frames))
    packages = {_package(names.get("__spec__")) for names in callers}
    installed: dict[str, list[Any]] = {}
    for spec in filter(_may_count, _loaded_specs()):
        path = Path(spec.origin)
        is_installed = not _INSTALLED.isdisjoint(path.parts)
        if is_installed and _package(spec) not in packages:
            installed.setdefault(_package(spec), []).append(spec)
        elif is_installed or not path.is_relative_to(_STANDARD_LIBRARY):
            for text in _read_modules([spec]):
                files.setdefault(f"module {spec.name}", set()).add(text)
    # Files that were loaded by their paths may share a name.
    digests = {name: sum(map(_digest, texts)) % 2**64 for name, texts in files.items()}
    return digests | _package_digests(list(itertools.chain(*files.values())), installed)


def own_files(digests: dict[str, int]) -> dict[str, int]:
    return {name: digest for name, digest in digests.items() if not name.startswith("package ")}


def _package_digests(texts: list[bytes], installed: dict[str, list[Any]]) -> dict[str, int]:
    """Of the loaded packages that these files name, and of those that they name in turn. The rest
    were loaded by PyTorch, or by a hook of this machine's interpreter."""
    roots: set[tuple[str, Path]] = set()
    unnamed = installed.keys() - _PLATFORM
    while texts and unnamed:
        text = texts.pop()
        for name in [name for name in unnamed if _imports(text, name.encode())]:
            unnamed.remove(name)
            roots.update(map(_root, installed[name]))
            texts += _read_modules(
                [spec for spec in installed[name] if spec.origin.endswith(".py")]
            )
    digests: dict[str, int] = {}
    for name, root in roots:
        digests[name] = (digests.get(name, 0) + _digest_package(root)) % 2**64
    return digests


def _imports(text: bytes, name: bytes) -> bool:
    """By a statement, or in quotes as for import_module."""
    pattern = rb"""(?:from +|import (?:[\w. ]+,)* *|["'])%b\b""" % re.escape(name)
    return name in text and re.search(pattern, text) is not None


def _root(spec: Any) -> tuple[str, Path]:
    """Its outermost real package. A namespace may hold other ones on each machine."""
    path = Path(spec.origin)
    folders = list(itertools.takewhile(lambda folder: folder.name not in _INSTALLED, path.parents))
    for depth, folder in enumerate(reversed(folders), 1):
        if (folder / "__init__.py").exists():
            return f"package {'.'.join(spec.name.split('.')[:depth])}", folder
    return f"package {spec.name}", path


def _digest_package(root: Path) -> int:
    """Of all its code, since machines may have loaded different parts."""
    total = 0
    for path in root.rglob("*") if root.is_dir() else [root]:
        if path.suffix in (".py", ".so") and path.is_file():
            with path.open("rb") as file:
                name = os.fsencode(f"{path.relative_to(root)} {path.stat().st_size} ")
                total += _digest(name + file.read(_MOST_BYTES_OF_INSTALLED_FILE))
    return total


def _read_modules(specs: list[Any]) -> Iterator[bytes]:
    for spec in specs:
        with contextlib.suppress(FileNotFoundError):  # It was generated, loaded and removed.
            yield spec.loader.get_data(spec.origin)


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


def _may_count(spec: Any) -> bool:
    has_file = getattr(spec, "has_location", False) and hasattr(spec.loader, "get_data")
    return has_file and _package(spec) != "nightjar"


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
