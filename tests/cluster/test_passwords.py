"""A password in any place that takes one reaches the workers, and is stored and shown nowhere."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
import tomllib
from harness import BUILD, ROOT, SANITIZED, wait_until
from test_released import extract

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)

TORCH_PYTHON = ROOT / ".tools/torch/bin/python"
PASSWORD = "sesame"
# Its first attempt crashes with the params in its traceback. Later ones may fail the job with one.
WORKER = """
import json, os, sys, time, nightjar
task = nightjar.join()
params = task.job.params
seen = {"params": params, "words": sys.argv[1:], "job file": open("job.toml").read()}
with open(params["folder"] + "/seen.json", "w") as file:
    json.dump(seen, file)
while os.path.exists(params["folder"] + "/hold"):
    time.sleep(0.05)
if task.attempt == 1:
    raise ValueError(params["public"], params["source"], params)
if os.path.exists(params["folder"] + "/fail"):
    task.fail(f"cannot reach {params['public']} as {params['source']}")
task.finish()
"""
MODULE = """
import sys, nightjar.torch as nt
from torch import nn

class Clicks(nn.Module):
    def __init__(self, source: str):
        super().__init__()
        assert source == sys.argv[1] and "@" in source, (source, sys.argv)
        self.site = nt.Embedding("site", 1)

    def forward(self, batch):
        return self.site(batch, "site") + batch.base_odds

