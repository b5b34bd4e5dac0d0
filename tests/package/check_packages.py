"""Uses each installed form outside the checkout. `./dev package` builds them and runs this."""

import json
import math
import os
import shutil
import subprocess
import sys
import urllib.request
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
PIP_OFFLINE = ["--no-build-isolation", "--no-deps", "--no-index"]
JOB = ["--data", "logs/train", "--workers", 2, "--servers", 3]


@pytest.fixture(autouse=True)
def outside_the_checkout(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    shutil.copytree(ROOT / "examples", "examples")


def run(*words):
    return subprocess.check_output([str(word) for word in words], text=True, timeout=3600)


def check_aws_program(program):
    if not (ROOT / ".tools/aws").exists():
        return
    assert str(ROOT) not in run("ldd", program)
    Path("profiles").write_text("[default]\naws_access_key_id=id\naws_secret_access_key=key\n")
    settings = {"AWS_EC2_METADATA_DISABLED": "true", "AWS_SHARED_CREDENTIALS_FILE": "profiles"}
    settings["AWS_CONFIG_FILE"] = os.devnull
    assert subprocess.check_output([program], env=settings).startswith(b"id\nkey\n")


def check_parquet(nightjar):
    if not (ROOT / ".tools/pyarrow").exists():
        return
    folder = nightjar.parent.parent / "libexec/nightjar"
    assert str(ROOT) not in run("ldd", folder / "parquet-reader")
    assert "arrow" not in run("ldd", nightjar)
    assert "libparquet" in (folder / "arrow/NOTICE").read_text()
    Path("tables").mkdir()
    run(ROOT / ".tools/pyarrow/bin/python", ROOT / "tests/cluster/parquet_logs.py", "tables")
    run(nightjar, "train", "--data", "tables/parts", "--label", "click", "--out", "tabled")
    assert len(run(nightjar, "predict", "tabled", "--data", "tables/parts").split()) == 30_000


def check_service(nightjar):
    command = [nightjar, "serve", "model", "--listen", "127.0.0.1:0"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as server:
        try:
            url = next(line for line in server.stderr if line.startswith("Serving")).split()[-1]
            direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
            row = {"shape": [1], "data": ["1"]}
            inputs = [each | row for each in json.load(direct.open(url))["inputs"]]
            reply = direct.open(f"{url}/infer", json.dumps({"inputs": inputs}).encode())
            assert 0 < json.load(reply)["outputs"][0]["data"][0] < 1
        finally:
            server.terminate()


def check_main_job(nightjar):
    """Returns the number of clicks in the training data."""
    assert run(nightjar, "--version").startswith("nightjar ")
    check_aws_program(nightjar.parent.parent / "libexec/nightjar/aws-credentials")
    check_parquet(nightjar)
    run(nightjar, "generate", "clicks", "--out", "logs", "--rows", 200_000, "--test-rows", 20_000)
    run(nightjar, "train", *JOB, "--format", "criteo", "--eval", "logs/test", "--out", "model")
    report = json.loads(Path("model/report.json").read_text())
    assert report["rows_trained"] >= 200_000
    assert report["eval"]["auc"] > 0.6 and report["eval"]["logloss"] < math.log(2)
    check_service(nightjar)
    files = Path("logs/train").glob("*.tsv")
    return sum(line[0] == "1" for file in files for line in file.read_text().splitlines())


def check_prefix(prefix):
    nightjar = prefix / "bin/nightjar"
    clicks = check_main_job(nightjar)
    run("cmake", "-S", "examples/cpp_worker", "-B", "worker", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", "worker")
    job = "examples/cpp_worker/count_clicks.toml"
    run(nightjar, "run", job, *JOB, "--out", "counts", "--", "worker/count_clicks")
    counts = [line.split("\t")[1:] for line in run(nightjar, "dump", "counts").splitlines()]
    assert counts == [["0", str(200_000 - clicks)], ["1", str(clicks)]]
    check_serving(prefix)


def check_serving(prefix):
    run("cmake", "-S", "examples/cpp_serving", "-B", "server", f"-DCMAKE_PREFIX_PATH={prefix}")
    run("cmake", "--build", "server")
    Path("ads.csv").write_text("click,site,device,ad\n" + "1,s,d,good\n0,s,d,bad\n" * 500)
    job = ["--data", "ads.csv", "--format", "csv", "--label", "click", "--accept", "all"]
    run(prefix / "bin/nightjar", "train", *job, "--out", "ads")
    assert subprocess.check_output(["server/rank_ads", "ads"], input=b"s d bad good")[:4] == b"good"
    libraries = run("ldd", "server/rank_ads")
    for name in "curl", "ssl", "sodium", "sqlite", "spdlog", "zstd", "arrow":
        assert f"lib{name}" not in libraries


def test_cmake_install(tmp_path):
    run("cmake", "--install", ROOT / "build", "--prefix", tmp_path / "prefix")
    check_prefix(tmp_path / "prefix")


def test_debian_package(tmp_path):
    (package,) = (ROOT / "dist").glob("*.deb")
    needed = run("dpkg-deb", "--field", package, "Depends")
    assert "libsodium" in needed and "libsimdjson" in needed
    run("dpkg-deb", "--extract", package, "root")
    check_prefix(tmp_path / "root/usr")


@pytest.mark.parametrize(("source", "numpy"), [("wheel", 1), ("wheel", 2), ("git", 1)])
def test_pip_install(source, numpy, tmp_path):
    pytest.importorskip("scikit_build_core")
    interpreter = ROOT / ".tools/numpy2/bin/python" if numpy == 2 else Path(sys.executable)
    if not interpreter.exists():
        pytest.skip("NumPy 2 was not fetched")
    what = next((ROOT / "dist").glob("*.whl")) if source == "wheel" else f"git+file://{ROOT}"
    aws = f"--config-settings=cmake.define.NIGHTJAR_AWS={ROOT}/.tools/aws"
    arrow = f"--config-settings=cmake.define.NIGHTJAR_ARROW={ROOT}/.tools/arrow"
    run(interpreter, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    python, nightjar = tmp_path / "venv/bin/python", tmp_path / "venv/bin/nightjar"
    run(python, "-m", "pip", "install", *PIP_OFFLINE, aws, arrow, what)
    check_main_job(nightjar)

    found = run(python, "-c", "import nightjar; nightjar.load('model'); print(nightjar.__file__)")
    assert found.startswith(os.fspath(tmp_path))
    assert run(python, "-c", "import numpy; print(numpy.__version__)").startswith(f"{numpy}.")

    # This folder has the command, and no module that could hide the installed one.
    installed = os.environ | {"NIGHTJAR_BUILD": str(nightjar.parent)}
    tests = ROOT / "tests/cluster/test_python.py"
    subprocess.run([python, "-m", "pytest", tests], env=installed, check=True)


def test_the_wheel_trains_a_pytorch_module(tmp_path):
    pytest.importorskip("scikit_build_core")
    interpreter = ROOT / ".tools/torch/bin/python"
    if not interpreter.exists():
        pytest.skip("PyTorch was not fetched")
    run(interpreter, "-m", "venv", "--system-site-packages", "--without-pip", "venv")
    python, nightjar = tmp_path / "venv/bin/python", tmp_path / "venv/bin/nightjar"
    run(python, "-m", "pip", "install", *PIP_OFFLINE, next((ROOT / "dist").glob("*.whl")))
    installed = {"NIGHTJAR_BUILD": str(nightjar.parent), "NIGHTJAR_TORCH_PYTHON": str(python)}
    tests = [sys.executable, "-m", "pytest", ROOT / "tests/cluster/test_torch.py", "-k", "agents"]
    subprocess.run(tests, env=os.environ | installed, check=True)
