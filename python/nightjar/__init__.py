"""Write Nightjar workers, and score exported models."""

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
    "join",
    "load",
]
