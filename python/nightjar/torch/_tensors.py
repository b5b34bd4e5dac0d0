"""Finds a module's tensors, and decides how each is kept."""

import torch
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch._inputs import Table
from nightjar.torch._statistics import STATISTICS, is_norm
from nightjar.torch._stored import Constant, Follower, Stored, Trained


def plain_name(name: str) -> str:
    """A name that is the same with and without torch.compile."""
    return ".".join(word for word in name.split(".") if word != "_orig_mod")


def _named_tensors(module: nn.Module) -> list[tuple[str, Tensor]]:
    """Parameters and buffers, and tensors in plain attributes, which each process might otherwise
    make differently. One that views a trained parameter follows that. One that is computed from it
    may be computed again in each step, so it is left to _attributes.py."""
    handles = {id(part.handle) for part in module.modules() if isinstance(part, Table)}
    registered = [*module.named_parameters(), *module.named_buffers()]
    found = [(name, tensor) for name, tensor in registered if id(tensor) not in handles]
    for name, tensor in found:
        _check(name, tensor)
    storages = {tensor.untyped_storage().data_ptr() for _, tensor in found if tensor.requires_grad}
    for path, part in module.named_modules():
        for attribute, value in vars(part).items():
            if isinstance(value, Tensor) and value.grad_fn is None:
                name = f"{path}.{attribute}".removeprefix(".")
                _check(name, value)
                if value.untyped_storage().data_ptr() not in storages:
                    found.append((name, value))
    return found


def _check(name: str, tensor: Tensor) -> None:
    if nn.parameter.is_lazy(tensor):
        raise _core.Error(f"'{name}' has no shape yet: give its lazy module its sizes")
    if tensor.is_complex() or tensor.layout != torch.strided or not tensor.is_cpu:
        raise _core.Error(f"'{name}' must be a dense, real tensor on the CPU")


def _tie(group: list[Stored]) -> list[Stored]:
    """Of tensors in one storage, the largest that changes is kept, and those within it follow."""
    if len(group) == 1 or all(isinstance(stored, Constant) for stored in group):
        return group
    group = sorted(group, key=lambda each: (isinstance(each, Constant), -each.tensor.numel()))
    unit = min(stored.tensor.element_size() for stored in group)
    size = group[0].tensor.untyped_storage().nbytes() // unit
    owners, places = torch.full([size], -1), torch.zeros(size, dtype=torch.int64)
    kept: list[Stored] = []
    for number, stored in enumerate(group):
        tensor = stored.tensor
        scale = tensor.element_size() // unit
        strides = [scale * stride for stride in tensor.stride()]
        layout = [*tensor.shape, scale], [*strides, 1], scale * tensor.storage_offset()
        cells = torch.arange(size).as_strided(*layout).flatten()
        claims = owners[cells].unique().tolist()
        owner = group[claims[-1]]
        if claims == [-1]:
            kept.append(stored)
            if not isinstance(stored, Constant):
                owners[cells], places[cells] = number, torch.arange(len(cells)) // scale
        elif len(claims) == 1 and isinstance(stored, Constant):
            kept.append(Follower(stored.name, stored._owner, stored._attribute))
        elif len(claims) == 1 and isinstance(owner, Trained) and isinstance(stored, Trained):
            owner.tied.append((tensor, places[cells[::scale]]))
        else:
            raise _core.Error(
                f"'{stored.name}' shares some memory with '{owner.name}', but is no part of that "
                "parameter: make it a view of one parameter, or give it its own with .clone()"
            )
    return kept


def find_tensors(module: nn.Module) -> list[Stored]:
    """In the order of their names."""
    for name, part in module.named_modules():
        if type(part).get_extra_state is not nn.Module.get_extra_state:
            raise _core.Error(f"'{name}' has extra state, which cannot be kept: make it a buffer")
    by_storage: dict[int, list[Stored]] = {}
    for name, tensor in _named_tensors(module):
        path, _, attribute = name.rpartition(".")
        owner = module.get_submodule(path)
        kind: type[Stored] = Constant
        if isinstance(tensor, nn.Parameter) and tensor.requires_grad:
            kind = Trained
        elif is_norm(owner):
            kind = STATISTICS.get(attribute, Constant)
        if tensor.numel() > 0:
            stored = kind(plain_name(name), owner, attribute)
            by_storage.setdefault(tensor.untyped_storage().data_ptr(), []).append(stored)
    found = [stored for group in by_storage.values() for stored in _tie(group)]
    return sorted(found, key=lambda stored: stored.name)
