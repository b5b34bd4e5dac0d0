#!/usr/bin/python3
"""Version 2 gains the column `ad`, and version 3 drops `slot`. New callers give just what version 3 needs, and one old call
gives what version 1 needs. No call of the new kind may raise while version 4 loads. --control leaves the old call out."""

import contextlib
import fcntl
import glob
import logging
import os
import signal
import threading

from rig import CONTROL, end, must, scratch, train_columns

OLD = {"site": ["s1"], "slot": ["v2"]}
NEW = {"site": ["s1"], "ad": ["v1"]}

with scratch():
    import nightjar

    logging.disable()
    train_columns(1, "slot")
    model = nightjar.load("m")
    train_columns(2, "slot", "ad")
    model.refresh()
    if not CONTROL:
        model.predict(OLD)
    model.predict(OLD | NEW)
    with open("3.csv", "w") as file:
        file.write("click,site,ad\n")
        file.writelines(
            f"{int(i % 7 == 0 and i % 20 > 9)},s{i % 20},v{i % 9}\n" for i in range(30000)
        )
    options = ["--format", "csv", "--label", "click", "--init", "m", "--out", "m"]
    must("train", *options, "--data", "3.csv", "--accept", "all")
    model.refresh()
    if not CONTROL:
        with contextlib.suppress(nightjar.Error):
            model.predict(OLD)
    model.predict(NEW)
    if model.version != 3:
        end(2, f"could not judge: the scorer has version {model.version}")
    with open("4.csv", "w") as file:
        file.write("click,site,ad\n")
        file.writelines(
            f"{int(i % 11 == 0 and i % 20 > 8)},s{i % 20},v{i % 7}\n" for i in range(31000)
        )
    earlier = set(glob.glob("m/parts/*.weights"))
    must("train", *options, "--data", "4.csv", "--accept", "all")
    # A lease holds the load up when it opens the new weights, until 100 calls have been made.
    signal.signal(signal.SIGIO, signal.SIG_IGN)
    leases = [os.open(path, os.O_RDONLY) for path in set(glob.glob("m/parts/*.weights")) - earlier]
    for lease in leases:
        fcntl.fcntl(lease, fcntl.F_SETLEASE, fcntl.F_WRLCK)
    loading = threading.Thread(target=model.refresh)
    loading.start()
    calls, held_calls, errors = 0, 0, []
    while loading.is_alive():
        calls += 1
        held_calls += any(fcntl.fcntl(lease, fcntl.F_GETLEASE) != fcntl.F_WRLCK for lease in leases)
        while held_calls > 100 and leases:
            os.close(leases.pop())
        try:
            model.predict(NEW)
        except nightjar.Error as error:
            errors.append(error)
    if leases and not errors:
        end(2, "could not judge: the load was not held up")
    end(int(bool(errors)), f"{len(errors)} of {calls} calls raised during the load {errors[:1]}")
