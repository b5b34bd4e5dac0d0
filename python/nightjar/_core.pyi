from collections.abc import Callable, Sequence
from datetime import timedelta
from os import PathLike
from typing import Any, NoReturn, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

class Error(RuntimeError):
    """A wrong argument, which has changed nothing, or a failed job."""

class Superseded(Error):
    """This attempt no longer owns its task, or the job is over. The process should exit."""

class Position:
    """A place in one task's input: its nth split, and the records consumed there."""

    def __init__(self, split: int = 0, record: int = 0) -> None: ...
    @property
    def split(self) -> int: ...
    @property
    def record(self) -> int: ...

class StepSummary:
    """The input that a step covers. The servers add its totals exactly once."""

    loss: float
    def __init__(
        self, begin: Position, end: Position, rows: int = 0, skipped: int = 0, loss: float = 0
    ) -> None: ...
    @property
    def begin(self) -> Position: ...
    @property
    def end(self) -> Position: ...
    @property
    def rows(self) -> int: ...
    @property
    def skipped(self) -> int: ...

class Redo:
    """A half-saved step, to commit again with the same summary and ticks."""

    summary: StepSummary
    ticked: list[int]

class FilePiece:
    url: str
    begin: int
    end: int

class Grant:
    pending: bool
    no_more: bool
    pieces: list[FilePiece]

class MatrixInfo:
    name: str
    rows: int  # Keys are below this. 0: any 64-bit key.
    width: int
    integer: bool

class JobInfo:
    workers: int
    servers: int
    staleness: int
    step_rows: int
    seed: int
    matrices: list[MatrixInfo]
    feature_columns: list[str]  # The names of Rows.columns.
    numeric_columns: list[str]  # The names of Rows.numbers.
    params: dict[str, str]  # From --param KEY=VALUE.

class Pace:
    others_parked: int
    parked: timedelta
    mean_steps: int
    workers: int

class Rows:
    """Parsed input. libsvm and lists fill `row_ends`, `features` and `values`; others `columns`."""

    labels: NDArray[np.float32]
    weights: NDArray[np.float32]  # Empty when every row weighs 1.
    columns: list[NDArray[np.uint64]]  # Each is one hashed feature for each row.
    numbers: list[NDArray[np.float64]]  # After Task.keep_numbers. NaN where a row has none.
    row_ends: NDArray[np.uint32]
    features: NDArray[np.uint64]
    values: NDArray[np.float32]
    def __len__(self) -> int: ...

class KeySet:
    """Keys of one matrix, sorted out by server once for any number of pulls and pushes."""

    @property
    def matrix(self) -> int: ...
    def __len__(self) -> int: ...

class Pulled:
    def ready(self) -> bool: ...
    def wait(self) -> list[NDArray[Any]]:
        """One float32 or int64 array of shape (keys, width) for each key set."""

