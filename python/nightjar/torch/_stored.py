"""How each parameter and buffer of a module is kept on the servers, as a matrix of floats."""

from dataclasses import dataclass
from typing import Any

import numpy as np
import torch
from torch import Tensor, nn

from nightjar import _core

_FOLDED_WIDTH = 1024
_MOST_WIDTH = 1 << 20  # Of any matrix.


@dataclass
class Progress:
    """Where in its job a step is."""

    job: _core.ModuleJob
    job_rows: int  # That the step's weights reflect.
    rows: int  # Its own.


def _folded(size: int) -> tuple[int, int]:
    return -(-size // _FOLDED_WIDTH), min(size, _FOLDED_WIDTH)


class Stored:
    """One tensor. `values` is always its matrix, flattened, which may end with padding."""

    role: str

    def __init__(self, name: str, owner: nn.Module, attribute: str) -> None:
        self.name = name
        self._owner = owner
        self._attribute = attribute

    @property
    def tensor(self) -> Tensor:
        return getattr(self._owner, self._attribute)

    def memory(self) -> int:
        """Equal for two tensors if loading one may change the other."""
        return self.tensor.untyped_storage().data_ptr()

    def describe(self) -> dict[str, Any]:
        rows, width = self._shape()
        kind = f"{str(self.tensor.dtype).removeprefix('torch.')}{list(self.tensor.shape)}"
        return {"name": self.name, "role": self.role, "type": kind, "rows": rows, "width": width}

    def _shape(self) -> tuple[int, int]:
        rows = self.tensor.shape[0] if self.tensor.dim() > 1 else 1
        width = self.tensor.numel() // rows
        return (rows, width) if width <= _MOST_WIDTH else _folded(rows * width)

    def encode(self) -> Tensor:
        """Without the padding."""
        return self.tensor.detach().flatten().float()

    def initial_values(self) -> Tensor:
        rows, width = self._shape()
        values = self.encode()
        return nn.functional.pad(values, (0, rows * width - len(values)))

    def load(self, values: Tensor) -> None:
        tensor = self.tensor
        tensor.detach().copy_(values[: tensor.numel()].view(tensor.shape))

    def push(self, values: Tensor, progress: Progress) -> None:
        """Replaces the loaded `values` with what to push."""
        raise NotImplementedError


class Trained(Stored):
    role = "TRAINED"

    def __init__(self, name: str, owner: nn.Module, attribute: str) -> None:
        super().__init__(name, owner, attribute)
        # Other parameters that view this one, each with the places of its values in this one.
        self.tied: list[tuple[Tensor, Tensor]] = []

    def load(self, values: Tensor) -> None:
        super().load(values)
        self.tensor.grad = None
        for view, _ in self.tied:
            view.grad = None

    def push(self, values: Tensor, progress: Progress) -> None:
        tensor = self.tensor
        values = values[: tensor.numel()]
        # The tensor's version counter would miss a change through `.data`.
        if not np.array_equal(self.encode(), values.to(tensor.dtype).float()):
            raise _core.Error(
                f"the module changed its parameter '{self.name}', which only the servers' "
                "optimizer can do: have forward compute a new tensor from it"
            )
        if tensor.grad is None:
            values.zero_()
        else:
            values.view(tensor.shape).copy_(tensor.grad.to_dense())
        for view, places in self.tied:
            if view.grad is not None:
                values.index_add_(0, places, view.grad.to_dense().flatten().float())


class Constant(Stored):
    """A frozen parameter, or any other tensor. No rule says how workers' changes would combine."""

    role = "CONSTANT"
    _loaded = torch.empty(0, dtype=torch.uint8)

    def memory(self) -> int:
        return id(self.tensor)

    def describe(self) -> dict[str, Any]:
        return super().describe() | {"value_bytes": self.tensor.element_size()}

    def _bytes(self) -> Tensor:
        tensor = self.tensor.detach().contiguous()
        # A single value counts as contiguous whatever its stride.
        return tensor.as_strided([tensor.numel()], [1]).view(torch.uint8)

    def _shape(self) -> tuple[int, int]:
        return _folded(self.tensor.numel() * self.tensor.element_size())

    def encode(self) -> Tensor:
        return self._bytes().float()

    def load(self, values: Tensor) -> None:
        self._loaded = values[: len(self._bytes())].to(torch.uint8)
        self.tensor.data = self._loaded.clone().view(self.tensor.dtype).view(self.tensor.shape)

    def is_as_loaded(self) -> bool:
        return isinstance(self.tensor, Tensor) and np.array_equal(self._bytes(), self._loaded)

    def _check_is_frozen(self) -> None:
        if isinstance(self.tensor, nn.Parameter) and self.tensor.requires_grad:
            raise _core.Error(thawed(self.name))

    def push(self, values: Tensor, progress: Progress) -> None:
        self._check_is_frozen()
        if not self.is_as_loaded():
            raise _core.Error(
                f"the module changed '{self.name}' in training. Only the running statistics of "
                "BatchNorm and InstanceNorm can be merged between workers, unless they are traced: "
                "make it constant, or a trained parameter"
            )


class Follower(Constant):
    """A buffer or frozen parameter that views a tensor which changes, and so changes with it."""

    def describe(self) -> dict[str, Any]:
        return super().describe() | {"follows": True}

    def load(self, values: Tensor) -> None:
        pass

    def push(self, values: Tensor, progress: Progress) -> None:
        self._check_is_frozen()


def thawed(name: str) -> str:
    return (
        f"'{name}' was frozen by the constructor, and is no longer. Leave it unfrozen there, and "
        "detach it in forward while it is to rest"
    )
