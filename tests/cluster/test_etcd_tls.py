"""The etcd client against each release of etcd: guarded, slow, full, absent or set up wrongly."""

import contextlib
import http.client
import http.server
import json
import signal
import threading
import time
from base64 import b64encode
from pathlib import Path

import pytest
from guarded_etcd import PASSWORD, GuardedEtcd
from harness import Etcd, flags, free_ports, wait_until

ETCD_3_5 = Path(__file__).parents[2] / ".tools/etcd-3.5/usr/bin"


@pytest.fixture(autouse=True, params=["3.4", "3.5"])
def release(request, lab):
    if request.param == "3.5":
        if not ETCD_3_5.exists():
            pytest.skip("./dev test fetches etcd 3.5")
        lab.env["PATH"] = f"{ETCD_3_5}:{lab.env['PATH']}"
    (lab.folder / "shared-secret").write_text("the cluster's secret")


@pytest.fixture
def guarded(lab):
    return GuardedEtcd(lab)


@pytest.mark.parametrize("login", ["none", "file", "url"])
def test_every_command_works_and_a_job_outlives_a_restart_of_etcd(
    lab, brake, guarded, counted, login
):
    options = guarded.options
    if login != "none":
        guarded.demand_passwords()
    if login == "file":
        options["store_login"] = "login"
    if login == "url":
        options["store"] = f"etcds://alice:{PASSWORD}@{guarded.address}"
    for i in range(3):
        lab.agent(name=f"machine-{i}", **options)
    job = lab.train(**counted.slow_options(agents=3, **options))
    job.where = flags(**options)
    job.wait_for_progress()
    assert len(json.loads(lab.run("agents", "--json", *job.where).stdout)) == 3
    assert "running" in lab.run("jobs", *job.where).stdout
    lab.run("cancel", *job.where)
    assert job.process.wait() == 130

    job = lab.train(**counted.slow_options(**options))
    wait_until(lambda: "Resuming" in job.process.output, "the job")
    guarded.process.kill()  # It forgets every token.
    guarded.start()
    counted.check(job)
    assert len(json.loads(lab.run("agents", "--json", *flags(**options)).stdout)) == 3
    for path in lab.folder.rglob("*.log"):
        assert "sesame" not in path.read_text(errors="replace"), path


def test_each_mistake_is_named(lab, guarded):
    guarded.demand_passwords()
    (lab.folder / "typo").write_text("alice:sesame")
    plain = {"store": f"etcd://{guarded.address}"}
    for mistake, message in [
        ({"store_ca": "other.crt"}, "--store-ca"),
        ({"store_ca": "absent.crt"}, "absent.crt"),
        ({"store_cert": None, "store_key": None}, "--store-cert"),
        ({"store_cert": "other.crt", "store_key": "other.key"}, "--store-cert"),
        ({"store_key": "other.key"}, "--store-key"),
        ({"store_cert": "named.crt", "store_key": "named.key"}, "common name"),
        ({"store_login": None}, "--store-login"),
        ({"store_login": "typo"}, "authentication failed"),
        ({"store": guarded.options["store"] + "/elsewhere"}, "permission denied"),
        (plain, "etcds://"),
    ]:
        words = flags(**guarded.options | {"store_login": "login"} | mistake)
        for command in ["jobs"], ["agent", "--state", "machine", "--roles", "worker"]:
            done = lab.run(*command, *words, check=False)
            assert done.returncode != 0 and message in done.stderr, (mistake, done.stderr)


def test_a_process_logs_in_once_and_once_more_when_etcd_forgets(lab, guarded):
    guarded.demand_passwords()
    lab.agent(name="machine", store_login="login", **guarded.options)
    for _ in range(2):
        wait_until(lambda: guarded.logins() > 0, "a login")
        time.sleep(3)
        assert guarded.logins() == 1
        guarded.process.kill()
        guarded.start()


def connections_to(address):
    """Those that the server has, also if their client has gone."""
    port = f":{int(address.rpartition(':')[2]):04X}"
    rows = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
    return sum(row[1].endswith(port) and row[3] in ("01", "08") for row in rows)


