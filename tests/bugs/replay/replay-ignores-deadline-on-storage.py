#!/usr/bin/python3
"""The model's web server accepts connections and answers nothing. `replay --deadline 2s` must end about
10 s after its deadline. --control gives `train` the same folder and deadline instead."""

import socket
import time

import rig
from rig import CONTROL, main


def case():
    rig.days(1, 2000)
    with socket.create_server(("127.0.0.1", 0), backlog=64) as server:
        model = f"http://127.0.0.1:{server.getsockname()[1]}/m"
        train = ["train", "--data", "days/1/train", "--format", "criteo", "--init", model]
        words = [*train, "--out", model] if CONTROL else ["replay", model, 1]
        began = time.monotonic()
        command = rig.start(*words, "--deadline", "2s")
        while command.code is None and time.monotonic() < began + 45:
            time.sleep(0.2)
        took = time.monotonic() - began
        end = "still runs" if command.code is None else f"exited {command.code}"
        return took > 25, f"{words[0]} --deadline 2s {end} after {took:.0f} s: {command.last}"


main(case)
