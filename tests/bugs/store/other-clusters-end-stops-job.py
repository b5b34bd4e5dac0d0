#!/usr/bin/python3
"""Two clusters share a machine, the default secret and a --ports range. While A has no master, B's master takes
its port, and B's job ends while etcd answers slowly. When A's master is back, A's job must go on.
--control gives B other ports."""

import socket
import threading
import time

import rig
from rig import CONTROL, main, until


def slow_proxy(target, delay):
    listener = socket.create_server(("127.0.0.1", 0))

    def pump(source, sink, upward):
        try:
            while data := source.recv(1 << 16):
                time.sleep(delay[0] if upward and data.startswith(b"POST") else 0)
                sink.sendall(data)
        except OSError:
            pass
        source.close()
        sink.close()

    def serve():
        while True:
            client = listener.accept()[0]
            server = socket.create_connection(("127.0.0.1", int(target.split(":")[1])))
            threading.Thread(target=pump, args=(client, server, True), daemon=True).start()
            threading.Thread(target=pump, args=(server, client, False), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def ports_in_use():
    def answers(port):
        with socket.socket() as probe:
            return probe.connect_ex(("127.0.0.1", port)) == 0

    return [port for port in (23100, 23101) if answers(port)]


def case():
    rig.days(2, 100000)
    etcd, delay = rig.Etcd().addresses[0], [0]
    a, b = f"etcd://{etcd}/a", f"etcd://{etcd}/b"
    own = ["--roles", "master", "--ports", "23100-23101"]
    boss = rig.agents(a, 1, *own, prefix="a-master")[0]
    rig.agents(a, 3, "--roles", "server,worker", prefix="a")
    common = ["--format", "criteo", "--step-rows", 10, "--workers", 2, "--epochs", 50]
    rig.start("train", "--data", "days/1/train", "--out", "model-a", "--store", a, *common)
    rig.await_rows(a, 10000)
    # A master picks its port at random, so B gets only the ports that A has had.
    ports = ports_in_use()
    boss.kill()
    until(lambda: not ports_in_use(), 40, "A's ports to be free", every=0.1)
    # A delegate holds its port for as long as it runs, so B's can start only now.
    other = rig.agents(
        f"etcd://{slow_proxy(etcd, delay)}/b",
        1,
        "--roles",
        "master",
        "--ports",
        "23110-23111" if CONTROL else f"{ports[0]}-{ports[-1]}",
        prefix="b-master",
    )[0]
    rig.agents(b, 3, "--roles", "server,worker", prefix="b")
    rig.start("train", "--data", "days/2/train", "--out", "model-b", "--store", b, *common)
    rig.await_rows(b)
    until(lambda: CONTROL or ports_in_use() == ports, 40, "B to take A's ports", every=0.1)
    delay[0] = 0.5
    rig.must("cancel", "--store", b)
    delay[0] = 0
    time.sleep(2)
    other.kill()
    rig.agent(a, "a-master0", *own)
    until(lambda: rig.ask("status", a), 40, "A's master", every=0.1)
    time.sleep(10)
    before = until(lambda: rig.ask("status", a), 40, "A's status", every=0.1)
    end = time.monotonic() + 60
    while time.monotonic() < end:
        now = rig.ask("status", a) or before
        if now["rows_trained"] > before["rows_trained"]:
            return False, "A's job went on"
        time.sleep(1)
    return True, (
        f"70 s after A's master came back, with all agents up, its job is {now['state']} "
        f"at {now['rows_trained']} rows: {now['explanation']}"
    )


main(case)
