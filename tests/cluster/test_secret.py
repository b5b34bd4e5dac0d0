"""Who may act on a cluster, and what its store may hold."""

import base64
import hashlib
import json
import re
import signal
import sqlite3
import urllib.error
import urllib.request
from contextlib import closing

import pytest
from harness import Etcd, flags, wait_until
from storage_servers import start_nginx

PASSWORD = "open/sesame"  # A generated password often has a slash that nobody escaped.


def start_agents(lab, etcd):
    return [lab.agent(etcd.url, f"machine-{i}") for i in range(3)]


def call_etcd(etcd, method, **fields):
    """As anyone can who reaches it."""
    body = json.dumps({name: base64.b64encode(value).decode() for name, value in fields.items()})
    url = f"{etcd.url.replace('etcd:', 'http:')}/v3/kv/{method}"
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with direct.open(url, body.encode()) as reply:
        return json.load(reply)


def read_etcd(etcd):
    """All records. The empty key that counts Nightjar's writes is none."""
    entries = call_etcd(etcd, "range", key=b"\0", range_end=b"\0").get("kvs", [])
    found = {base64.b64decode(e["key"]): base64.b64decode(e.get("value", "")) for e in entries}
    assert not found.pop(b"/nightjar/~writes", b"")
    return found


@pytest.fixture
def wrong(lab):
    (lab.folder / "wrong").write_text("not the cluster's secret")
    return {"secret_file": "wrong"}


def assert_refused(lab, *words):
    done = lab.run(*words, check=False)
    assert done.returncode == 1 and "another secret" in done.stderr, done.stderr


def test_another_secret_cannot_submit_replace_or_cancel(lab, brake, etcd, counted, wrong):
    start_agents(lab, etcd)
    intruder = flags(**counted.options(**wrong), store=etcd.url, out="stolen")
    assert_refused(lab, "train", *intruder)
    assert not any(b"/candidates/" not in key for key in read_etcd(etcd))

    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    job.wait_for_progress()
    assert_refused(lab, "train", *intruder, "--fresh")
    assert_refused(lab, "cancel", *flags(store=etcd.url, **wrong))
    counted.check(job)
    assert_refused(lab, "train", *intruder)
    assert job.status()["state"] == "succeeded" and not (lab.folder / "stolen").exists()


def test_a_job_left_in_an_empty_store_without_the_secret_never_runs(
    lab, brake, etcd, counted, wrong
):
    strangers = [lab.agent(etcd.url, f"stranger-{i}", **wrong) for i in range(3)]
    theirs = lab.train(**counted.slow_options(**wrong), store=etcd.url, agents=3, out="stolen")
    wait_until(lambda: "Starting" in theirs.process.output, "the submission")
    theirs.process.kill()
    for stranger in strangers:
        stranger.signal(signal.SIGINT)
        stranger.wait()

    agents = start_agents(lab, etcd)
    for agent in agents:
        wait_until(lambda agent=agent: "another secret" in agent.output, "the refusal")
    assert not any("joining" in agent.output for agent in agents)
    options = counted.options(store=etcd.url, agents=3, out="model")
    assert "--fresh" in lab.run("train", *flags(**options), check=False).stderr
    counted.check(lab.train(**options, fresh=True))


def test_a_forged_record_deletes_no_folder_and_ends_no_job(lab, brake, etcd, counted):
    precious = lab.folder / "precious"
    precious.mkdir()
    name = bytes(precious)
    assert len(name) < 128
    # CurrentJob{version: 1, job: name, ended: true, succeeded: true}
    forged = b"\x08\x01\x12" + bytes([len(name)]) + name + b"\x20\x01\x28\x01"
    call_etcd(etcd, "put", key=b"/nightjar/current", value=forged)
    for agent in start_agents(lab, etcd):
        wait_until(lambda agent=agent: "is not signed" in agent.output, "the refusal")

    job = lab.train(**counted.slow_options(store=etcd.url, agents=3, fresh=True))
    job.wait_for_progress()
    call_etcd(etcd, "put", key=b"/nightjar/current", value=forged)
    counted.check(job)
    assert precious.exists()


