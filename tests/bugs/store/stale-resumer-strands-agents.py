#!/usr/bin/python3
"""One read of etcd is slow for a command that resumes a cancelled job, and it loses its place in the queue.
Another resumes the job, which is cancelled again. Its master dies before etcd hears that the job has ended,
and the read is answered. The job must end or train on. --control kills the slow command first."""

import base64
import os
import re
import signal
import socket
import threading
import time

import rig
from rig import CONTROL, main, until


def proxy(target, passes):
    """Forwards to etcd, and closes a connection whose request `passes` refuses."""
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, test):
        try:
            while (data := source.recv(1 << 16)) and test(data):
                sink.sendall(data)
            source.shutdown(socket.SHUT_RDWR)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    def serve():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", int(target.split(":")[1])))
            threading.Thread(target=pump, args=(client, server, passes), daemon=True).start()
            threading.Thread(target=pump, args=(server, client, bool), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"etcd://127.0.0.1:{listener.getsockname()[1]}"


def keys(data):
    return [base64.b64decode(key) for key in re.findall(rb'"key":"([^"]*)"', data)]


def case():
    rig.days(1, 200000)
    member = rig.Etcd().addresses[0]
    store = "etcd://" + member
    cut, lost, paused, awake = (threading.Event() for _ in range(4))

    def from_agents(data):
        if cut.is_set() and b"request_put" in data and b"/nightjar/current" in keys(data):
            lost.set()
            return False
        return True

    def from_command(data):
        if any(key.endswith(b"/master") for key in keys(data)):
            paused.set()
            awake.wait(100)
        return True

    rig.agents(proxy(member, from_agents), 3)
    command = [
        "train",
        "--data",
        "days/1/train",
        "--format",
        "criteo",
        "--out",
        "model",
        "--workers",
        2,
        "--step-rows",
        2,
    ]
    first = rig.start(*command, "--store", store)
    rows = rig.await_rows(store)["rows_trained"]
    rig.must("cancel", "--store", store)
    first.wait()
    stale = rig.start(*command, "--store", proxy(member, from_command))
    until(paused.is_set, 40, "the pause", every=0.1)
    rig.must(
        "cancel", rig.ask("jobs", store)[0]["job"], "--store", store
    )  # Its place in the queue.
    rig.start(*command, "--store", store)
    master = rig.await_rows(store, rows)["master"]["pid"]
    cut.set()
    cancel = rig.start("cancel", "--store", store)
    until(lost.is_set, 40, "the job's end", every=0.1)
    cancel.kill()
    os.kill(master, signal.SIGKILL)
    if CONTROL:
        stale.kill()
    awake.set()
    time.sleep(1)
    cut.clear()
    time.sleep(8)
    before = rig.ask("status", store) or {}
    time.sleep(1 if CONTROL else 45)
    after = rig.ask("status", store) or {}
    stuck = after.get("state") in (None, "starting", "running") and after.get(
        "rows_trained"
    ) == before.get("rows_trained")
    return (
        stuck,
        f"the job is {after.get('state')}, and went from {before.get('rows_trained')} to {after.get('rows_trained')} rows",
    )


main(case)
