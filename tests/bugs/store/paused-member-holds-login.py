#!/usr/bin/python3
"""One of three etcd members freezes just as `train` sends it the password. The other two are well, so the
job must run. --control freezes it one request earlier."""

import contextlib
import signal
import socket
import subprocess
import threading
import time

import rig
from rig import CONTROL, CannotJudge, main

USERS = """user add root:pw; role add root; user grant-role root root; user add nj:pw; role add nj;
user grant-role nj nj; role grant-permission nj readwrite /nightjar/ --prefix; auth enable"""


def case():
    etcd = rig.Etcd(3)
    members = etcd.addresses
    for words in USERS.split(";"):
        command = ["etcdctl", "--endpoints", members[0], *words.split()]
        if subprocess.run(command, capture_output=True, check=False).returncode:
            raise CannotJudge("could not switch passwords on")
    rig.agents("etcd://nj:pw@" + ",".join(members), 3)
    rig.days(1, 20000)
    frozen = []

    def copy(source, target, index):  # The proxy passes on every byte. It only times the signal.
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if not frozen and (b"POST /v3/" if CONTROL else b"/auth/authenticate") in data:
                    frozen.append(index)
                    etcd.members[index].send_signal(signal.SIGSTOP)
                target.sendall(data)
            target.shutdown(socket.SHUT_WR)

    def accept(listener, index):
        while True:
            near = listener.accept()[0]
            far = socket.create_connection(("127.0.0.1", int(members[index].split(":")[1])))
            for ends in (near, far), (far, near):
                threading.Thread(target=copy, args=(*ends, index), daemon=True).start()

    proxies = []
    for index in range(3):
        listener = socket.create_server(("127.0.0.1", 0))
        proxies.append(f"127.0.0.1:{listener.getsockname()[1]}")
        threading.Thread(target=accept, args=(listener, index), daemon=True).start()

    began = time.time()
    words = ["--data", "days/1/train", "--format", "criteo", "--out", "model", "--deadline", "40s"]
    train = rig.run("train", *words, "--store", "etcd://nj:pw@" + ",".join(proxies))
    if not frozen:
        raise CannotJudge("no member was frozen")
    return (
        train.code != 0,
        f"train exited {train.code} after {time.time() - began:.0f} s: {train.last}",
    )


main(case)