class Task:
    """One attempt of one task. Calls wait out failures of servers and of the master."""

    @property
    def id(self) -> int: ...
    @property
    def attempt(self) -> int: ...
    @property
    def job(self) -> JobInfo: ...
    @property
    def step(self) -> int:
        """The open step's number."""
    @property
    def clocks(self) -> list[int]:
        """Each matrix's clock in the open step."""
    @property
    def position(self) -> Position:
        """Where the last committed step ended."""
    @property
    def retired(self) -> bool:
        """An earlier attempt finished this task: only `finish` is left to do."""
    @property
    def saved_steps(self) -> int:
        """Every server has acknowledged the steps below this."""
    @property
    def pace(self) -> Pace: ...
    def keep_numbers(self) -> None:
        """Makes later feeds, and `finish`, fill `Rows.numbers`. That slows parsing."""
    def redo(self, step: int) -> Redo | None: ...
    def route(self, matrix: int, keys: ArrayLike, counts: ArrayLike | None = None) -> KeySet:
        """Towards a min-count, a key occurs once for each repeat, or as often as `counts` says."""
    def pull(self, sets: Sequence[KeySet], *, ahead: int = 0, bfloat16: bool = False) -> Pulled:
        """Starts a read at each matrix's clock plus `ahead`. It rides on the next commit."""
    def push(
        self, keys: KeySet, values: ArrayLike, *, bfloat16: bool = False, int8: bool = False
    ) -> None:
        """Copies values of shape (keys, width) into the open step, which then ticks that matrix."""
    def tick(self, matrix: int) -> None: ...
    def commit(self, summary: StepSummary | None = None) -> int:
        """Sends the open step and returns its number. With no summary it covers no input."""
    def wait_until_saved(self, step: int) -> None: ...
    def peek_grant(self, split: int) -> Grant: ...
    def await_grant(self, split: int) -> Grant:
        """If the result is pending, commit an empty step that ticks, and ask again."""
    def finish(self, score: Callable[[Rows], ArrayLike] | None = None) -> None:
        """Retires the task. `score` gives held-out rows their log odds, or their ratings."""
    def fail(self, message: str) -> NoReturn:
        """Fails the whole job."""

class Feed:
    """A task's share of the input. Each `begin_step` ... `end_step` stands for one commit."""

    def __init__(self, task: Task) -> None: ...
    def begin_step(self, max_rows: int, max_time: float | timedelta | None = None) -> bool:
        """False once the input has ended."""
    def read(self, max_rows: int | None = None) -> Rows:
        """The step's next rows, by default all of them. Empty at its end."""
    @property
    def redoing(self) -> bool: ...
    def end_step(self) -> StepSummary: ...

class _Columns(Protocol):
    """A dict of columns, or a data frame."""

    def keys(self) -> Any: ...
    def __getitem__(self, name: str, /) -> Any: ...

class _ArrowTable(Protocol):
    def __arrow_c_stream__(self, requested_schema: Any = None) -> Any: ...

class _SparseMatrix(Protocol):
    """SciPy's. Its column numbers are LIBSVM indices."""

    def tocsr(self) -> Any: ...

class Model:
    """An exported model. Threads may share one."""

    @property
    def columns(self) -> list[str]: ...
    @property
    def outputs(self) -> list[str]:
        """The label of each. With several, `predict` gives an array of (rows, outputs)."""
    @property
    def version(self) -> int: ...
    @property
    def matrices(self) -> list[str]:
        """Their names. A custom model's keep their places through later versions."""
    def refresh(self) -> bool:
        """Takes up the folder's current version, if that is another. No other thread waits.

        Raises, and keeps the old one, if it is damaged or needs a column that the last frame or
        dict lacked. Files that lack a new column get an older version, and `check` then raises.
        """
    def check(self) -> None:
        """Raises if a new version could not be taken up. For health checks."""
    def explain(self, row: _Columns | _SparseMatrix) -> list[tuple[str, str, float]]:
        """Each column, its value, and its effect on one row's score. The bias comes first."""
    def predict(
        self,
        data: str
        | PathLike[str]
        | Sequence[str | PathLike[str]]
        | _Columns
        | _ArrowTable
        | _SparseMatrix
        | Rows,
        *,
        columns: Sequence[str] | None = None,
        header: bool | str | None = None,
        quote: str | None = None,
    ) -> NDArray[np.float32]:
        """One prediction for each row of some files, or of columns given by name.

        A column of one row holds for all rows. The keywords are for files, and mean what
        `--columns`, `--header` and `--quote` do.
        """
    def evaluate(
        self,
        data: str | PathLike[str] | Sequence[str | PathLike[str]],
        *,
        by: str | Sequence[str] = (),
        group: str | None = None,
        max_damaged: float | None = None,
        columns: Sequence[str] | None = None,
        header: bool | str | None = None,
        quote: str | None = None,
    ) -> dict[str, Any]:
        """What `nightjar eval --json` prints for labelled files, under the same options."""
    def encode(self, data: _Columns | _ArrowTable) -> Rows:
        """The columns and numbers that a worker would have read from a file of these values."""
    def embeddings(
        self, column: str, values: Any, *, table: str | None = None
    ) -> NDArray[np.float32]:
        """The vector that scoring reads for each raw value of a column, as (values, width).

        A value of a list column is one item. `table` is for a PyTorch module.
        """
    def lookup(self, matrix: str | int, keys: ArrayLike, as_of: Rows | None = None) -> NDArray[Any]:
        """Values of shape (keys, width), as a pull at the end of training read them.

        `matrix` is a name, or a place in `matrices`.
        With `as_of`, they are from the version that encoded those rows.
        """

