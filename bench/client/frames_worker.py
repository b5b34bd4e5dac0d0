"""The Python side of python_vs_cpp.py: frames_worker.py KEYS_FILE KEYS_IN_STEP RESULT_FILE"""

import sys
import time
from pathlib import Path

import numpy as np

import nightjar

task = nightjar.join()
size = Path(sys.argv[1]).stat().st_size // task.job.workers
steps = np.fromfile(sys.argv[1], np.uint64, size // 8, offset=task.id * size)
steps = steps.reshape(-1, int(sys.argv[2]))
ones = np.ones((steps.shape[1], task.job.matrices[0].width), dtype=np.float32)

start, cpu_start = time.monotonic(), time.process_time()
keys = task.route(0, steps[0])
pulled = task.pull([keys])
for step in range(len(steps)):
    following = task.route(0, steps[(step + 1) % len(steps)])
    pulled.wait()
    task.push(keys, ones)
    pulled = task.pull([following], ahead=1)
    task.commit()
    keys = following
task.wait_until_saved(len(steps) - 1)
if task.id == 0:
    Path(sys.argv[3]).write_text(f"{time.monotonic() - start} {time.process_time() - cpu_start}")
task.finish()
