"""Describes a module to `nightjar run`, and starts each of its workers."""

import gc
import json
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import torch

from nightjar import _core
from nightjar._program import own_files, program_digests
from nightjar.torch import _upgrade
from nightjar.torch._attributes import differs_by_process, scalars, sketches
from nightjar.torch._model import Maker, Model, Recipe
from nightjar.torch._trial import trial_results
from nightjar.torch._worker import Loss, Worker, begin_training, log_loss


def train(
    make: Maker,
    *,
    labels: str | Sequence[str] = (),
    loss: Loss | None = None,
    bfloat16: bool = False,
    batch_rows: int = 2048,
) -> None:
    """Trains the module that `make` returns, in a program that `nightjar run` starts.

    `make` gets each --param and --secret as a keyword. The module's `forward` takes a Batch, and
    returns the log odds of --label and of each further column in `labels`.

    `loss` takes those outputs and the labels, in the same shape, and returns each row's loss. It is
    log loss by default. Give neither if the job has several --label, or one with a loss of its own.
    `bfloat16` trains under autocast, on processors that are faster so. One
    call of `forward` gets at most `batch_rows`.
    """
    labels = [labels] if isinstance(labels, str) else labels
    if batch_rows < 1:
        raise ValueError("batch_rows must be at least 1")
    if isinstance(loss, torch.nn.Module):
        for name, parameter in loss.named_parameters():
            if parameter.requires_grad:
                raise _core.Error(
                    f"the loss has the parameter '{name}', which nothing would train: move it into "
                    "the module, or freeze it"
                )
    torch.set_num_threads(1)  # A job has a worker for each core, and idle threads would spin.
    if question := os.environ.get("NIGHTJAR_DESCRIBE"):
        asked = json.loads(question)
        answer = Path(asked.pop("answer"))
        answer.write_text("the program failed to make its PyTorch module")
        try:
            if (further := asked.pop("further_labels", None)) is not None:
                if labels or loss is not None:
                    raise _core.Error(
                        "the job's --label options name its outputs and their losses, so train "
                        "takes neither labels= nor loss="
                    )
                labels = further
            answer.write_bytes(_describe(make, labels, **asked))
        except _core.Error as error:
            answer.write_text(f"the module is refused: {error}")
            raise
        sys.exit()
    task = _core.join(program_digests())
    job = _core.ModuleJob(task)
    if job.has_levels and (labels or loss is not None):
        task.fail(
            "the level table of --event-time is for the built-in losses, so train takes neither "
            "labels= nor loss=. Repeat --label for further outputs"
        )
    if job.lists_outputs:
        labels = json.loads(job.module)["labels"]
    recipe = Recipe(make, task.job.params, labels, job)
    model = Model(recipe, job)
    if change := _change_since_submission(model, job):
        task.fail(f"the module is not the one that was submitted: {change}")
    torch.default_generator.manual_seed(hash((job.seed, task.id, task.attempt)))  # For dropout.
    halves = bfloat16 and _core.has_fast_bfloat16()
    worker = Worker(task, job, recipe, model, loss or log_loss, halves, batch_rows)
    gc.freeze()  # Or each full collection would walk all of PyTorch.
    _core.train_module(task, worker.learn, worker.score, worker.probe)


def _change_since_submission(model: Model, job: _core.ModuleJob) -> str | None:
    # The master compares only the files that were loaded when the worker joined.
    if late_files := model.spec["late_files"]:
        for name, digest in sorted(program_digests().items()):
            if int(late_files.get(name, digest)) != digest:
                return f"its {name} has changed. Restore that file, or start a new job"
    if change := model.change_since(job):
        return change
    if other := job.other_sketch(json.dumps({"sketches": sketches(model)})):
        return differs_by_process(other)
    return None


def _describe(
    make: Maker,
    labels: Sequence[str],
    params: dict[str, str],
    secrets: dict[str, str],
    seed: int,
) -> bytes:
    """Answers src/cli/commands/describe_module.cc."""
    early = program_digests()
    recipe = Recipe(make, params | secrets, labels)
    model = Model(recipe, seed)
    files = program_digests() | early
    description: dict[str, Any] = model.description | {
        "params": params,
        "program": str(sum(files.values()) % 2**64),
        "late_files": {name: str(files[name]) for name in files.keys() - early.keys()},
        "sketches": sketches(model),
        "scalars": scalars(model),
    }
    initial_values = []
    for stored in model.tensors:
        values = stored.initial_values()
        if not values.isfinite().all():
            raise _core.Error(f"'{stored.name}' starts with a NaN or an infinity")
        initial_values.append(values.numpy().tobytes())
    begin_training(model.module)
    description["scalars"] |= trial_results(recipe, model)
    # Release 0.4.0 counted no packages, and its jobs must resume.
    own = {"program": str(sum(own_files(files).values()) % 2**64)}
    lines = [
        f"{json.dumps(each)}\n" for each in (_upgrade.identity(description | own), description)
    ]
    return b"".join([*map(str.encode, lines), *initial_values])
