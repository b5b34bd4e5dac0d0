#!/usr/bin/python3
"""A cluster's etcd prefix has an "@". An agent must join it by that URL, or by the one that the refusal
advises. --control has a prefix without "@"."""

import socket
import subprocess
import time

from rig import CONTROL, attempt, end, scratch


def free_address():
    with socket.create_server(("127.0.0.1", 0)) as server:
        return f"127.0.0.1:{server.getsockname()[1]}"


with scratch():
    client = free_address()
    store = f"etcd://{client}/ads{'-' if CONTROL else '@'}prod"
    quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
    etcd = ["etcd", "--data-dir", "etcd", "--listen-peer-urls", f"http://{free_address()}"]
    etcd += [
        "--listen-client-urls",
        f"http://{client}",
        "--advertise-client-urls",
        f"http://{client}",
    ]
    children = [subprocess.Popen(etcd, **quiet)]
    try:
        time.sleep(3)
        for url in store, store.replace("@", "%40"):
            result = attempt("agent", "--state", "state", "--cores", 2, "--store", url, seconds=4)
            if result.code is None:
                break
        listing = ["etcdctl", "--endpoints", client, "get", "--prefix", "", "--keys-only"]
        keys = subprocess.run(listing, capture_output=True, text=True, check=False).stdout.split()
        if not keys:
            end(2, "could not judge: the agent wrote no key")
        prefix = store.partition(client)[2]
        end(
            int(not keys[0].startswith(prefix)),
            f"the cluster is at {prefix}; the agent joined {keys[0]}",
        )
    finally:
        for child in children:
            child.kill()
            child.wait()
