#!/usr/bin/env python3
"""Measures what a crowd of agents costs etcd when it starts, idles and recovers, on one machine.

Three members, with TLS and a password, get one core each. Their logins and CPU time hold on any
machine. The times include starting the agents; rig.py measures those on separate machines.
"""

import argparse
import json
import os
import re
import ssl
import sys
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "tests/cluster"))
from guarded_etcd import demand_passwords  # noqa: E402
from harness import Lab, Process, flags, free_ports, wait_until  # noqa: E402
from machines import temporary_lab  # noqa: E402
from rig_machine import cpu_seconds, write_keys  # noqa: E402


class Crowd:
    def __init__(self, lab: Lab, size: int, masters: int, bcrypt_cost: int) -> None:
        self.lab, self.size, self.masters, self.bcrypt_cost = lab, size, masters, bcrypt_cost
        write_keys(lab.folder, ["127.0.0.1"])
        ports = free_ports(9)
        self.clients, self.peers, self.seeds = ports[:3], ports[3:6], ports[6:]
        self.store = "etcds://" + ",".join(f"127.0.0.1:{port}" for port in self.clients)
        files = {"ca": "ca.crt", "cert": "client.crt", "key": "client.key", "login": "login"}
        self.access = {f"store_{name}": file for name, file in files.items()}
        self.access["secret_file"] = "secret"
        tls = ssl.create_default_context(cafile=lab.folder / "ca.crt")
        tls.load_cert_chain(lab.folder / "client.crt", lab.folder / "client.key")
        handlers = urllib.request.ProxyHandler({}), urllib.request.HTTPSHandler(context=tls)
        self.opener = urllib.request.build_opener(*handlers)
        self.members = [self.start_member(index) for index in range(3)]
        wait_until(lambda: all("serving client" in one.output for one in self.members), "etcd")
        url = f"https://127.0.0.1:{self.clients[0]}/v3/"
        demand_passwords(
            lambda path, **body: self.opener.open(url + path, json.dumps(body).encode())
        )
        self.agents: list[Process] = []

    def start_member(self, index: int) -> Process:
        peers = [f"http://127.0.0.1:{port}" for port in self.peers]
        client = f"https://127.0.0.1:{self.clients[index]}"
        options = flags(
            name=f"m{index}",
            listen_client_urls=client,
            advertise_client_urls=client,
            listen_peer_urls=peers[index],
            initial_advertise_peer_urls=peers[index],
            initial_cluster=",".join(f"m{i}={peer}" for i, peer in enumerate(peers)),
            cert_file="etcd.crt",
            key_file="etcd.key",
            trusted_ca_file="ca.crt",
            client_cert_auth=True,
            bcrypt_cost=self.bcrypt_cost,
        )
        core = sorted(os.sched_getaffinity(0))[-1 - index]
        return self.lab.start("taskset", "--cpu-list", core, "etcd", *options)

    def start_agents(self, name: str, join: bool) -> None:
        """Agents of one name share their folders, and so remember the cluster."""
        seeds = ",".join(f"127.0.0.1:{port}" for port in self.seeds) if join else None
        for index in range(self.size):
            roles = "master,worker" if index < self.masters else "worker"
            ports = f"{self.seeds[index]}-{self.seeds[index]}" if index < 3 else None
            options = self.access | {"roles": roles, "ports": ports, "join": seeds}
            self.agents.append(self.lab.agent(self.store, f"{name}-{index}", **options))

    def kill(self, agents: list[Process]) -> None:
        for agent in agents:
            agent.kill()
        self.agents = [agent for agent in self.agents if agent not in agents]

    def all_are_listed(self) -> bool:
        time.sleep(0.5)  # Each question is a login.
        done = self.lab.run(
            "agents", "--json", *flags(store=self.store, **self.access), check=False
        )
        return done.returncode == 0 and len(json.loads(done.stdout)) == len(self.agents)

    def logins(self) -> float:
        pattern = '^grpc_server_started_total{grpc_method="Authenticate".*} (.*)'
        pages = [self.opener.open(f"https://127.0.0.1:{port}/metrics") for port in self.clients]
        return sum(
            float(n) for page in pages for n in re.findall(pattern, page.read().decode(), re.M)
        )

    def measure(self, what: str, action: Callable[[], object]) -> None:
        pids = [member.pid for member in self.members]
        logins, cpu, start = self.logins(), cpu_seconds(pids), time.monotonic()
        action()
        acted = time.monotonic() - start
        wait_until(self.all_are_listed, "every agent")
        print(
            f"{what}: all listed after {time.monotonic() - start:.1f} s ({acted:.1f} s to act), "
            f"{self.logins() - logins:.0f} logins, {cpu_seconds(pids) - cpu:.1f} CPU-seconds",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--agents", type=int, default=1000)
    parser.add_argument("--masters", type=int, default=1000, help="those that may run the master")
    parser.add_argument("--bcrypt-cost", type=int, default=4, help="etcd's own default is 10")
    parser.add_argument("--join", action="store_true", help="agents are given three others")
    options = parser.parse_args()
    with temporary_lab() as lab:
        crowd = Crowd(lab, options.agents, options.masters, options.bcrypt_cost)
        crowd.measure("new agents", lambda: crowd.start_agents("a", options.join))
        crowd.measure("idle for 20 s", lambda: time.sleep(20))
        if options.masters > 3:
            seated = [agent for agent in crowd.agents if "delegate" in agent.output]
            crowd.measure(f"{len(seated)} delegates killed", lambda: crowd.kill(seated))
            time.sleep(5)
        crowd.kill(crowd.agents)
        crowd.measure("started again", lambda: crowd.start_agents("a", options.join))
        crowd.kill(crowd.agents)
        crowd.measure("all replaced by new ones", lambda: crowd.start_agents("b", options.join))


if __name__ == "__main__":
    main()
