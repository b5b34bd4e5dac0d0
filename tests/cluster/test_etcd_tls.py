"""Every command against a guarded etcd."""

import contextlib
import http.client
import http.server
import json
import threading

import pytest
from guarded_etcd import PASSWORD, GuardedEtcd
from harness import flags, wait_until


@pytest.fixture
def guarded(lab):
    return GuardedEtcd(lab)


@pytest.mark.parametrize("login", ["none", "file", "url"])
def test_every_command_works_and_a_job_outlives_a_restart_of_etcd(lab, guarded, counted, login):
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
    wait_until(lambda: guarded.watchers() == 6, "every agent to watch the job and the notice again")
    for path in lab.folder.rglob("*.log"):
        assert "sesame" not in path.read_text(errors="replace"), path


def test_each_mistake_is_named(lab, guarded):
    guarded.demand_passwords()
    (lab.folder / "shared-secret").write_text("the cluster's secret")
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


def post(address, path, body):
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", path, body)
        return connection.getresponse().read()


class RecentEtcd(http.server.BaseHTTPRequestHandler):
    """Refuses the list of leases, as etcd does from 3.5.28 on if one holds another user's key."""

    def do_POST(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        reply = post(self.server.upstream, self.path, body)
        if self.path.endswith("/leases"):
            reply = b'{"code": 7, "message": "etcdserver: permission denied"}'
        self.send_response(200)
        self.end_headers()
        self.wfile.write(reply)


def test_live_agents_are_known_without_the_list_of_leases(lab, etcd):
    address = etcd.url.removeprefix("etcd://")

    def count(store):
        return len(json.loads(lab.run("agents", "--json", "--store", store).stdout))

    (lab.folder / "shared-secret").write_text("the cluster's secret")
    agents = [lab.agent(etcd.url, name) for name in "ab"]
    wait_until(lambda: count(etcd.url) == 2, "the agents")
    for agent in agents:
        agent.kill()  # Their leases last two minutes.
    lease = json.loads(post(address, "/v3/kv/lease/leases", "{}"))["leases"][0]
    post(address, "/v3/kv/lease/revoke", json.dumps(lease))
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), RecentEtcd) as recent:
        recent.upstream = address
        threading.Thread(target=recent.serve_forever, daemon=True).start()
        assert count(f"etcd://127.0.0.1:{recent.server_port}") == 1
        recent.shutdown()
