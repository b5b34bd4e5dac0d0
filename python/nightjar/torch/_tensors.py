"""How each parameter and buffer of a module is kept on the servers, as a matrix of floats."""

from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from nightjar import _core

_CONSTANT_WIDTH = 1024
_LEAST_VARIANCE = 1e-30


class Stored:
    """One tensor. `values` is always its matrix, flattened."""

    role: str

    def __init__(self, name: str, owner: nn.Module, attribute: str) -> None:
        self.name = name
        self._owner = owner
        self._attribute = attribute

    @property
    def tensor(self) -> Tensor:
        return getattr(self._owner, self._attribute)

    def describe(self) -> dict[str, Any]:
        rows, width = self._shape()
        kind = f"{str(self.tensor.dtype).removeprefix('torch.')}{list(self.tensor.shape)}"
        return {"name": self.name, "role": self.role, "type": kind, "rows": rows, "width": width}

    def _shape(self) -> tuple[int, int]:
        rows = self.tensor.shape[0] if self.tensor.dim() > 1 else 1
        return rows, self.tensor.numel() // rows

    def encode(self) -> Tensor:
        return self.tensor.detach().flatten().float()

    def load(self, values: Tensor) -> None:
        self.tensor.detach().copy_(values.view(self.tensor.shape))

    def push(self, values: Tensor, share: float) -> None:
        """Replaces the loaded `values` with what to push. The step has this share of the rows that
        are being trained at once."""
        raise NotImplementedError


class Trained(Stored):
    role = "TRAINED"

    def load(self, values: Tensor) -> None:
        super().load(values)
        self.tensor.grad = None

    def push(self, values: Tensor, share: float) -> None:
        tensor = self.tensor
        # The tensor's version counter would miss a change through `.data`.
        if not np.array_equal(self.encode(), values.to(tensor.dtype).float()):
            raise _core.Error(
                f"the module changed its parameter '{self.name}', which only the servers' "
                "optimizer can do"
            )
        if tensor.grad is None:
            values.zero_()
        else:
            values.view(tensor.shape).copy_(tensor.grad.to_dense())


class RunningMean(Stored):
    """Steps that run at once all move it from the same value, so each counts only by its share."""

    role = "SUMMED"

    def push(self, values: Tensor, share: float) -> None:
        values.copy_((self.encode() - values) * share)


class RunningVariance(RunningMean):
    """It is stored as its logarithm, which no late push can make negative."""

    def encode(self) -> Tensor:
        return super().encode().clamp(min=_LEAST_VARIANCE).log()

    def load(self, values: Tensor) -> None:
        super().load(values.exp())


class RunningCount(RunningMean):
    def push(self, values: Tensor, share: float) -> None:
        super().push(values, 1)


class Constant(Stored):
    """A frozen parameter, or any other tensor. No rule says how workers' changes would combine."""

    role = "CONSTANT"

    def _bytes(self) -> Tensor:
        return self.tensor.detach().contiguous().view(-1).view(torch.uint8)

    def _shape(self) -> tuple[int, int]:
        size = len(self._bytes())
        return -(-size // _CONSTANT_WIDTH), min(size, _CONSTANT_WIDTH)

    def encode(self) -> Tensor:
        rows, width = self._shape()
        return nn.functional.pad(self._bytes().float(), (0, rows * width - len(self._bytes())))

    def load(self, values: Tensor) -> None:
        self._loaded = values[: len(self._bytes())].to(torch.uint8)
        self.tensor.data = self._loaded.clone().view(self.tensor.dtype).view(self.tensor.shape)

    def push(self, values: Tensor, share: float) -> None:
        if not torch.equal(self._bytes(), self._loaded):
            raise _core.Error(
                f"the module changed '{self.name}' in training. Only the running statistics of "
                "BatchNorm and InstanceNorm can be merged between workers: make it constant, or a "
                "trained parameter"
            )


_STATISTICS: dict[str, type[Stored]] = {
    "running_mean": RunningMean,
    "running_var": RunningVariance,
    "num_batches_tracked": RunningCount,
}


def plain_name(name: str) -> str:
    """A name that is the same with and without torch.compile."""
    return ".".join(word for word in name.split(".") if word != "_orig_mod")


def _named_tensors(module: nn.Module) -> list[tuple[str, Tensor]]:
    """Parameters and buffers, and tensors in plain attributes, which each process might otherwise
    make differently. One that views or is computed from a trained parameter follows that."""
    found = [*module.named_parameters(), *module.named_buffers()]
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


def find_tensors(module: nn.Module) -> list[Stored]:
    """In the order of their names."""
    for name, part in module.named_modules():
        if type(part).get_extra_state is not nn.Module.get_extra_state:
            raise _core.Error(f"'{name}' has extra state, which cannot be kept: make it a buffer")
    found = []
    for name, tensor in _named_tensors(module):
        path, _, attribute = name.rpartition(".")
        owner = module.get_submodule(path)
        kind: type[Stored] = Constant
        if isinstance(tensor, nn.Parameter) and tensor.requires_grad:
            kind = Trained
        elif isinstance(owner, nn.modules.batchnorm._NormBase):
            kind = _STATISTICS.get(attribute, Constant)
        if tensor.numel() > 0:
            found.append(kind(plain_name(name), owner, attribute))
    return sorted(found, key=lambda stored: stored.name)