@pytest.mark.parametrize("way", ["agents", "local job file"])
def test_passwords_in_urls_work_and_are_kept_nowhere(lab, brake, etcd, counted, way):
    digest = base64.b64encode(hashlib.sha1(PASSWORD.encode()).digest()).decode()
    (lab.folder / "users").write_text(f"alice:{{SHA}}{digest}\n")
    guard = f"auth_basic logs; auth_basic_user_file {lab.folder}/users;"
    url = start_nginx(lab, lab.folder / "www", extra=f"location /private {{ {guard} }}")
    (lab.folder / "www/private").mkdir()
    (lab.folder / "www/private/logs").symlink_to(counted.folder)
    private = url.replace("//", f"//alice:{PASSWORD}@") + "/private"

    if way == "agents":
        start_agents(lab, etcd)
        options = counted.slow_options(data=private + "/logs", store=etcd.url, agents=3)
        job = lab.train(**options, out=private + "/model")
    else:
        (lab.folder / "job.toml").write_text(f'data = "{private}/logs"\nout = "{private}/model"\n')
        job = lab.train("job.toml", **counted.slow_options(data=None), out=None)
    job.out = lab.folder / "www/private/model"
    shown = [json.dumps(job.wait_for_progress())]
    counted.check(job)
    assert lab.dump(private + "/model") == lab.dump(job.out)

    for mistake in private + "/absent", private.replace("alice", "bob") + "/logs":
        done = lab.run("train", *flags(**counted.options(data=mistake), out="m"), check=False)
        assert done.returncode != 0 and "/private/" in done.stderr
        shown.append(done.stderr)
    assert "sesame" not in "".join(shown)
    for path in lab.folder.rglob("*"):  # The store, the logs, the model and all that was printed.
        if path.is_file() and path.name != "job.toml":
            assert b"sesame" not in path.read_bytes(), path


def test_cancel_spares_another_jobs_master_at_the_same_address(lab, brake, counted):
    for state in "old", "state":
        (lab.folder / state).mkdir()
        (lab.folder / state / "secret").write_text("the same secret for both")
    old = lab.train(**counted.slow_options(), state="old", out="old-model")
    old.wait_for_progress()
    old.process.signal(signal.SIGINT)
    old.process.wait()

    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    (log,) = lab.folder.glob("state/logs/*/master-*")
    address = re.search(rb"listening on (\S+)", log.read_bytes())[1]
    with closing(sqlite3.connect(lab.folder / "old/store/store.sqlite")) as store, store:
        where = "WHERE key = CAST('current' AS BLOB)"
        (current,) = store.execute(f"SELECT value FROM entries {where}").fetchone()
        # Sets CurrentJob.address, as if the new master had been given the old one's port.
        store.execute(
            f"UPDATE entries SET value = ? {where}",
            [current + b"\x6a" + bytes([len(address)]) + address],
        )
    lab.run("cancel", *old.where)
    counted.check(job)


def test_a_full_etcd_is_named_with_its_remedy(lab, brake, counted):
    lab.env["ETCD_QUOTA_BACKEND_BYTES"] = "1000000"
    etcd = Etcd(lab)
    start_agents(lab, etcd)
    job = lab.train(**counted.slow_options(store=etcd.url, agents=3))
    job.wait_for_progress()
    with pytest.raises(urllib.error.HTTPError):
        call_etcd(etcd, "put", key=b"/other", value=bytes(1_100_000))
    wait_until(lambda: "reached its quota" in job.process.output, "train to name the cause")
    advice = lab.run("status", *job.where, check=False).stderr
    assert "alarm disarm" in advice and "compact REVISION" in advice
