"""Train models, write Nightjar workers, and score exported models."""

from nightjar._core import (
    Error,
    Feed,
    FilePiece,
    Grant,
    JobInfo,
    KeySet,
    MatrixInfo,
    Model,
    Pace,
    Position,
    Pulled,
    Redo,
    Rows,
    StepSummary,
    Superseded,
    Task,
    load,
)
from nightjar._program import join
from nightjar._train import TrainingError, train

__all__ = [
    "Error",
    "Feed",
    "FilePiece",
    "Grant",
    "JobInfo",
    "KeySet",
    "MatrixInfo",
    "Model",
    "Pace",
    "Position",
    "Pulled",
    "Redo",
    "Rows",
    "StepSummary",
    "Superseded",
    "Task",
    "TrainingError",
    "join",
    "load",
    "train",
]
