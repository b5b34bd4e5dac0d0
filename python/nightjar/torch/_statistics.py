"""How the running statistics of BatchNorm and InstanceNorm are merged between workers."""

import math
from typing import Any

import torch
from torch import Tensor, nn

from nightjar.torch._stored import Progress, Stored

# The weights of a job's steps span at most this power of e, so that their sums fit a float32.
_MOST_GROWTH = 40
_LEAST_KEPT = 1e-30
_SCRIPTED_NORMS = ("BatchNorm", "SyncBatchNorm", "InstanceNorm")


def is_norm(part: nn.Module) -> bool:
    if isinstance(part, torch.jit.ScriptModule):  # Tracing leaves no momentum.
        is_named = getattr(part, "original_name", "").startswith(_SCRIPTED_NORMS)
        return is_named and hasattr(part, "momentum") and part.training
    return isinstance(part, nn.modules.batchnorm._NormBase)


def is_batch_norm(part: nn.Module) -> bool:
    is_scripted = is_norm(part) and "BatchNorm" in getattr(part, "original_name", "")
    return is_scripted or isinstance(part, nn.modules.batchnorm._BatchNorm)


class RunningCount(Stored):
    role = "SUMMED"

    def push(self, values: Tensor, progress: Progress) -> None:
        values.copy_(self.encode() - values)


class RunningAverage(Stored):
    """A mean or a variance. Its row is laid out in src/job/module.h."""

    role = "AVERAGED"

    def _shape(self) -> tuple[int, int]:
        return 1, 2 * self.tensor.numel() + 2

    def _counts(self) -> tuple[int, int]:
        """Of updates. BatchNorm raises only the first, and InstanceNorm only the second."""
        version = 0 if self.tensor.is_inference() else self.tensor._version
        return int(getattr(self._owner, "num_batches_tracked", 0) or 0), version

    def load(self, values: Tensor) -> None:
        """Takes the statistic itself, and not its row."""
        super().load(values)
        self._before = self.tensor.flatten().to(torch.float64, copy=True)
        self._counts_before = self._counts()

    def push(self, values: Tensor, progress: Progress) -> None:
        values.zero_()
        after = self.tensor.detach().flatten().double()
        batches, version = self._counts()
        earlier, earlier_version = self._counts_before
        updates = batches - earlier or version - earlier_version
        if updates <= 0 and not torch.equal(after, self._before):  # A subclass may count nothing.
            updates = 1
        momentum: Any = self._owner.momentum
        if updates <= 0 or momentum == 0:
            return
        kept = earlier / (earlier + updates) if momentum is None else (1 - momentum) ** updates
        own = (after - kept * self._before) / (1 - kept)
        if self._attribute == "running_var":
            own.clamp_(min=0)
        # In PyTorch, a batch weighs less by a factor of 1 - momentum for each that follows it.
        log_kept = math.log(max(kept, _LEAST_KEPT))
        all_rows = progress.job.scheduled_rows
        growth = 0 if momentum is None else min(-log_kept * all_rows / progress.rows, _MOST_GROWTH)
        left = max(1 - progress.job_rows / all_rows, 0)
        weight = progress.rows / all_rows * math.exp(-growth * left)
        values[len(own) : -2] = weight * own
        values[-2] = weight
        values[-1] = log_kept


STATISTICS: dict[str, type[Stored]] = {
    "running_mean": RunningAverage,
    "running_var": RunningAverage,
    "num_batches_tracked": RunningCount,
}
