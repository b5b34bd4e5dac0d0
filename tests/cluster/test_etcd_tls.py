"""Every command against a guarded etcd."""

import json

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
    wait_until(lambda: guarded.watchers() == 3, "every agent to watch again")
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
