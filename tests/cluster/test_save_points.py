"""A job writes save points as it trains, and a continuation goes on from the newest sound one."""

import json
import re
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from audit import CountedInput
from harness import BUILD, ROOT, SANITIZED, wait_until
from storage_servers import Proxy, call_s3, start_nginx, start_s3
from test_continuations import TORCH, Ring, await_continuation

ON_A_RING = {"agents": 4, "save_every": "1s"}


def await_save_point(job, after=0):
    """Returns the status that first shows a save point with rows, and with a higher number."""

    def has_one(status):
        newest = status["save_point"]
        return newest and newest["number"] > after and newest["rows"] > 0

    return job.wait_for(has_one, "a save point")


def stop_and_list(job, ring, status):
    """Loses the ring's machines, so that no more save points come. Returns the two newest."""
    ring.lose(status)

    def numbers():
        newest = job.wait_for(lambda now: "a continuation" in now["explanation"], "the loss")[
            "save_point"
        ]
        names = (file.name for file in job.out.glob("parts/*.manifest"))
        found = sorted(int(re.search(r"save(\d+)", name)[1]) for name in names)
        return found if len(found) == 2 and found[1] == newest["number"] else None

    return wait_until(numbers, "just two save points")


def test_a_warm_start_with_a_range_of_workers_goes_on_from_its_save_point(
    brake, lab, etcd, counted
):
    tonight = CountedInput(lab.folder / "tonight", rows=30_000, seed=2)
    brake.release()
    for out in ("model", "expected"):
        lab.train(**counted.options(out=out, state=None)).finish()
    lab.train(**tonight.options(out="expected", init="expected", state=None)).finish()
    brake.apply()
    ring = Ring(lab, etcd.url)
    options = {"store": etcd.url, "init": "model", "workers": "1..4"} | ON_A_RING
    job = lab.train(**tonight.slow_options(**options))
    first = await_save_point(job)
    assert 0 <= first["save_point"]["age_seconds"] < first["seconds"]
    assert "Save point" in lab.run("status", *job.where).stdout
    metrics = urlopen(urlsplit(first["page"])._replace(path="/metrics").geturl()).read().decode()
    age, elapsed = (
        float(re.search(rf"^nightjar_{name}_seconds (\S+)", metrics, re.MULTILINE)[1])
        for name in ("save_point_age", "elapsed")
    )
    assert 0 <= age < elapsed
    ring.wipe(first)
    second = await_continuation(job, first)
    report = job.finish()

    (entry,) = report["continuations"]
    base = entry["save_point"]
    assert base["job"] == first["job"] and base["rows"] >= first["save_point"]["rows"]
    assert second["rows_trained"] >= base["rows"]
    assert first["rows_trained"] <= base["rows"] + entry["rows_trained_again"] < tonight.rows
    assert f"continues it from save point {base['number']}" in job.process.output
    assert report["rows_trained"] == tonight.rows
    assert sorted(lab.dump("model")) == sorted(lab.dump("expected"))
    assert not list(job.out.glob("parts/*-save*"))


