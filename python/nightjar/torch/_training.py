"""The module's share of a job. The loop around it is the built-in trainer's, in C++."""

import gc
import json
import os
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

import torch
from torch import Tensor, nn

from nightjar import _core
from nightjar._program import program_digests
from nightjar.torch._inputs import Batch, batches
from nightjar.torch._model import Maker, Model
from nightjar.torch._scoring import SCORED_ROWS

Loss = Callable[[Tensor, Tensor], Tensor]


def train(
    make: Maker,
    *,
    labels: str | Sequence[str] = (),
    loss: Loss | None = None,
    bfloat16: bool = False,
    batch_rows: int = 2048,
) -> None:
    """Trains the module that `make` returns, in a program that `nightjar run` starts.

    `make` gets each --param as a keyword. The module's `forward` takes a Batch, and returns the log
    odds of --label and of each further column in `labels`.

    `loss` takes those outputs and the labels, in the same shape, and returns each row's loss. It is
    log loss by default. `bfloat16` trains under autocast, on processors that are faster so. One
    call of `forward` gets at most `batch_rows`.
    """
    labels = [labels] if isinstance(labels, str) else labels
    if batch_rows < 1:
        raise ValueError("batch_rows must be at least 1")
    torch.set_num_threads(1)  # A job has a worker for each core, and idle threads would spin.
    if question := os.environ.get("NIGHTJAR_DESCRIBE"):
        _describe(make, labels, **json.loads(question))
        sys.exit()
    task = _core.join(program_digests())
    job = _core.ModuleJob(task)
    model = Model(make, task.job.params, labels, job.seed)
    if change := model.change_since(job):
        task.fail(f"the module is not the one that was submitted: {change}")
    torch.default_generator.manual_seed(hash((job.seed, task.id, task.attempt)))  # For dropout.
    halves = bfloat16 and _core.has_fast_bfloat16()
    worker = _Worker(task, job, model, loss or _log_loss, halves, batch_rows)
    gc.freeze()  # Or each full collection would walk all of PyTorch.
    _core.train_module(task, worker.learn, worker.score)


def _describe(
    make: Maker,
    labels: Sequence[str],
    params: dict[str, str],
    stored_params: dict[str, str],
    seed: int,
    answer: str,
) -> None:
    """Answers src/cli/commands/describe_module.cc."""
    program = sum(program_digests().values()) % 2**64
    model = Model(make, params, labels, seed)
    description = model.description | {"params": stored_params, "program": str(program)}
    parts = [json.dumps(description).encode(), b"\n"]
    for stored in model.tensors:
        values = stored.encode()
        if not values.isfinite().all():
            raise _core.Error(f"'{stored.name}' starts with a NaN or an infinity")
        parts.append(values.numpy().tobytes())
    Path(answer).write_bytes(b"".join(parts))


def _log_loss(outputs: Tensor, labels: Tensor) -> Tensor:
    log_loss = nn.functional.binary_cross_entropy_with_logits
    if labels.dim() == 1:
        return log_loss(outputs, labels, reduction="none")
    is_known = ~labels.isnan()
    return log_loss(outputs, labels.nan_to_num(), is_known.float(), reduction="none").sum(1)


class _Worker:
    def __init__(
        self,
        task: _core.Task,
        job: _core.ModuleJob,
        model: Model,
        loss: Loss,
        bfloat16: bool,
        batch_rows: int,
    ) -> None:
        self._task = task
        self._job = job
        self._model = model
        self._loss = loss
        self._bfloat16 = bfloat16
        self._batch_rows = batch_rows
        self._has_constants = False
        self._norms = [
            part
            for part in model.module.modules()
            if isinstance(part, nn.modules.batchnorm._BatchNorm) and part.training
        ]
        self._names = self._tensor_names()

    def learn(self, step: _core.ModuleBatch) -> None:
        model = self._model
        torch.set_flush_denormal(True)
        model.load(step, constants=not self._has_constants)
        self._has_constants = True
        labels = self._labels(step)
        weights = torch.from_numpy(step.weights) / self._job.weight_unit
        for batch in batches(step, self._batch_rows, self._bfloat16):
            # BatchNorm cannot take the statistics of one row, which may end a worker's input.
            for norm in self._norms:
                norm.training = len(batch) > 1
            with torch.autocast("cpu", torch.bfloat16, enabled=self._bfloat16):
                outputs = self._forward(batch)
            losses = self._loss(outputs, labels[batch._rows])
            if losses.shape != (len(batch),):
                self._task.fail(
                    f"the loss must have one value for each row, so shape ({len(batch)},), "
                    f"not {tuple(losses.shape)}"
                )
            losses.dot(weights[batch._rows].to(losses.dtype)).backward()
            batch._return_gradients()
        for name in sorted(self._tensor_names() ^ self._names):
            self._task.fail(f"'{name}' came or went in training: make it in the constructor")
        try:
            for stored, values in model.matrices(step):
                stored.push(values, min(1, len(step) / self._job.rows_in_flight))
        except _core.Error as error:
            self._task.fail(str(error))

    def score(self, step: _core.ModuleBatch) -> None:
        self._model.load(step)  # The gate also has the previous model's weights scored.
        self._model.module.eval()
        with torch.no_grad():
            for batch in batches(step, SCORED_ROWS):
                self._forward(batch)

    def _forward(self, batch: Batch) -> Tensor:
        outputs = self._model.forward(batch)
        if not batch._step.set_margins(batch._rows.start, outputs.detach().numpy()):
            self._task.fail(self._model.blame(batch))
        return outputs

    def _labels(self, step: _core.ModuleBatch) -> Tensor:
        columns = [torch.from_numpy(step.labels)]
        for index, name in enumerate(self._model.labels):
            column = torch.from_numpy(step.further_labels(index)).float()
            if self._loss is _log_loss and len(odd := column[(column < 0) | (column > 1)]):
                self._task.fail(
                    f"the label '{name}' is {odd[0]:g} in some row. Log loss takes 0 to 1: give "
                    "train a loss of your own"
                )
            columns.append(column)
        return torch.stack(columns, 1) if self._model.labels else columns[0]

    def _tensor_names(self) -> set[str]:
        module = self._model.module
        return {name for name, _ in [*module.named_parameters(), *module.named_buffers()]}
