"""A running job gets another number of servers, and trains nothing again."""

import json
import os
import shutil
import signal
import sys
import time

import pytest
from audit import CountedInput
from harness import BUILD, NIGHTJAR, ROOT, SANITIZED, wait_until
from storage_servers import Proxy, start_nginx
from test_continuations import TORCH, Ring, needs_python


def resize(job, servers, check=True):
    return job.lab.run("resize", "--servers", servers, *job.where, check=check)


def resizes_in(report):
    chain = [entry for entry in report["continuations"] if entry["resized"]]
    assert all(entry["rows_trained_again"] == 0 for entry in chain)
    return [(entry["resized"]["from"], entry["resized"]["to"]) for entry in chain]


def test_a_local_job_grows_and_shrinks_and_says_what_it_cannot_do(brake, lab, counted):
    job = lab.train(**counted.slow_options())
    first = job.wait_for_progress()
    assert first["resize"] is None
    refused = resize(job, 2, check=False)
    assert refused.returncode == 2 and "needs as many servers" in refused.stderr
    assert "has 3 servers" in resize(job, 3).stdout
    assert "has 5 servers" in resize(job, 5).stdout
    second = job.wait_for_progress(first)
    assert (len(second["servers"]), second["continues"]) == (5, first["job"])
    assert "earlier_jobs" in second["phases"] and "earlier_jobs" not in first["phases"]
    assert "resized" in lab.run("status", first["job"], *job.where).stdout

    lab.run("cancel", *job.where)
    job.process.wait()
    assert "only a running job" in resize(job, 4, check=False).stderr
    job = lab.train(**counted.slow_options())
    assert len(job.wait_for_progress()["servers"]) == 5
    resize(job, 4)
    counted.check(job)
    assert resizes_in(job.finish()) == [(3, 5), (5, 4)]
    assert "resized from 5 to 4 servers" in job.process.output
    assert not list(job.out.glob("parts/*-save*"))

    # With a row more or less in its fingerprint, this would be an overlap and exit 2.
    shutil.copytree(counted.folder, lab.folder / "copy")
    again = lab.train(**counted.options(data="copy", init="model"))
    assert again.finish()["version"] == 1 and "already holds" in again.process.output


def test_it_outlasts_its_command_storage_the_master_a_worker_and_a_ring(brake, lab, etcd, counted):
    ring, held = Ring(lab, etcd.url), [507]

    def hold_parts(request, forward):
        is_part = request.command == "PUT" and ".snapshot" in request.path
        return held[0] if is_part and held else forward()

    with Proxy(start_nginx(lab, lab.folder / "web"), hold_parts) as web:
        options = {"store": etcd.url, "out": f"{web.url}/model", "agents": 4, "workers": "2..3"}
        job = lab.train(**counted.slow_options(**options))
        job.out = lab.folder / "web/model"
        job.wait_for_progress()
        refusal = resize(job, 4, check=False).stderr
        assert "4 servers need 4 machines" in refusal and "with room for 3" in refusal
        command = lab.start(NIGHTJAR, "resize", "--servers", 6, *job.where)
        failed = job.wait_for(lambda now: "507" in str(now["resize"]), "a failed try")
        command.kill()
        job.wait_for_progress(failed)

        held[0] = 503
        paused = job.wait_for(lambda now: "training pauses" in now["explanation"], "a pause")
        for process in paused["master"], paused["tasks"][0]:
            os.kill(process["pid"], signal.SIGKILL)
        job.wait_for(
            lambda now: now["master"]["attempt"] > 1 and "training pauses" in now["explanation"],
            "the next master's pause",
        )
        ring.lose(paused)
        held.clear()
        ring.wipe(paused)
        job.wait_for(lambda now: len(now["servers"]) == 6, "the resize")
        counted.check(job)
        report = job.finish()
    assert len(report["continuations"]) == 2 and resizes_in(report) == [(3, 6)]


