#!/usr/bin/python3
"""A Python worker with a long line of imported names never joins.

Kind: stall
--control: the same names are in parentheses.
"""

import rig

NAMES = """abs, add, all, any, arange, argmax, argsort, array, asarray, bincount, clip, concatenate, cumsum,
dot, einsum, empty, exp, float32, full, int64, isnan, log, log1p, maximum, mean, minimum, ones, outer,
repeat, sign, sqrt, stack, tanh, uint64, unique, where, zeros""".replace("\n", " ")
WORKER = f"""
from numpy import {f"({NAMES})" if rig.CONTROL else NAMES}
import nightjar
import pytest  # Any installed package.
task = nightjar.join()
task.push(task.route(0, [1]), [1])
task.commit()
task.finish()
"""
rig.write("job.toml", '[[matrix]]\nname = "counts"\nrule = "count"\n')
job = rig.run_worker(WORKER, "--workers", 1, "--out", "m", seconds=30)
if job.code not in (0, None):
    raise rig.CannotJudge(rig.said(job))
rig.end(job.code is None, f"a job of one step, after at most 30 s: exit {job.code}")