nt.train(Clicks)
"""


def planted(password):
    """These URLs are only text: nothing connects to them."""
    return {
        "source": f"postgres://reader:{password}@db.invalid/ads",
        "sink": f"postgres://writer:{password}-2@db.invalid/ads",
        "mirrors": f"https://a.invalid/x,https://me:{password}@b.invalid:8/x ftp://u:{password}@c",
        "unescaped": f"https://me:{password}/a?b#c@d.invalid/x",
        "like a port": f"https://me:12/{password}@e.invalid/x",
        "with an at": f"https://me:a@b/{password}@f.invalid/x",
        "token": f"https://{password}@g.invalid/x",
        "lines": f"one\nredis://:{password}@h.invalid\né",
        "query": f"postgres://db.invalid/ads?password={password}",
        "words": f"host=db.invalid password='{password}\\'s' user=\"ads\"",
        "bare": password,
    }


@pytest.fixture
def project(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "project").mkdir()
    return lab.folder / "project"


def test_planted_passwords_reach_only_the_workers(lab, etcd, project):
    store = etcd.url.replace("//", f"//root:{PASSWORD}@")
    (project / "worker.py").write_text(WORKER)
    job_file = 'store = "%s"\nsecret.file = "%s"\n[[matrix]]\nname = "m"\nrule = "count"\n'
    for number in range(2):
        lab.agent(etcd.url, f"agent{number}", allow_code=True)
    word = f"--from=https://a.invalid/x,https://me:{PASSWORD}@b.invalid/x"

    public = {"folder": str(lab.folder), "public": "postgres://db.invalid/ads"}

    def start(secrets, container="abfss://clicks@account.invalid/day"):
        (project / "job.toml").write_text(job_file % (store, secrets["source"]))
        params = public | {"container": container}
        words = [f"--param={key}={value}" for key, value in params.items()]
        words += [f"--secret={key}={value}" for key, value in secrets.items()]
        words += ["--", sys.executable, "worker.py", word]
        options = {"code": "project", "workers": 1, "agents": 2, "store": store}
        return lab.train("project/job.toml", *words, command="run", **options)

    def assert_arrived(secrets, container="abfss://clicks@account.invalid/day"):
        seen = json.loads((lab.folder / "seen.json").read_text())
        assert seen["params"] == secrets | public | {
            "container": container,
            "file": secrets["source"],
        }
        assert seen["words"] == [word]
        sent = tomllib.loads(seen["job file"])
        assert sent == {"store": etcd.url, "matrix": [{"name": "m", "rule": "count"}]}

    def assert_hidden(job):
        dump = ["etcdctl", "--endpoints", etcd.url.removeprefix("etcd://"), "get", "--prefix", ""]
        places = {"the command": job.process.output, "etcd": str(subprocess.check_output(dump))}
        for words in ["status", "--json"], ["jobs", "--all", "--json"], ["logs"]:
            places[words[0]] = lab.run(*words, "--store", etcd.url).stdout
        places |= {str(f): str(f.read_bytes()) for f in job.out.rglob("*") if f.is_file()}
        assert "db.invalid" in places["status"] and "db.invalid" in places["logs"]
        assert [place for place, text in places.items() if PASSWORD in text] == []

    for name in "hold", "fail":
        (lab.folder / name).touch()
    job = start(planted(PASSWORD))
    wait_until(lambda: (lab.folder / "seen.json").exists() or not job.process.running(), "a worker")
    assert job.process.running(), job.process.output
    assert PASSWORD not in Path(f"/proc/{job.process.pid}/cmdline").read_text().replace(word, "")
    (lab.folder / "hold").unlink()
    assert job.process.wait() == 1 and "cannot reach postgres://db.invalid" in job.process.output
    assert_arrived(planted(PASSWORD))
    assert_hidden(job)

    rotated = planted(PASSWORD + "-new")
    job = start(rotated)
    assert job.process.wait() == 1 and "Resuming job" in job.process.output
    assert_arrived(rotated)

    (lab.folder / "fail").unlink()
    other = "abfss://views@account.invalid/day"
    job = start(rotated, other)
    assert job.finish()["params"] == ["container", "folder", "public"]
    assert "Starting job" in job.process.output
    assert_arrived(rotated, other)
    assert_hidden(job)


@pytest.mark.skipif(not TORCH_PYTHON.exists(), reason="./dev test fetches PyTorch")
def test_a_module_gets_its_password_and_its_model_does_not(lab, project):
    (project / "module.py").write_text(MODULE)
    rows = "".join(f"{int(n % 7 < 2)},s{n % 21}\n" for n in range(2000))
    (lab.folder / "rows.csv").write_text("click,site\n" + rows)
    (lab.folder / "job.toml").write_text('format = "csv"\nlabel = "click"\n')
    source = planted(PASSWORD)["source"]

    def start(option):
        words = ["job.toml", option, f"source={source}", "--", TORCH_PYTHON, "module.py", source]
        return lab.train(*words, command="run", code="project", data="rows.csv", workers=1)

    job = start("--param")
    assert job.process.wait() == 2 and "--secret source=VALUE" in job.process.output
    assert PASSWORD not in job.process.output
    (project / "module.py").write_text('import sys; print("connecting to", sys.argv[1])' + MODULE)
    job = start("--secret")
    assert PASSWORD not in json.dumps(job.finish())
    assert "connecting to ***" in job.process.output and PASSWORD not in job.process.output


def resume_released(lab, case, *changed):
    """Repeats the command of an interrupted job of 0.5.0: see tests/released/make_params.py."""
    extract(lab, "0.5.0-params", case)
    words = json.loads((lab.folder / "case.json").read_text())
    program = [TORCH_PYTHON if case == "module" else sys.executable, "worker.py"]
    said = lab.run("run", *words, *changed, "--", *program).stderr
    report = (lab.folder / "model/report.json").read_text()
    assert PASSWORD not in report
    return "Resuming" in said


@pytest.mark.parametrize(
    ("changed", "resumes"),
    [
        ([], True),
        ([f"--param=db=postgres://ads:{PASSWORD}-new@db.invalid/ads"], True),
        ([f"--secret=db=postgres://ads:{PASSWORD}-new@db.invalid/ads"], True),
        (["--param=depth=4"], False),
    ],
    ids=["same", "new password", "as a secret", "another param"],
)
def test_a_released_job_with_a_password_resumes(lab, project, changed, resumes):
    assert resume_released(lab, "password", *changed) == resumes


@pytest.mark.parametrize("container", ["clicks", "views"])
def test_a_released_job_resumes_only_with_the_same_name_before_an_at(lab, project, container):
    param = f"--param=day=abfss://{container}@account.invalid/day"
    assert resume_released(lab, "container", param) == (container == "clicks")


@pytest.mark.skipif(not TORCH_PYTHON.exists(), reason="./dev test fetches PyTorch")
@pytest.mark.parametrize("option", ["--param", "--secret"])
def test_a_released_module_with_a_password_resumes(lab, project, option):
    assert resume_released(lab, "module", f"{option}=db=postgres://ads:{PASSWORD}@db.invalid/ads")