def test_a_stalled_etcd_gets_one_connection_from_a_process(lab, etcd):
    address = etcd.url.removeprefix("etcd://")
    etcd.members[0].signal(signal.SIGSTOP)
    before = connections_to(address)
    lab.agent(etcd.url, "machine")
    wait_until(lambda: connections_to(address) > before, "the agent")
    time.sleep(8)  # Longer than a call lasts.
    assert connections_to(address) == before + 1


def test_train_waits_out_an_outage_at_submission(lab, etcd, counted):
    etcd.members[0].kill()
    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    wait_until(lambda: "Waiting for the store" in job.process.output, "train to wait")
    etcd.start_member(0)
    for i in range(3):
        lab.agent(etcd.url, f"machine-{i}")
    counted.check(job)


@pytest.mark.parametrize("mistake", ["gateway off", "gateway on its own port"])
def test_a_port_without_the_gateway_is_named(lab, request, mistake):
    client, peer, own = (f"http://127.0.0.1:{port}" for port in free_ports(3))
    if mistake == "gateway off":
        option = "--enable-grpc-gateway=false"
    elif request.node.callspec.params["release"] == "3.4":
        pytest.skip("etcd 3.4.23 has no such option")
    else:
        option = f"--listen-client-http-urls={own}"
    urls = flags(listen_client_urls=client, advertise_client_urls=client, listen_peer_urls=peer)
    member = lab.start("etcd", "--data-dir", "etcd-0", option, *urls)
    wait_until(lambda: "serving" in member.output, "etcd")
    done = lab.run("jobs", "--store", client.replace("http", "etcd"), check=False)
    assert done.returncode != 0 and "JSON gateway" in done.stderr, done.stderr


def post(address, path, body):
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", path, body)
        return connection.getresponse().read()


class RecentEtcd(http.server.BaseHTTPRequestHandler):
    """Refuses what etcd 3.5.28 refuses all but root: maintenance, and the list of leases."""

    def do_POST(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        reply = post(self.server.upstream, self.path, body)
        if self.path.endswith("/leases") or "/maintenance/" in self.path:
            reply = b'{"code": 7, "message": "etcdserver: permission denied"}'
        self.send_response(200)
        self.end_headers()
        self.wfile.write(reply)


@contextlib.contextmanager
def recent_etcd(etcd):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RecentEtcd) as recent:
        recent.upstream = etcd.url.removeprefix("etcd://")
        threading.Thread(target=recent.serve_forever, daemon=True).start()
        yield f"etcd://127.0.0.1:{recent.server_port}"
        recent.shutdown()


def test_a_full_etcd_is_named_to_a_user_who_is_not_root(lab, brake, counted):
    lab.env["ETCD_QUOTA_BACKEND_BYTES"] = "1000000"
    etcd = Etcd(lab)
    for i in range(3):
        lab.agent(etcd.url, f"machine-{i}")
    lab.train(**counted.slow_options(store=etcd.url, agents=3)).wait_for_progress()
    large = {"key": b64encode(b"/other").decode(), "value": b64encode(bytes(1_100_000)).decode()}
    assert b"exceeded" in post(etcd.url.removeprefix("etcd://"), "/v3/kv/put", json.dumps(large))
    with recent_etcd(etcd) as store:
        assert "alarm disarm" in lab.run("status", "--store", store, check=False).stderr


def test_live_agents_are_known_without_the_list_of_leases(lab, etcd):
    address = etcd.url.removeprefix("etcd://")

    def ask(store):
        return lab.run("agents", "--json", "--store", store)

    agents = [lab.agent(etcd.url, name) for name in "ab"]
    with recent_etcd(etcd) as store:
        wait_until(lambda: len(json.loads(ask(store).stdout)) == 2, "the agents")
        for agent in agents:
            agent.kill()  # The lease of their record lasts two minutes.
        assert "no agent that may run the master answers" in ask(store).stderr
        (lease,) = json.loads(post(address, "/v3/kv/lease/leases", "{}"))["leases"]
        post(address, "/v3/kv/lease/revoke", json.dumps(lease))
        assert (json.loads(ask(store).stdout), ask(store).stderr) == ([], "")
