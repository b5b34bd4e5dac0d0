"""The Helm chart and the systemd units."""

import datetime
import json
import os
import shlex
import shutil
import signal
import subprocess
from string import Template

import pytest
from control_plane import Kubernetes
from guarded_etcd import GuardedEtcd
from harness import NIGHTJAR, ROOT, SANITIZED, Job, flags, parent_of, wait_until
from test_serve import PLAIN, Service, texts
from test_serving import predict, train, write_log

CHART = ROOT / "deploy/helm/nightjar"


def publish_clicks(lab):
    """Trains the model `clicks`. Gives a request's inputs, and their scores."""
    rows = write_log(lab.folder / "night", 500, 1)
    train(lab, data="night", **PLAIN)
    scores = predict(lab, "night").tolist()
    (lab.folder / "model").rename(lab.folder / "clicks")
    return texts(rows), scores


@pytest.mark.skipif(SANITIZED or not shutil.which("kube-apiserver"), reason="needs Kubernetes")
def test_the_charts_pods_train_a_night_through_an_eviction(lab, brake, etcd, counted):
    cluster = Kubernetes(lab, etcd)
    cluster.run(
        "kubectl", "label", "ns", "default", "pod-security.kubernetes.io/enforce=restricted"
    )
    store = GuardedEtcd(lab)
    store.demand_passwords()
    files = ["ca.crt", "tls.crt=client.crt", "tls.key=client.key", "login"]
    cluster.run(
        "kubectl", "create", "secret", "generic", "etcd", *(f"--from-file={f}" for f in files)
    )

    cluster.run("kubectl", "create", "serviceaccount", "trainer")

    scheduled = datetime.datetime(2026, 3, 1, 23, 50, tzinfo=datetime.UTC)
    (lab.folder / "logs 2026-02-28").symlink_to(counted.folder)
    options = counted.slow_options(out=str(lab.folder / "model"), agents=4, data="replaced")
    job_file = "".join(f"{k.replace('_', '-')} = {json.dumps(v)}\n" for k, v in options.items())
    secrets = {"caSecret": "etcd", "certSecret": "etcd", "loginSecret": "etcd"}
    values = {
        "image": "nightjar",
        "serviceAccountName": "trainer",
        "store": {"url": store.options["store"]} | secrets,
        "agents": {"count": 4, "cores": 2, "drainSeconds": 1000, "allowCode": True},
        "nightly": {"job": job_file, "data": f"{lab.folder}/logs %F"},
        "metrics": {"models": [options["out"]]},
        "serve": {"models": {"clicks": str(lab.folder / "clicks")}},
    }
    (lab.folder / "values.json").write_text(json.dumps(values))
    cluster.run("helm", "lint", "--strict", CHART, "-f", "values.json")
    assert "Warning" not in cluster.run("helm", "install", "ads", CHART, "-f", "values.json").stderr
    secret = cluster.get("secret", "ads")["data"]
    cluster.run("helm", "upgrade", "ads", CHART, "-f", "values.json")
    assert cluster.get("secret", "ads")["data"] == secret
    assert cluster.pods("metrics", 1)

    inputs, scores = publish_clicks(lab)
    scorer = cluster.pods("serve-clicks", 2)[0]
    scorer.start()
    service, described = Service(scorer.process), cluster.get("pod", scorer.name)
    assert service.infer(inputs) == (1, scores)
    for probe in "startupProbe", "livenessProbe", "readinessProbe":
        assert service.call(described["spec"]["containers"][0][probe]["httpGet"]["path"])[0] == 200
    selector = cluster.get("service", "ads-serve-clicks")["spec"]["selector"]
    assert selector.items() <= described["metadata"]["labels"].items()

    agents = cluster.pods("agent", 4)
    assert len(cluster.get("persistentvolumeclaims")["items"]) == 4
    for pod in agents:
        assert not pod.passes("livenessProbe")
        pod.start()
    for pod in agents:
        wait_until(lambda pod=pod: pod.passes("readinessProbe"), "a ready agent")
        assert pod.passes("livenessProbe")
        pod.report_ready()
    wait_until(lambda: cluster.get("pdb", "ads-agent")["status"]["disruptionsAllowed"], "a budget")

    # The CronJob's name for it. Its pod starts on a later day, as a replacement may.
    name = f"ads-nightly-{scheduled.timestamp() / 60:.0f}"
    cluster.run("kubectl", "create", "job", name, "--from=cronjob/ads-nightly")
    (nightly,) = cluster.pods("nightly", 1)
    spec = cluster.get("job", name)["spec"]
    assert spec["template"]["spec"]["serviceAccountName"] == "trainer"
    assert spec["podFailurePolicy"]["rules"][1]["onExitCodes"]["values"] == [2, 3]
    nightly.start()
    job = Job(lab, nightly.process, options | store.options)
    mounted = f"{nightly.name}/etc/nightjar/secret"
    job.where = flags(**store.options, store_login="login", secret_file=mounted)
    status = job.wait_for_progress()
    agents.sort(key=lambda pod: pod.process.pid != parent_of(status["servers"][0]["pid"]))
    agents[0].process.signal(signal.SIGTERM)
    assert agents[0].process.wait() == 0
    status = job.wait_for_progress(since=status)
    assert {entry["cause"] for entry in status["timeline"]} == {"moved"}
    assert agents[0].evict() and not agents[1].evict()
    counted.check(job)


