"""An etcd and agents on loopback."""

import os
import shutil
import urllib.request

from .answers import ask
from .places import path
from .processes import free_port, must, spawn, start, until


def _identity(name, folder, peer, peers):
    """The options that starting a member and restoring it share."""
    cluster = ["--initial-advertise-peer-urls", f"http://{peer}", "--initial-cluster", peers]
    return ["--name", name, "--data-dir", folder, *cluster]


def etcd_command(name, folder, client, peer, peers):
    urls = ["--listen-client-urls", f"http://{client}", "--listen-peer-urls", f"http://{peer}"]
    urls += ["--advertise-client-urls", f"http://{client}"]
    return ["etcd", *_identity(name, folder, peer, peers), *urls]


def await_etcd(address):
    def healthy():
        try:
            return b"true" in urllib.request.urlopen(f"http://{address}/health", timeout=2).read()
        except OSError:
            return False

    until(healthy, 30, "etcd", every=0.1)


def agent(store, name, *more, cores=2):
    return start("agent", "--store", store, "--state", path(name), "--cores", cores, *more)


def agents(store, count, *more, prefix="agent"):
    """Returns once the store lists them."""
    before = len(ask("agents", store) or [])
    started = [agent(store, f"{prefix}{n}", *more) for n in range(count)]
    until(lambda: len(ask("agents", store) or []) >= before + count, 40, "the agents", every=0.1)
    return started


class Etcd:
    def __init__(self, members=1):
        self.addresses = [f"127.0.0.1:{free_port()}" for _ in range(members)]
        self.peers = [f"127.0.0.1:{free_port()}" for _ in range(members)]
        self.cluster = ",".join(f"m{n}=http://{peer}" for n, peer in enumerate(self.peers))
        self.url = "etcd://" + ",".join(self.addresses)
        self.start()

    def start(self):
        self.members = [
            spawn(etcd_command(f"m{n}", path(f"etcd{n}"), address, self.peers[n], self.cluster))
            for n, address in enumerate(self.addresses)
        ]
        for address in self.addresses:
            await_etcd(address)

    def save(self, name, *login):
        must("--endpoints", self.addresses[0], *login, "snapshot", "save", name, program="etcdctl")

    def restore(self, name):
        """Of a single member. Without a name, etcd comes back empty."""
        self.members[0].kill()
        shutil.rmtree(path("etcd0"))
        if name:
            identity = _identity("m0", path("etcd0"), self.peers[0], self.cluster)
            must("snapshot", "restore", name, *identity, program="etcdctl")
        self.start()

    def link(self):
        """A process that relays to etcd, to be paused or killed, and the store's URL through it."""
        port = free_port()
        listen = f"TCP-LISTEN:{port},bind=127.0.0.1,fork,reuseaddr,nodelay"
        relay = spawn(["socat", listen, f"TCP:{self.addresses[0]},nodelay"])
        url = f"etcd://127.0.0.1:{port}"
        until(lambda: ask("agents", url) is not None, 30, "the link to etcd")
        return relay, url

    def agent(self, name, *more):
        return agent(self.url, name, *more, cores=1)

    def agents(self, count, *more):
        """Agents of one core, which may not be listed yet."""
        first = self.agent("a0", *more)
        # The first agent makes the secret if the script has removed it.
        until(lambda: os.path.exists(path("secret")), 10, "the secret")
        return [first] + [self.agent(f"a{n}", *more) for n in range(1, count)]


def linked_cluster(roles):
    """The store's URL, an agent for each of `roles`, and the link by which the first reaches etcd."""
    etcd = Etcd()
    link, linked = etcd.link()
    started = [
        agent(etcd.url if n else linked, f"agent{n}", "--roles", own) for n, own in enumerate(roles)
    ]
    return etcd.url, started, link


def cluster():
    """Starts three agents that offer all of the machine's cores. Returns the options to use them."""
    store = Etcd().url
    for n in range(3):
        start("agent", "--store", store, "--state", path(f"agent{n}"), "--drain-seconds", 1)
    return ["--store", store, "--agents", 3]
