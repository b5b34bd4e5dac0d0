"""The module's share of a job. The loop around it is the built-in trainer's, in C++."""

import json
import traceback
from collections.abc import Callable

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor, nn

from nightjar import _core
from nightjar.torch._attributes import StateWatch, scalars
from nightjar.torch._inputs import Batch, batches
from nightjar.torch._model import Model, Recipe
from nightjar.torch._probe import ProbeMaker
from nightjar.torch._scoring import SCORED_ROWS
from nightjar.torch._statistics import is_batch_norm
from nightjar.torch._stored import Constant, Progress, thawed
from nightjar.torch._trial import Trial

Loss = Callable[[Tensor, Tensor], Tensor]


def log_loss(outputs: Tensor, labels: Tensor) -> Tensor:
    entropy = nn.functional.binary_cross_entropy_with_logits
    if labels.dim() == 1:
        return entropy(outputs, labels, reduction="none")
    is_known = ~labels.isnan()
    return entropy(outputs, labels.nan_to_num(), is_known.float(), reduction="none").sum(1)


def begin_training(module: nn.Module) -> None:
    """Calls train(), which a module may override. Parts that were made in eval mode stay so."""
    was_training = {part: part.training for part in module.modules()}
    module.train()
    for part, trains in was_training.items():
        if part.training and not trains:
            part.eval()
            for inner in filter(was_training.get, part.modules()):
                inner.train()


class Worker:
    def __init__(
        self,
        task: _core.Task,
        job: _core.ModuleJob,
        recipe: Recipe,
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
        self._trial: Trial | None = None
        as_made = scalars(model)
        begin_training(model.module)
        self._norms = list(filter(is_batch_norm, model.module.modules()))
        self._names = self._tensor_names()
        self._recipe = recipe
        self._state = StateWatch(recipe, model, as_made)
        self._probe = ProbeMaker(model, job)
        # By job: a module for scoring, and the values that it was given, but for the constants.
        self._scorers: dict[str, tuple[Model, list[NDArray[np.float32]]]] = {}

    def learn(self, step: _core.ModuleBatch) -> None:
        model = self._model
        torch.set_flush_denormal(True)
        is_first = self._trial is None
        if self._trial is None:
            model.load(step)
            self._trial = Trial(self._recipe, model)
            if failure := self._trial.difference_from_submitter():
                self._task.fail(failure)
        model.load(step, constants=is_first)
        labels = self._labels(step)
        weights = torch.from_numpy(step.weights) / self._job.weight_unit
        for batch in batches(step, self._batch_rows):
            # The loss may change its labels in place, and the trainer still needs them.
            self._backpropagate(batch, labels[batch._rows].clone(), weights[batch._rows])
        for name in sorted(self._tensor_names() ^ self._names):
            self._task.fail(f"'{name}' came or went in training: make it in the constructor")
        for table, submitted in zip(model.tables, model.spec["tables"], strict=True):
            if submitted["frozen"] and table.handle.requires_grad:
                self._task.fail(thawed(submitted["name"]))
        progress = Progress(self._job, _core.job_rows(self._task), len(step))
        looks = self._state.is_due(step, self._job.scheduled_rows - progress.job_rows)
        if looks and (lost := self._state.lost_state(step)):
            self._task.fail(lost)
        try:
            for stored, values in model.matrices(step):
                stored.push(values, progress)
        except _core.Error as error:
            self._task.fail(str(error))
        if looks and (lost := self._trial.lost_state()):
            self._task.fail(lost)

    def _backpropagate(self, batch: Batch, labels: Tensor, weights: Tensor) -> None:
        # BatchNorm cannot take the statistics of one row, which may end a worker's input.
        resting = [norm for norm in self._norms if norm.training and len(batch) == 1]
        for norm in resting:
            norm.training = False
        with torch.autocast("cpu", torch.bfloat16, enabled=self._bfloat16):
            outputs = self._forward(self._model, batch)
        if self._job.lists_outputs:  # Their losses are the built-in ones.
            slopes = torch.from_numpy(batch._step.slopes(*batch._range)) / self._job.weight_unit
            outputs.backward(slopes.reshape(outputs.shape))
        else:
            if self._job.has_levels:
                outputs = outputs + torch.from_numpy(batch._step.levels[batch._rows])
            self._total_loss(outputs, labels, weights).backward()
        batch._return_gradients()
        for norm in resting:
            norm.training = True

    def _total_loss(self, outputs: Tensor, labels: Tensor, weights: Tensor) -> Tensor:
        losses = self._loss(outputs, labels)
        if losses.shape != weights.shape:
            self._task.fail(
                f"the loss must have one value for each row, so shape ({len(weights)},), "
                f"not {tuple(losses.shape)}"
            )
        return losses.dot(weights.to(losses.dtype))

    def score(self, step: _core.ModuleBatch) -> None:
        (self._score_own if step.job_id == self._job.id else self._score_previous)(step)

    def _score_own(self, step: _core.ModuleBatch) -> None:
        model = self._scorer(step)
        with torch.no_grad():
            for batch in batches(step, SCORED_ROWS):
                self._forward(model, batch)
        self._probe.observe(step)

    def _score_previous(self, step: _core.ModuleBatch) -> None:
        """Its weights or lists may not suit tonight's code. A NaN tells the trainer so."""
        try:
            model = self._scorer(step)
            with torch.no_grad():
                for batch in batches(step, SCORED_ROWS):
                    step.set_margins(batch._rows.start, model.forward(batch).detach().numpy())
        except (MemoryError, OSError):  # Another attempt may do better.
            raise
        except Exception as error:
            if "can't allocate memory" in str(error):  # PyTorch raises a plain RuntimeError.
                raise
            traceback.print_exc()
            step.set_margins(0, np.full(len(step), np.nan, np.float32))

    def _scorer(self, step: _core.ModuleBatch) -> Model:
        """A module that has never trained, as a scorer's has not. The gate also has the previous
        model's weights scored, which get another."""
        tensors = enumerate(self._model.tensors)
        values = [step.tensor(index) for index, each in tensors if not isinstance(each, Constant)]
        known = self._scorers.get(step.job_id)
        if known is None or not all(map(np.array_equal, values, known[1])):
            copies = [each.copy() for each in values]
            self._scorers[step.job_id] = Model(self._recipe, step.job), copies
        model, _ = self._scorers[step.job_id]
        model.serve(step)
        return model

    def probe(self) -> str:
        if self._job.id not in self._scorers:
            return "{}"
        return json.dumps({"probe": self._probe.make(self._scorers[self._job.id][0])})

    def _forward(self, model: Model, batch: Batch) -> Tensor:
        outputs = model.forward(batch)
        if not batch._step.set_margins(batch._rows.start, outputs.detach().numpy()):
            self._task.fail(model.blame(batch))
        return outputs

    def _labels(self, step: _core.ModuleBatch) -> Tensor:
        columns = [torch.from_numpy(step.labels)]
        if self._job.lists_outputs:
            return columns[0]
        for index, name in enumerate(self._model.labels):
            column = torch.from_numpy(step.further_labels(index)).float()
            if self._loss is log_loss and len(odd := column[(column < 0) | (column > 1)]):
                self._task.fail(
                    f"the label '{name}' is {odd[0]:g} in some row. Log loss takes 0 to 1: give "
                    "train a loss of your own"
                )
            columns.append(column)
        return torch.stack(columns, 1) if self._model.labels else columns[0]

    def _tensor_names(self) -> set[str]:
        module = self._model.module
        tensors = [*module.named_parameters(), *module.named_buffers()]
        return {name for name, tensor in tensors if tensor.numel() > 0}