@pytest.mark.parametrize("harm", ["flipped", "removed"])
def test_a_damaged_save_point_gives_way_to_the_one_before(brake, lab, etcd, counted, harm):
    ring = Ring(lab, etcd.url)
    job = lab.train(**counted.slow_options(store=etcd.url, **ON_A_RING))
    first = await_save_point(job, after=await_save_point(job)["save_point"]["number"])
    older, newest = stop_and_list(job, ring, first)
    (part,) = job.out.glob(f"parts/*-save{newest}-shard1-part.snapshot")
    if harm == "removed":
        part.unlink()
    else:
        data = bytearray(part.read_bytes())
        data[len(data) // 2] ^= 1
        part.write_bytes(data)
    ring.wipe(first)
    counted.check(job)

    chain = job.finish()["continuations"]
    bases = [entry["save_point"]["number"] for entry in chain]
    assert bases == ([older] if harm == "removed" else [newest, older])
    assert harm == "removed" or f"part 1 of save point {newest} cannot be read" in chain[1]["cause"]


def test_a_loss_in_the_export_and_another_while_the_save_point_is_loaded(brake, lab, etcd, counted):
    ring, held, asked = Ring(lab, etcd.url), {"export", "load"}, set()

    def hold(request, forward):
        if request.command == "PUT" and "shard2-server" in request.path and "export" in held:
            return 503
        if request.command == "GET" and ".snapshot" in request.path and "load" in held:
            asked.add(request.path)
            return 503
        return forward()

    with Proxy(start_nginx(lab, lab.folder / "web"), hold) as web:
        options = {"store": etcd.url, "out": f"{web.url}/model"} | ON_A_RING
        job = lab.train(**counted.slow_options(**options))
        job.out = lab.folder / "web/model"
        await_save_point(job)
        brake.release()
        first = job.wait_for(lambda now: now["state"] == "exporting", "the export")
        ring.wipe(first)
        wait_until(lambda: len(asked) == 3, "the parts to be asked for")
        second = job.wait_for(lambda now: all(each["pid"] for each in now["servers"]), "servers")
        assert second["continues"] == first["job"] and second["state"] == "starting"
        ring.wipe(second)
        held.clear()
        counted.check(job)
        entry = job.finish()["continuations"][0]
    assert entry["save_point"]["rows"] + entry["rows_trained_again"] == counted.rows
    assert not list(job.out.glob("parts/*-save*"))


def test_a_master_that_storage_refuses_keeps_the_save_points(brake, lab, etcd, counted):
    ring, refused = Ring(lab, etcd.url), []

    def refuse_two_looks(request, forward):
        if request.command == "GET" and request.path.endswith(".manifest") and refused:
            return refused.pop()
        return forward()

    with Proxy(start_nginx(lab, lab.folder / "web"), refuse_two_looks) as web:
        options = {"store": etcd.url, "out": f"{web.url}/model"} | ON_A_RING
        job = lab.train(**counted.slow_options(**options))
        job.out = lab.folder / "web/model"
        first = await_save_point(job)
        ring.lose(first)
        refused += [403, 403]
        ring.wipe(first)
        counted.check(job)
        (entry,) = job.finish()["continuations"]
    assert not refused and entry["save_point"]["number"] >= first["save_point"]["number"]


def test_s3_serves_a_continuation_and_a_resize(brake, lab, etcd, counted):
    bucket = start_s3(lab)
    ring = Ring(lab, etcd.url)
    job = lab.train(**counted.slow_options(store=etcd.url, out=f"{bucket}/model", **ON_A_RING))
    first = await_save_point(job)
    assert b"-part.snapshot" in call_s3(lab, "GET", f"{bucket}/?list-type=2").stdout
    ring.wipe(first)
    await_continuation(job, first)
    lab.run("resize", "--servers", 6, *job.where)
    brake.release()
    assert job.process.wait() == 0, job.process.output

    report = json.loads(call_s3(lab, "GET", f"{bucket}/model/report.json").stdout)
    lost, resized = report["continuations"]
    assert lost["save_point"]["rows"] >= first["save_point"]["rows"]
    assert resized["resized"] == {"from": 3, "to": 6}
    counted.check_model(lab, f"{bucket}/model")
    assert b"-save" not in call_s3(lab, "GET", f"{bucket}/?list-type=2").stdout


def test_full_storage_stops_only_the_save_points_and_they_make_way_for_the_model(
    brake, lab, counted
):
    out, is_full = lab.folder / "web/model", []

    def refuse_while_save_points_fill_it(request, forward):
        is_refused = request.command == "PUT" and is_full and any(out.glob("parts/*.snapshot"))
        return 507 if is_refused else forward()

    with Proxy(start_nginx(lab, lab.folder / "web"), refuse_while_save_points_fill_it) as web:
        job = lab.train(**counted.slow_options(out=f"{web.url}/model", save_every="1s"))
        job.out = out
        await_save_point(job)
        is_full.append(True)
        failed = job.wait_for(lambda now: "507" in now["save_point_failure"], "a failure")
        later = job.wait_for_progress(failed)
        assert later["save_point"]["number"] == failed["save_point"]["number"]
        assert later["save_point"]["age_seconds"] > failed["save_point"]["age_seconds"]
        counted.check(job)


def test_a_stopped_job_keeps_its_save_points_until_it_is_replaced(brake, lab, counted):
    options = counted.slow_options(save_every="1s")
    job = lab.train(**options)
    saved = await_save_point(job)["save_point"]
    lab.run("cancel", *job.where)
    job.process.wait()
    job = lab.train(**options | {"save_every": "never"})
    resumed = job.wait_for_progress()
    assert resumed["save_point"]["number"] >= saved["number"]
    assert len(list(job.out.glob(f"parts/*-save{resumed['save_point']['number']}[-.]*"))) == 4
    lab.run("cancel", *job.where)
    job.process.wait()
    job = lab.train("--fresh", **options | {"save_every": "never"})
    wait_until(lambda: "Starting job" in job.process.output, "the new job")
    assert not list(job.out.glob("parts/*-save*"))
    counted.check(job)


@pytest.mark.parametrize("model", ["lr", "fm", "deep", "module"])
def test_each_model_counts_its_rows_and_clicks_once(brake, lab, etcd, clicks, model):
    words, epochs = [], 2 if model == "deep" else 1
    options = {"model": model, "epochs": epochs}
    if model == "module":
        if SANITIZED or not TORCH.exists():
            pytest.skip("needs PyTorch, which cannot load a sanitized module")
        lab.env |= {"PYTHONPATH": str(BUILD / "python"), "PYTHONDONTWRITEBYTECODE": "1"}
        words = [ROOT / "examples/torch_clicks.toml", "--", TORCH, "torch_clicks.py"]
        options = {"command": "run", "code": ROOT / "examples", "param": "width=8"}
    ring = Ring(lab, etcd.url, allow_code=True)
    # Under the thread sanitizer, a step of `deep` takes 0.2 s however few rows it has.
    step_rows = 160 if model == "deep" else 32
    shape = {"workers": 1, "servers": 3, "staleness": 0, "step_rows": step_rows}
    job = lab.train(*words, store=etcd.url, **ON_A_RING, **shape, **clicks, **options)
    ring.wipe(await_save_point(job))
    report = job.finish()
    labels = [line[0] for file in clicks["data"].glob("*.tsv") for line in file.open()]
    assert (report["rows_trained"], report["clicks"]) == (epochs * len(labels), labels.count("1"))
    assert report["continuations"][0]["save_point"]["rows"] > 0


def test_save_points_that_nothing_could_use_are_refused(lab, counted):
    for options, words in [
        ({"save_every": "60"}, "from 1s to 1000h, or never"),
        ({"save_every": "1m", "give_up_after": "never"}, "needs --give-up-after"),
    ]:
        job = lab.train(**counted.options(**options))
        assert job.process.wait() == 2 and words in job.process.output


def test_the_redirects_that_spread_a_models_parts_also_spread_its_save_points(
    brake, lab, etcd, counted
):
    """The rule is that of deploy/storage.sh. Without it, one host would take every part."""
    home = start_nginx(lab, lab.folder / "home")
    deal = f"location ~ -shard1- {{ return 307 {home}$request_uri; }}"
    out = start_nginx(lab, lab.folder / "front", extra=deal) + "/model"
    Ring(lab, etcd.url)
    job = lab.train(**counted.slow_options(store=etcd.url, out=out, **ON_A_RING))
    await_save_point(job)
    assert list(lab.folder.glob("home/model/parts/*-shard1*.snapshot"))
    assert not list(lab.folder.glob("front/model/parts/*-shard1*.snapshot"))
    brake.release()
    assert job.process.wait() == 0, job.process.output
    assert not list(lab.folder.glob("*/model/parts/*.snapshot"))
