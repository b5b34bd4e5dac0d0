#!/usr/bin/python3
"""One reply of etcd, to the write that submits the job, is held back; the write took effect. The command must
follow its job, and not exit 1 while that job trains and publishes. --control holds nothing back."""

import base64
import socket
import threading

import rig
from rig import CONTROL, CannotJudge, main, until


def proxy(target, held):
    """Forwards to etcd, but never answers the first swap that stores a job in the `current` key."""
    listener = socket.create_server(("127.0.0.1", 0))
    key = base64.b64encode(b"/nightjar/current")

    def pump(source, sink, state, upward):
        try:
            while data := source.recv(1 << 16):
                if (
                    upward
                    and not CONTROL
                    and not held
                    and key in data
                    and b"request_put" in data
                    and b'"value":""' not in data
                ):
                    held.append(True)
                    state["mute"] = True
                if upward or not state.get("mute"):
                    sink.sendall(data)
        except OSError:
            pass
        source.close()
        sink.close()

    def serve():
        while True:
            client, state = listener.accept()[0], {}
            server = socket.create_connection(("127.0.0.1", int(target.split(":")[1])))
            threading.Thread(target=pump, args=(client, server, state, True), daemon=True).start()
            threading.Thread(target=pump, args=(server, client, state, False), daemon=True).start()

    threading.Thread(target=serve, daemon=True).start()
    return f"127.0.0.1:{listener.getsockname()[1]}"


def case():
    rig.days(2, 80000)
    members = rig.Etcd(3).addresses
    store = "etcd://" + ",".join(members)
    rig.agents(store, 3)
    common = ["--format", "criteo", "--workers", 2, "--step-rows", 10]
    rig.start("train", "--data", "days/2/train", "--out", "other", "--store", store, *common)
    rig.await_rows(store)
    held = []
    proxied = "etcd://" + ",".join(proxy(member, held) for member in members)
    p = rig.run("train", "--data", "days/1/train", "--out", "model", "--store", proxied, *common)
    if not CONTROL and not held:
        raise CannotJudge("no reply was held back")
    if p.code == 0:
        return False, "the command followed its job, and exited 0"
    until(lambda: not rig.ask("jobs", store), 90, "the job's end", every=0.1)
    return True, (
        f"the queued command exited {p.code} ({p.last}); "
        f"its job {'then published' if rig.report('model') else 'published nothing'}"
    )


main(case)