@pytest.mark.skipif(not shutil.which("helm"), reason="needs Helm")
def test_the_chart_allows_code_and_an_open_store_only_if_asked():
    def allowed(*more):
        values = ",".join(["image=i", "existingSecret=s", "store.url=etcd://e:2379", *more])
        text = subprocess.check_output(["helm", "template", CHART, "--set", values], text=True)
        return [word for word in text.split() if word.startswith("--allow-")]

    assert allowed() == []
    assert allowed("agents.allowCode=true") == ["--allow-code"]
    assert allowed("store.allowOpen=true") == ["--allow-open-store"]


def verified_command(lab, name):
    text = (ROOT / "deploy" / name).read_text()
    text = text.replace("/usr/bin/nightjar", str(NIGHTJAR))
    for folder in "/var/lib/nightjar", "/etc/nightjar":
        text = text.replace(folder, str(lab.folder))
    unit = lab.folder / name.replace("@", "@clicks")
    unit.write_text(text)
    done = subprocess.run(["systemd-analyze", "verify", unit], capture_output=True, text=True)
    assert done.returncode == 0 and unit.name not in done.stderr, done.stderr
    return text.replace("\\\n", "").partition("ExecStart=")[2].splitlines()[0]


def test_the_unit_is_valid_and_its_command_serves_a_model(lab):
    inputs, scores = publish_clicks(lab)
    command = verified_command(lab, "nightjar-serve@.service")
    command = Template(command).substitute(MODEL="clicks", LISTEN="127.0.0.1:0", OPTIONS="")
    assert Service(lab.start(*shlex.split(command))).infer(inputs) == (1, scores)


def test_the_unit_is_valid_and_its_command_starts_an_agent(lab, etcd):
    command = verified_command(lab, "nightjar-agent.service")
    command = command.replace("${STORE}", etcd.url).replace("$OPTIONS", "--cores 1")
    agent = lab.start(*shlex.split(command))

    def health(*more):
        return lab.run("health", "--state", lab.folder, *more, check=False)

    wait_until(lambda: health("--ready").returncode == 0, "the agent")
    agent.signal(signal.SIGSTOP)
    os.utime(lab.folder / "health", (0, 0))
    assert "has hung" in health().stderr
    agent.signal(signal.SIGCONT)
    agent.signal(signal.SIGTERM)
    assert agent.wait() == 0
