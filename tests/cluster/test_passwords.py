"""A password in any place that takes one reaches the workers, and is stored and shown nowhere."""

import json
import subprocess
import sys
from pathlib import Path

import pytest
from harness import BUILD, ROOT, SANITIZED, wait_until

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
    raise ValueError(params, sys.argv)
if os.path.exists(params["folder"] + "/fail"):
    task.fail(f"cannot reach {params['source']}")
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
        "public": "postgres://db.invalid/ads",
        "mirrors": f"https://a.invalid/x,https://me:{password}@b.invalid:8/x ftp://u:{password}@c",
        "unescaped": f"https://me:{password}/a?b#c@d.invalid/x",
        "like a port": f"https://me:12/{password}@e.invalid/x",
        "with an at": f"https://me:a@b/{password}@f.invalid/x",
        "token": f"https://{password}@g.invalid/x",
        "lines": f"one\nredis://:{password}@h.invalid\né",
        "container": "abfss://clicks@account.invalid/day",
    }


@pytest.fixture
def project(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "project").mkdir()
    return lab.folder / "project"


def test_planted_passwords_reach_only_the_workers(lab, etcd, project):
    store = etcd.url.replace("//", f"//root:{PASSWORD}@")
    in_file = f"mysql://me:{PASSWORD}@db.invalid/ads"
    (project / "worker.py").write_text(WORKER)
    job_file = f'store = "%s"\nparam.file = "{in_file}"\n[[matrix]]\nname = "m"\nrule = "count"\n'
    (project / "job.toml").write_text(job_file % store)
    for number in range(2):
        lab.agent(etcd.url, f"agent{number}", allow_code=True)
    word = f"--from=https://a.invalid/x,https://me:{PASSWORD}@b.invalid/x"

    def start(params):
        params = params | {"folder": str(lab.folder)}
        words = [f"--param={key}={value}" for key, value in params.items()]
        words += ["--", sys.executable, "worker.py", word]
        options = {"code": "project", "workers": 1, "agents": 2, "store": store}
        return lab.train("project/job.toml", *words, command="run", **options)

    def assert_arrived(params):
        assert json.loads((lab.folder / "seen.json").read_text()) == {
            "params": params | {"folder": str(lab.folder), "file": in_file},
            "words": [word],
            "job file": job_file % etcd.url,
        }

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
    # Nobody can tell whether the password or the path has changed in these.
    rotated |= {key: planted(PASSWORD)[key] for key in ("like a port", "with an at")}
    job = start(rotated)
    assert job.process.wait() == 1 and "Resuming job" in job.process.output
    assert_arrived(rotated)

    (lab.folder / "fail").unlink()
    other = rotated | {"container": "abfss://views@account.invalid/day"}
    job = start(other)
    assert job.finish()["params"]["source"] == "postgres://db.invalid/ads"
    assert "Starting job" in job.process.output
    assert_arrived(other)
    assert_hidden(job)


@pytest.mark.skipif(not TORCH_PYTHON.exists(), reason="./dev test fetches PyTorch")
def test_a_module_gets_its_password_and_its_model_does_not(lab, project):
    (project / "module.py").write_text(MODULE)
    rows = "".join(f"{int(n % 7 < 2)},s{n % 21}\n" for n in range(2000))
    (lab.folder / "rows.csv").write_text("click,site\n" + rows)
    (lab.folder / "job.toml").write_text('format = "csv"\nlabel = "click"\n')
    source = planted(PASSWORD)["source"]
    words = ["job.toml", "--param", f"source={source}", "--", TORCH_PYTHON, "module.py", source]
    job = lab.train(*words, command="run", code="project", data="rows.csv", workers=1)
    assert PASSWORD not in json.dumps(job.finish())