def join(program: dict[str, int]) -> Task:
    """Workers call `nightjar.join()`, which gives this a digest of each file of their code."""

def load(model: str | PathLike[str], poll_seconds: float = 0) -> Model:
    """Unless `poll_seconds` is 0, a background thread refreshes the model that often."""

# The rest is for nightjar.torch: see python/src/torch.cc and torch_scoring.cc.

class ModuleJob:
    @property
    def lists_outputs(self) -> bool: ...
    has_levels: bool
    seed: int
    rows_in_flight: int
    weight_unit: float
    id: str
    scheduled_rows: int
    module: str
    def __init__(self, task: Task) -> None: ...
    def statistic(self, index: int, row: NDArray[np.float32]) -> NDArray[np.float32]: ...
    def lists(self, table: int) -> list[int]: ...
    def change_to(self, description: str) -> str | None: ...
    def other_sketch(self, description: str) -> str | None: ...

class Lookup: ...

class ModuleBatch:
    job_id: str
    job: ModuleJob
    base_odds: float
    labels: NDArray[np.float32]
    weights: NDArray[np.float32]
    levels: NDArray[np.float32]
    def __len__(self) -> int: ...
    def numbers(self, index: int) -> NDArray[np.float64]: ...
    def vectors(self, index: int, first: int, count: int) -> NDArray[np.float32]: ...
    def further_labels(self, index: int) -> NDArray[np.float64]: ...
    def slopes(self, first: int, count: int) -> NDArray[np.float32]: ...
    def tensor(self, index: int) -> NDArray[np.float32]: ...
    def lists(self, table: int) -> list[int]: ...
    def lengths(self, table: int, column: int, first: int, count: int) -> NDArray[np.int64]: ...
    def find_columns(self, table: int, columns: list[int], first: int, count: int) -> Lookup: ...
    def find_sequences(
        self, table: int, column: int, first: int, count: int, length: int
    ) -> Lookup: ...
    def gather(self, lookup: Lookup, tensor: NDArray[Any]) -> None: ...
    def scatter(self, lookup: Lookup, tensor: NDArray[Any]) -> None: ...
    def set_margins(self, first: int, outputs: NDArray[np.float32]) -> bool: ...

class PublishedModule:
    job: ModuleJob
    version: int
    def tensor(self, index: int) -> NDArray[np.float32]: ...

def load_module(
    model: str | PathLike[str], poll_seconds: float, make: Callable[[PublishedModule], Any]
) -> Model: ...
def code_of(model: Model) -> Any: ...
def scan_module(
    model: Model,
    data: Any,
    visit: Callable[[PublishedModule, ModuleBatch], None],
    columns: Sequence[str] | None,
    header: bool | str | None,
    quote: str | None,
) -> list[int]: ...
def serve_module(
    model: str | PathLike[str],
    listen: str,
    name: str,
    make: Callable[[PublishedModule], Any],
    wait: Callable[[], None],
) -> None: ...
def train_module(
    task: Task,
    learn: Callable[[ModuleBatch], None],
    score: Callable[[ModuleBatch], None],
    probe: Callable[[], str],
) -> None: ...
def job_rows(task: Task) -> int: ...
def has_fast_bfloat16() -> bool: ...
