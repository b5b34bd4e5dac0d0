"""An agent that is no delegate closes its connection to etcd, whatever it was opened for."""

import contextlib
import http.client
import http.server
import json
import signal
import threading

from guarded_etcd import PASSWORD, demand_passwords
from harness import wait_until
from traffic import count_packets


def await_joining(agent):
    wait_until(lambda: "in the cluster" in agent.output, "the agent to join")


def await_leaving(agents, address):
    pids = [agent.pid for agent in agents]
    wait_until(
        lambda: all(far != address for _, far in count_packets(pids)), "the agents to leave etcd"
    )
    assert all(agent.running() for agent in agents)


def test_after_a_call_that_is_no_lookup(lab, etcd):
    await_joining(lab.agent(etcd.url, "delegate", spares=0))
    first = lab.agent(etcd.url, "worker", roles="worker", spares=0)
    await_joining(first)
    first.kill()
    # It remembers the delegate, and so asks etcd only whose replica this is.
    (lab.folder / "worker/servers" / ("1" * 19) / "0").mkdir(parents=True)
    again = lab.agent(etcd.url, "worker", roles="worker", spares=0, adopt_unsigned=True)
    await_joining(again)
    await_leaving([again], etcd.url.removeprefix("etcd://"))


def test_after_a_lookup_that_also_reads_the_job(lab, etcd, counted):
    delegate = lab.agent(etcd.url, "delegate", roles="master")
    agents = [lab.agent(etcd.url, f"machine-{i}", roles="server,worker") for i in range(3)]
    counted.check(lab.train(**counted.options(store=etcd.url, agents=4)))
    delegate.kill()
    await_joining(lab.agent(etcd.url, "successor", roles="master"))

    def all_are_listed():
        done = lab.run("agents", "--json", "--store", etcd.url, check=False)
        return done.returncode == 0 and len(json.loads(done.stdout)) == 4

    wait_until(all_are_listed, "the agents to find the new delegate")
    await_leaving(agents, etcd.url.removeprefix("etcd://"))


def post(address, path, body, headers):
    with contextlib.closing(http.client.HTTPConnection(address)) as connection:
        connection.request("POST", path, body, headers)
        reply = connection.getresponse()
        return reply.status, reply.read()


class SlowLogins(http.server.BaseHTTPRequestHandler):
    """A proxy for etcd that holds each login until `server.may_log_in` is set."""

    protocol_version = "HTTP/1.1"

    def do_POST(self):  # noqa: N802
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if self.path.endswith("/authenticate"):
            self.server.may_log_in.wait()
        status, reply = post(self.server.upstream, self.path, body, dict(self.headers))
        self.send_response(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)


def test_after_a_login_that_outlasts_its_call(lab, etcd):
    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), SlowLogins) as proxy:
        proxy.upstream = etcd.url.removeprefix("etcd://")
        proxy.may_log_in = threading.Event()
        address = f"127.0.0.1:{proxy.server_port}"
        demand_passwords(
            lambda method, **fields: post(proxy.upstream, f"/v3/{method}", json.dumps(fields), {})
        )
        (lab.folder / "login").write_text(f"alice:{PASSWORD}")

        def start(role, store):
            return lab.agent(f"etcd://{store}", role, roles=role, spares=0, store_login="login")

        threading.Thread(target=proxy.serve_forever, daemon=True).start()
        try:
            proxy.may_log_in.set()
            delegate, first = start("master", proxy.upstream), start("worker", address)
            await_joining(first)
            first.kill()

            # The worker comes back without a token, and the delegate that it remembers is silent.
            proxy.may_log_in.clear()
            delegate.signal(signal.SIGSTOP)
            again = start("worker", address)
            wait_until(lambda: "the store: " in again.output, "the lookup to time out")
            delegate.signal(signal.SIGCONT)
            await_joining(again)
            proxy.may_log_in.set()
            await_leaving([again], address)
        finally:
            proxy.may_log_in.set()
            proxy.shutdown()