def spoil_a_part(out):
    part = max(out.glob("parts/*-shard1-part.snapshot"), key=lambda file: file.stat().st_mtime)
    data = bytearray(part.read_bytes())
    data[len(data) // 2] ^= 1
    part.write_bytes(data)


def replicas_of(lab, status):
    return list(lab.folder.glob(f"*/servers/{status['job']}/*"))


@pytest.mark.parametrize("where", ["local", "on agents"])
def test_the_old_job_goes_on_if_the_resized_one_cannot_load(brake, lab, etcd, counted, where):
    """A manifest is written only once every part has been read back."""
    out, harms = lab.folder / "web/model", [spoil_a_part]

    def spoil_at_manifest(request, forward):
        if request.command == "PUT" and ".manifest" in request.path and harms:
            harms.pop()(out)
        return forward()

    options = {"save_every": "never"}
    if where == "on agents":
        Ring(lab, etcd.url)
        options |= {"store": etcd.url, "agents": 4}
    with Proxy(start_nginx(lab, lab.folder / "web"), spoil_at_manifest) as web:
        job = lab.train(**counted.slow_options(out=f"{web.url}/model", **options))
        job.out = out
        first = job.wait_for_progress()
        undone = resize(job, 6, check=False)
        assert undone.returncode != 0 and "goes on with 3 servers: " in undone.stderr
        assert "a checksum is wrong" in undone.stderr
        second = job.wait_for_progress(first)
        assert (second["job"], len(second["servers"])) == (first["job"], 3)
        assert replicas_of(lab, first)

        resize(job, 6)
        wait_until(lambda: not replicas_of(lab, first), "the old replicas to go")
        counted.check(job)
        report = job.finish()
    assert len(report["continuations"]) == 1 and resizes_in(report) == [(3, 6)]
    assert "could not load" in job.process.output and "from 3 to 6 servers" in job.process.output


def test_a_resized_job_restarts_without_its_save_point(brake, lab, counted):
    job = lab.train(**counted.slow_options())
    job.wait_for_progress()
    resize(job, 4)
    resized = job.wait_for_progress()
    for part in job.out.glob("parts/*.snapshot"):
        part.unlink()
    for server in resized["servers"]:
        os.kill(server["pid"], signal.SIGKILL)
    counted.check(job)
    report = job.finish()
    assert len(report["continuations"]) == 1 and resizes_in(report) == [(3, 4)]


def test_it_is_refused_if_no_loan_could_hold_it(brake, lab, etcd, counted):
    Ring(lab, etcd.url, cores=2).add(3)
    agents = wait_until(lambda: len(all := list_agents(lab, etcd.url)) == 7 and all, "the agents")
    cores = 2 + 3 * max(agent["cores"] for agent in agents if agent["roles"] == ["server"])
    job = lab.train(**counted.slow_options(store=etcd.url, agents=7, max_cores=cores, workers=1))
    job.wait_for_progress()
    refused = resize(job, 5, check=False)
    assert "--max-cores" in refused.stderr and "5 servers need 5 machines" in refused.stderr
    assert job.status()["resize"] is None


def list_agents(lab, store):
    return json.loads(lab.run("agents", "--store", store, "--json", check=False).stdout or "[]")


def test_the_longest_stall_covers_the_pause_and_the_load_together(brake, lab, counted):
    def delay_parts(request, forward):
        if request.command in ("PUT", "GET") and ".snapshot" in request.path:
            now = time.monotonic()
            time.sleep(max(0, held_until.setdefault(request.command, now + 4) - now))
        return forward()

    held_until = {}
    with Proxy(start_nginx(lab, lab.folder / "web"), delay_parts) as web:
        job = lab.train(**counted.slow_options(out=f"{web.url}/model"))
        job.out = lab.folder / "web/model"
        job.wait_for_progress()
        resize(job, 4)
        counted.check(job)
        report = job.finish()
    assert resizes_in(report) == [(3, 4)]
    # The master allows for a late report, so it counts a little less than the 8 s.
    assert 6 < report["longest_stall_seconds"] < report["wall_seconds"]
    phases = report["phases"]
    assert phases["planning"] == 0 and phases["earlier_jobs"] > 4
    overlap = min(phases["scoring"], phases["exporting"])
    assert sum(phases.values()) - overlap == pytest.approx(report["wall_seconds"], abs=0.01)


def test_a_warm_start_that_shrinks_leaves_nothing_on_the_hosts_of_its_former_shards(brake, lab):
    home = start_nginx(lab, lab.folder / "home")
    deal = f"location ~ -shard4- {{ return 307 {home}$request_uri; }}"
    out = start_nginx(lab, lab.folder / "front", extra=deal) + "/model"
    nights = [CountedInput(lab.folder / f"night-{day}", rows=2000, seed=day) for day in (1, 2)]
    brake.release()
    for model in out, "expected":
        assert lab.train(**nights[0].options(out=model, state=None)).process.wait() == 0
    lab.train(**nights[1].options(out="expected", init="expected", state=None)).finish()
    brake.apply()
    job = lab.train(**nights[1].slow_options(out=out, init=out, servers=5))
    job.wait_for_progress()
    resize(job, 3)
    assert list(lab.folder.glob("home/model/parts/*.snapshot"))
    brake.release()
    assert job.process.wait() == 0, job.process.output
    assert sorted(lab.dump(out)) == sorted(lab.dump("expected"))
    assert not list(lab.folder.glob("*/model/parts/*.snapshot"))


@pytest.mark.parametrize("model", ["lr", "fm", "mf", "deep", "module"])
def test_each_model_ends_as_it_would_have(brake, lab, clicks, model):
    words, options = [], clicks | {"model": model, "epochs": 2}
    if model == "mf":
        lab.run("generate", "ratings", "--out", "logs", "--rows", 20_000, "--test-rows", 5_000)
        options |= {"data": "logs/train", "eval": "logs/test", "format": "ratings"}
    if model == "module":
        if SANITIZED or not TORCH.exists():
            pytest.skip("needs PyTorch, which cannot load a sanitized module")
        lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
        words = [ROOT / "examples/torch_clicks.toml", "--", TORCH, "torch_clicks.py"]
        options = clicks | {"command": "run", "code": ROOT / "examples", "param": "width=8"}
    if model == "deep" and SANITIZED:
        pytest.skip("under the thread sanitizer, its steps would take minutes")
    options |= {
        "workers": 1,
        "servers": 3,
        "staleness": 0,
        "step_rows": 50 if model == "module" else 100,
    }
    job = lab.train(*words, **options)
    job.wait_for_progress()
    resize(job, 4)
    report = job.finish()
    expected = lab.train(*words, **options, out="expected", state=None).finish()

    assert resizes_in(report) == [(3, 4)]
    assert 0 < report["continuations"][0]["save_point"]["rows"] < report["rows_trained"]
    for total in "rows_trained", "clicks":
        assert report.get(total) == expected.get(total)
    # Two undisturbed runs differ by up to 0.04% for `lr`, and 0.7% for the others.
    loss, noise = "rmse" if model == "mf" else "logloss", 0.004 if model == "lr" else 0.03
    assert report["eval"][loss] == pytest.approx(expected["eval"][loss], rel=noise)
    if model == "deep":  # The same ids were admitted.
        assert {tuple(row[:2]) for row in lab.dump()} == {
            tuple(row[:2]) for row in lab.dump("expected")
        }


SMALL = 300 << 20
STEPS = 40
# Each step adds 8 MB to each of three servers, so 40 do not fit.
GROWING_WORKER = f"""
import numpy, nightjar, time
task = nightjar.join()
while task.step < {STEPS}:
    while task.step == 27 and task.job.servers == 3:
        time.sleep(0.05)
    keys = task.route(0, numpy.arange(1000) + 1000 * task.step)
    task.push(keys, numpy.ones((1000, 1000), numpy.float32))
    ends = [nightjar.Position(0, task.step + i) for i in (0, 1)]
    task.wait_until_saved(task.commit(nightjar.StepSummary(*ends, rows=1)))
task.finish()
"""


@needs_python
def test_a_table_that_outgrows_its_servers_gets_more(lab, etcd):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "job.toml").write_text(
        '[[matrix]]\nname = "wide"\nwidth = 1000\nrule = "adagrad"\n'
    )
    lab.agent(etcd.url, "hub", sys.executable, "-c", GROWING_WORKER, roles="master,worker")
    for index in range(6):
        lab.agent(etcd.url, f"small-{index}", roles="server", memory=SMALL)
    options = {"agents": 7, "servers": 3, "workers": 1, "step_rows": 1, "give_up_after": "60s"}
    job = lab.train("job.toml", command="run", store=etcd.url, **options)
    report = job.finish()
    assert report["rows_trained"] == STEPS and resizes_in(report) == [(3, 6)]
    assert "its tables were outgrowing them" in job.process.output
