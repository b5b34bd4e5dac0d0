#!/usr/bin/python3
"""An agent joins an etcd that is open to all, beyond loopback, if it has any login or certificate.

The operator made a user, but never ran `etcdctl auth enable`. Or nobody asks for the agent's
certificate. Whoever reaches that etcd can delete a job's records, so the agent must refuse it.
Once the credential is demanded, the agent must join.

--control: only the guarded cases.
"""

import os

import rig

HOST = "10.7.0.1"  # On this script's own loopback device.


def case():
    os.environ.pop("NIGHTJAR_ALLOW_OPEN_STORE", None)
    rig.call("ip", "address", "add", f"{HOST}/32", "dev", "lo")
    etcd = rig.Etcd().addresses[0]
    issue = "req -x509 -newkey rsa:2048 -nodes -keyout key -out cert -subj /CN=both -addext"
    rig.must(*issue.split(), f"subjectAltName=IP:{HOST}", program="openssl")
    tls = "fork,cert=cert,key=key,cafile=cert"
    doors = {2001: "TCP-LISTEN:2001,fork"}
    doors |= {2002 + asks: f"OPENSSL-LISTEN:{2002 + asks},{tls},verify={asks}" for asks in (0, 1)}
    for port, door in doors.items():
        rig.spawn(["socat", door, f"TCP:{etcd}"])
        rig.until(lambda port=port: rig.processes.listens(port), 60, "a proxy")
    wrong = []

    def expect(joins, name, store, *more):
        if rig.CONTROL and not joins:
            return
        agent = rig.agent(f"{store}/{name}", name, *more)
        rig.until(
            lambda: agent.code is not None or rig.ask("agents", f"{store}/{name}", *more),
            120,
            name,
            0.2,
        )
        if agent.code != (None if joins else 2) or not (joins or "--allow-open-store" in agent.err):
            wrong.append(f"{name}: exit {agent.code}: {agent.last}")
        agent.kill()

    def etcdctl(*words):
        rig.must("--endpoints", etcd, "--command-timeout", "60s", *words, program="etcdctl")

    files = ["--store-ca", "cert", "--store-cert", "cert", "--store-key", "key"]
    expect(False, "unasked-certificate", f"etcds://{HOST}:2002", *files)
    expect(True, "demanded-certificate", f"etcds://{HOST}:2003", *files)
    etcdctl("user", "add", "root:sesame")
    expect(False, "unasked-password", f"etcd://root:sesame@{HOST}:2001")
    etcdctl("user", "grant-role", "root", "root")
    etcdctl("auth", "enable")
    expect(True, "demanded-password", f"etcd://root:sesame@{HOST}:2001")
    return bool(wrong), "; ".join(
        wrong
    ) or "the agent joined only where its credential was demanded"


rig.main(case)
