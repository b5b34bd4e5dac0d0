"""The commands of docs/reference/large-runs.md, on a small scale."""

import json
import os
import shutil
import signal
import subprocess
from functools import partial
from pathlib import Path

import pytest
from harness import NIGHTJAR, ROOT, SANITIZED, Job, flags, free_ports, wait_until
from storage_servers import answers

DEPLOY = ROOT / "deploy"
ROWS = 1_000_000  # The least for two storage hosts.

pytestmark = pytest.mark.skipif(SANITIZED, reason="the scripts are the same in every build")


def run(lab, *words):
    process = lab.start(*words)
    assert process.wait() == 0, process.output
    return process.output


def stop_nginx(server):
    """Killing it would leave its workers running."""
    os.kill(server.pid, signal.SIGTERM)
    server.wait()


@pytest.mark.parametrize("program", ["prefix/bin/nightjar", "link/nightjar"])
def test_a_bundle_of_an_installed_program_has_its_companions(lab, program):
    companions = Path(NIGHTJAR).parent / "libexec"
    if not (companions / "nightjar/parquet-reader").exists():
        pytest.skip("this build has no Parquet reader")
    for folder in ("prefix/bin", "link"):
        (lab.folder / folder).mkdir(parents=True)
    shutil.copy(NIGHTJAR, lab.folder / "prefix/bin")
    shutil.copytree(companions, lab.folder / "prefix/libexec", symlinks=True)
    (lab.folder / "link/nightjar").symlink_to("../prefix/bin/nightjar")
    run(lab, DEPLOY / "bundle.sh", "bundle", "/usr/sbin/nginx", program)
    bundled = lab.folder / "bundle/libexec/nightjar"
    assert set(os.listdir(bundled)) == set(os.listdir(companions / "nightjar"))
    assert f"{bundled}/arrow/libparquet" in run(lab, "ldd", bundled / "parquet-reader")


def test_a_night_from_a_bundle_on_several_storage_hosts(lab, etcd, request):
    run(lab, DEPLOY / "bundle.sh", "bundle", NIGHTJAR, "/usr/sbin/nginx")
    lab.env["PATH"] = f"{lab.folder}/bundle/bin{os.pathsep}{lab.env['PATH']}"
    lab.env["LD_LIBRARY_PATH"] = f"{lab.folder}/bundle/lib"
    assert f"{lab.folder}/bundle/lib/libprotobuf" in run(lab, "ldd", "bundle/bin/nightjar")

    front, *hosts = (f"127.0.0.1:{port}" for port in free_ports(3))
    for index, host in enumerate([*hosts, front]):
        others = hosts if host == front else []
        server = lab.start(DEPLOY / "storage.sh", f"storage-{index}", host, *others)
        request.addfinalizer(partial(stop_nginx, server))
        wait_until(lambda host=host, server=server: answers(server, f"http://{host}"), "nginx")
    night = ["--hosts", *hosts, "--rows", ROWS]
    for index, host in enumerate(hosts):
        share = ["--self", host, "--folder", f"storage-{index}/files", "--test-rows", 1000]
        run(lab, DEPLOY / "night.py", "generate", *night, *share)
    (lab.folder / "night.toml").write_text(run(lab, DEPLOY / "night.py", "job", *night))
    for index in range(3):
        lab.agent(etcd.url, f"machine-{index}")

    out = f"http://{front}/models/night"
    for _ in range(3):  # The third removes the first, whose parts are on other hosts.
        job = lab.train(
            "night.toml", store=etcd.url, out=out, servers=3, workers=2, fresh=True, keep=1
        )
        job.out = lab.folder / "storage-2/files/models/night"
        report = job.finish()
    assert report["rows_trained"] == ROWS
    phases = report["phases"]
    overlap = min(phases["scoring"], phases["exporting"])
    assert sum(phases.values()) - overlap == pytest.approx(report["wall_seconds"], abs=0.01)
    spent = report["time_spent"]
    assert min(spent["workers"][name] for name in ("input", "parsing", "computing")) > 0
    assert 0 < spent["servers"]["serving"] < spent["servers"]["elapsed"]
    parts = [len(list(lab.folder.glob(f"storage-{index}/**/*.weights"))) for index in range(3)]
    assert parts == [4, 2, 0]
    score = lab.run("eval", out, "--data", f"http://{hosts[0]}/test/", "--json").stdout
    assert json.loads(score)["logloss"] == pytest.approx(report["eval"]["logloss"])


def test_an_etcd_member_serves_a_job(lab, counted):
    """Its ports are fixed, so it gets a network of its own."""
    if subprocess.run(["unshare", "--net", "true"], capture_output=True).returncode != 0:
        pytest.skip("needs root, for a namespace")
    script = 'ip link set lo up && exec "$0" etcd-0 127.0.0.1 127.0.0.1'
    member = lab.start("unshare", "--net", "sh", "-c", script, DEPLOY / "etcd-member.sh")
    wait_until(lambda: "ready to serve" in member.output or not member.running(), "etcd")
    inside = ["nsenter", f"--target={member.pid}", "--net", NIGHTJAR]
    store = "etcd://127.0.0.1:2379"
    for index in range(3):
        lab.start(*inside, "agent", *flags(store=store, state=f"machine-{index}", cores=2))
    options = counted.options(store=store, out="model")
    counted.check(Job(lab, lab.start(*inside, "train", *flags(**options)), options))
