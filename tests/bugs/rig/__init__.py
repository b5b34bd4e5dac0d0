"""What the scripts of tests/bugs share. They import all of it from here."""

# ruff: noqa: F401

from .answers import (
    ask,
    ask_status,
    await_rows,
    await_successor,
    counts,
    dump,
    key,
    predict,
    replacements,
    report,
    rows,
    seconds_until_all_advance,
    status,
    steps_of,
    train,
    versions,
)
from .faults import apply_brake, faulty_storage, interrupt_at_rename, release_brake
from .loopback import Etcd, agent, agents, cluster, linked_cluster
from .machines import Machines
from .old_night import follow_old_night, unpack_old_night
from .places import BUILD, FOLDER, NIGHTJAR, PYARROW_PYTHON, ROOT, STORAGE_SH, path, scratch, write
from .processes import (
    ENV,
    allow_commands,
    attempt,
    call,
    clock,
    finish,
    free_port,
    last_line,
    must,
    outcome,
    preload,
    run,
    run_worker,
    said,
    signal_all,
    spawn,
    start,
    start_worker,
    stop,
    until,
    wait_for,
)
from .publications import HeldPublication
from .series import flip_middle_bit, train_hour, weights_files
from .storage import S3, Nginx, Proxy, Server
from .tenants import Tenants
from .timed_logs import TimedSeries, as_dates, as_times, daily_cycle, judge_calibration
from .verdicts import CONTROL, CannotJudge, begin, conclude, end, give_up, main, need_pyarrow
from .workloads import (
    COUNTER,
    clicks,
    counted,
    days,
    log_loss,
    named,
    night,
    nights,
    numbered_rows,
    sigmoid,
    ticking_job,
    train_columns,
    write_csv,
    write_rows,
)
