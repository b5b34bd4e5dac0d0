"""`forget` takes values out of every version, and nothing brings them back."""

import base64
import json
import os
import random
import re
import shutil
import signal
import struct
import threading
import urllib.request
import uuid

import pytest
import test_torch
from harness import BUILD, NIGHTJAR, SANITIZED, flags, free_ports, wait_until
from storage_servers import Proxy, answers, start_nginx, start_s3
from test_released import next_night, unpack
from test_tokens import write_parquet

GONE, KEPT, RARE = "gone", "kept", "rare"
SMALL = {"workers": 1, "servers": 2}


def mix(x):
    x = (x ^ x >> 30) * 0xBF58476D1CE4E5B9 % 2**64
    x = (x ^ x >> 27) * 0x94D049BB133111EB % 2**64
    return x ^ x >> 31


def feature(column, value):
    """Of names and values of up to 8 bytes: see docs/reference/schema.md."""
    return mix(
        mix(int.from_bytes(column.encode(), "little")) ^ int.from_bytes(value.encode(), "little")
    )


def write_night(lab, night, users=(GONE, KEPT), rows=2000, once=()):
    """Each of `users` has a tenth of the rows, and clicks far more than the others."""
    draw, lines = random.Random(night), ["click,user,site,friends\n"]
    for row in range(rows):
        is_keen = draw.random() < 0.1 * len(users)
        user = draw.choice(users) if is_keen else f"u{draw.randrange(300)}"
        user = once[row] if row < len(once) else user
        click = draw.random() < (0.6 if is_keen else 0.2)
        friends = "|".join(draw.sample([*users, *(f"u{i}" for i in range(8))], 2))
        lines.append(f"{click:d},{user},s{draw.randrange(20)},{friends}\n")
    (lab.folder / f"night-{night}.csv").write_text("".join(lines))
    return f"night-{night}.csv"


def options_of(lab, night, out="model", users=(GONE, KEPT), once=(), **more):
    data = write_night(lab, night, users, once=once)
    usual = {"format": "csv", "label": "click", "list": "friends:|", "init": out, "out": out}
    return usual | SMALL | {"data": data} | more


def train(lab, night, **options):
    lab.run("train", *flags(**options_of(lab, night, **options)))


def forget(lab, out="model", column="user", values=(GONE,), check=True):
    (lab.folder / "values").write_text("".join(f"{value}\r\n" for value in values))
    return lab.run("forget", out, "--column", column, "--values", "values", check=check)


def scores(lab, model, users, column="user"):
    """Of rows that differ only in one column."""
    rows = [{"user": "u1", "site": "s1", "friends": ""} | {column: user} for user in users]
    lines = [",".join(row.values()) + "\n" for row in rows]
    (lab.folder / "probe.csv").write_text("user,site,friends\n" + "".join(lines))
    return lab.run("predict", model, "--data", "probe.csv").stdout.split()


def ask(address, row):
    inputs = [{"name": k, "datatype": "BYTES", "shape": [1], "data": [v]} for k, v in row.items()]
    body = json.dumps({"inputs": inputs}).encode()
    with urllib.request.urlopen(f"http://{address}/v2/models/model/infer", body) as reply:
        return json.load(reply)["outputs"][0]["data"][0]


def versions(lab, out="model"):
    listed = json.loads(lab.run("versions", out, "--json").stdout)
    assert not any(version["damage"] for version in listed)
    return {version["version"]: version["state"] for version in listed}


def strings_in(value):
    if isinstance(value, dict | list):
        for inner in value.values() if isinstance(value, dict) else value:
            yield from strings_in(inner)
    elif isinstance(value, str):
        yield value


def files_with(folder, key):
    """Reports may have a key as a decimal, or its low half inside base64."""
    found = []
    for path in filter(os.path.isfile, folder.rglob("*")):
        data = path.read_bytes()
        if path.suffix in (".json", ".copy") and data != b"removed\n":
            for text in strings_in(json.loads(data)):
                if (
                    len(text) % 4 == 0
                    and text.replace("+", "").replace("/", "").strip("=").isalnum()
                ):
                    data += base64.b64decode(text)
        if struct.pack("<I", key % 2**32) in data or str(key).encode() in data:
            found.append(path.name)
    return found


@pytest.mark.parametrize("model", ["deep", "lr", "fm"])
def test_every_kept_version_scores_the_value_as_unseen(lab, model):
    size = {"model": model, "weights": None if model == "deep" else 2**22}
    for night in range(4):
        train(lab, night, **size, servers=3 if night == 3 and model == "deep" else 2)
    lab.run("rollback", "model")
    train(lab, 4, **size, no_publish=True)
    options = options_of(lab, 5, **size, eval="night-3.csv", max_loss=0.01)
    assert lab.run("train", *flags(**options), check=False).returncode == 3
    states = versions(lab)
    assert len(set(states.values())) == 5
    urls = [f"model/versions/{number}.json" for number in states]
    before = [scores(lab, url, [GONE, KEPT]) for url in urls]
    assert files_with(lab.folder / "model", feature("user", GONE))

    said = forget(lab).stdout
    assert f"      3  {2 if model == 'fm' else 1}\n" in said and versions(lab) == states
    assert not files_with(lab.folder / "model", feature("user", GONE))
    assert files_with(lab.folder / "model", feature("user", KEPT))
    for url, (gone, kept) in zip(urls, before, strict=True):
        now = scores(lab, url, [GONE, KEPT, "never"])
        assert now[0] != gone and now[1] == kept
        assert model == "deep" or now[0] == now[2]  # An unseen value of `deep` is its own noise.
        assert str(feature("user", GONE)) not in [row[1] for row in lab.dump(url)]

    lab.run("promote", "model", 5)
    train(lab, 6, **size, users=(KEPT,), accept="all")
    assert not files_with(lab.folder / "model", feature("user", GONE))
    assert "No version had weights" in forget(lab).stdout


@pytest.mark.parametrize("model", ["deep", "lr"])
def test_items_of_lists_and_shared_tables(lab, model):
    train(lab, 0, model=model, share="user,friends" if model == "deep" else None)
    rows = len(lab.dump())
    before = scores(lab, "model", [GONE, KEPT], "friends")
    said = forget(lab, column="friends").stdout
    after = scores(lab, "model", [GONE, KEPT], "friends")
    assert len(lab.dump()) == rows - 1 and after[0] != before[0] and after[1] == before[1]
    assert ("share its table" in said) == (model == "deep")
    if model == "deep":
        assert "No version had weights" in forget(lab, column="user").stdout


@test_torch.pytestmark
def test_the_tables_of_a_module(lab):
    lab.env["PYTHONPATH"] = f"{BUILD / 'python'}:{test_torch.EXAMPLES}"
    lab.env["PYTHONDONTWRITEBYTECODE"] = "1"
    test_torch.write_night(lab.folder / "night", 3000, 1)
    test_torch.start(lab, "Echo", data="night", param="width=4", workers=1).finish()
    before = lab.dump()
    forget(lab, column="item", values=["i7"])  # It has a table of its own, and a shared one.
    forget(lab, column="interests", values=["golf"])
    after = lab.dump()
    assert sorted(row[0] for row in before if row not in after) == ["0", "1", "2"]


def test_a_count_is_forgotten_too(lab):
    train(lab, 0, model="deep", min_count=2, once=[RARE, "control"])
    forget(lab, values=[RARE])
    train(lab, 1, model="deep", min_count=2, once=[RARE, "control"])
    keys = [row[1] for row in lab.dump()]
    assert str(feature("user", "control")) in keys and str(feature("user", RARE)) not in keys


def test_kept_ratings_go_and_no_refit_brings_them_back(lab):
    def train_ratings(night, users):
        draw = random.Random(night)
        pairs = [(draw.choice(users), draw.randrange(100)) for _ in range(1500)]
        lines = [f"{u},i{i},{3 + (len(u) + i) % 2 + draw.random():.3f}\n" for u, i in pairs]
        (lab.folder / f"{night}.csv").write_text("".join(lines))
        options = {"format": "ratings", "init": "model", "out": "model", "accept": "all"}
        return lab.run("train", *flags(**options, data=f"{night}.csv")).stderr

    users = [f"u{i}" for i in range(200)]
    for night in range(2):
        train_ratings(night, [GONE, *users])
    assert len(files_with(lab.folder / "model/_ratings", feature("user", GONE))) == 2
    forget(lab)
    assert "not refitted" not in train_ratings(2, users)
    shutil.rmtree(lab.folder / "model/_ratings")
    assert "may hold forgotten ratings" in train_ratings(3, users)
    assert not files_with(lab.folder / "model", feature("user", GONE))


def test_what_cannot_be_forgotten_is_refused_and_nothing_changes(lab):
    train(lab, 0, cross="user:site")
    train(lab, 1)

    def files():
        return {path: path.read_bytes() for path in lab.folder.glob("model/*/*")}

    before = files()
    for column, why in [("user", "has the cross"), ("usr", "lists are: user, site, friends")]:
        done = forget(lab, column=column, check=False)
        assert done.returncode == 2 and why in done.stderr
    assert files() == before

    (damaged, *_) = json.loads((lab.folder / "model/versions/1.json").read_text())["model"]["parts"]
    (lab.folder / f"model/{damaged['name']}.state").write_bytes(bytes(int(damaged["state_bytes"])))
    done = forget(lab, column="friends", check=False)
    assert done.returncode == 1 and "give up version 1" in done.stderr
    (lab.folder / "model/versions/1.json").unlink()
    forget(lab, column="friends")
    assert not list(lab.folder.glob(f"model/{damaged['name']}*"))


@pytest.mark.parametrize("no_publish", [None, True])
def test_a_job_that_was_under_way_publishes_nothing(brake, lab, no_publish):
    brake.release()
    train(lab, 0)
    brake.apply()
    options = options_of(lab, 1, users=(KEPT,), accept="all", no_publish=no_publish)
    options |= {"step_rows": 2, "staleness": 0, "save_every": "1s", "give_up_after": "10m"}
    job = lab.train(**options)
    saved = []
    job.wait_for(
        lambda _: saved.extend(lab.folder.glob("model/parts/*-save*.manifest")) or saved,
        "a save point",
    )
    saved += lab.folder.glob("model/parts/*-save1-*.snapshot")
    forget(lab)
    assert not any(path.exists() for path in saved)
    brake.release()
    assert job.process.wait() == 1 and "has forgotten some values" in job.process.output
    assert versions(lab) == {1: "current"} and not list(lab.folder.glob("model/parts/*-save*"))
    assert lab.train(**options).process.wait() == 0
    gone, never = scores(lab, "model/versions/2.json", [GONE, "never"])
    assert gone == never


def test_a_job_that_begins_during_the_forgetting_publishes_nothing(brake, lab):
    brake.release()
    www = lab.folder / "www"
    nginx, jobs = start_nginx(lab, www), []
    train(lab, 0, out=nginx + "/model")

    def intercept(request, forward):
        if request.command == "PUT" and request.path.endswith(".weights") and not jobs:
            brake.apply()
            options = options_of(lab, 1, nginx + "/model", step_rows=2, staleness=0)
            jobs.append(lab.train(**options))
            jobs[0].wait_for_rows(10)
        return forward()

    with Proxy(nginx, intercept) as proxy:
        forget(lab, proxy.url + "/model")
    brake.release()
    assert jobs[0].process.wait() == 1 and "has forgotten some values" in jobs[0].process.output
    assert not files_with(www / "model", feature("user", GONE))


def test_a_job_that_has_yet_to_load_its_parent_says_why_it_fails(lab):
    nginx, jobs, forgotten = start_nginx(lab, lab.folder / "www"), [], []
    train(lab, 0, out=nginx + "/model")
    one_at_a_time = threading.Lock()

    def intercept(request, forward):
        if request.path.endswith(".weights") and jobs and "Starting job" in jobs[0].output:
            with one_at_a_time:
                forgotten[:] = forgotten or [forget(lab, nginx + "/model")]
        return forward()

    with Proxy(nginx, intercept) as proxy:
        options = options_of(lab, 1, proxy.url + "/model", users=(KEPT,), accept="all")
        jobs.append(lab.start(NIGHTJAR, "train", *flags(**options)))
        assert jobs[0].wait() == 1 and "has forgotten some values" in jobs[0].output, jobs[0].output
        lab.run("train", *flags(**options))
    gone, never = scores(lab, "www/model/versions/2.json", [GONE, "never"])
    assert gone == never


def test_a_crash_at_any_write_leaves_whole_versions(lab):
    www = lab.folder / "www"
    nginx = start_nginx(lab, www)
    for night in range(2):
        train(lab, night, out=nginx + "/start", model="deep", layers=4)
    kept = scores(lab, "www/start", [KEPT])
    (lab.folder / "values").write_text(GONE)
    writes, crash_at, command = 0, 0, None

    def intercept(request, forward):
        nonlocal writes
        writes += request.command in ("PUT", "MOVE", "DELETE")
        if writes < crash_at:
            return forward()
        if wait_until(lambda: command, "the command").running():
            os.kill(command.pid, signal.SIGKILL)
        return 500

    while command is None or command.wait() != 0:
        writes, crash_at, command = 0, crash_at + (7 if SANITIZED else 1), None
        model = f"www/model-{crash_at}"
        shutil.copytree(www / "start", lab.folder / model)
        with Proxy(nginx, intercept) as proxy:
            url = f"{proxy.url}/model-{crash_at}"
            command = lab.start(NIGHTJAR, "forget", url, "--column=user", "--values=values")
            command.wait()
        url = f"{nginx}/model-{crash_at}"
        assert len(versions(lab, url)) == 2 and scores(lab, url, [KEPT]) == kept
        forget(lab, url)
        assert not files_with(lab.folder / model, feature("user", GONE))
    assert crash_at > 20


@pytest.mark.parametrize("pinned", ["", "/versions/1.json"])
def test_a_running_server_follows(lab, pinned):
    train(lab, 0, model="deep")
    address = f"127.0.0.1:{free_ports(1)[0]}"
    server = lab.start(NIGHTJAR, "serve", "model" + pinned, *flags(listen=address))
    wait_until(lambda: answers(server, f"http://{address}/v2/health/ready"), "the server")

    def served():
        return ask(address, {"user": GONE, "site": "s1", "friends": ""})

    before = served()
    forget(lab)
    after = float(scores(lab, "model", [GONE])[0])
    assert abs(before - after) > 1e-3
    wait_until(lambda: abs(served() - after) < 1e-5, "the revised version")


def test_on_s3(lab):
    out = start_s3(lab) + "/model"
    for night in range(3):
        train(lab, night, out=out)
    forget(lab, out)
    lab.run("rollback", out, 1)
    gone, never = scores(lab, out, [GONE, "never"])
    assert gone == never


@pytest.mark.parametrize("release", ["0.1.0", "0.3.0", "0.4.0"])
def test_a_model_of_an_earlier_release(lab, release):
    options = unpack(lab, release, "models/csv")
    header, *lines = (lab.folder / "train").read_text().splitlines(keepends=True)
    user = lines[0].split(",")[header.split(",").index("user")]
    before = lab.dump()
    forget(lab, values=[user])
    after = lab.dump()
    # In the oldest model, L1 has left that user only optimizer state.
    assert len(after) == len(before) - (release > "0.1.0") and all(row in before for row in after)
    assert len(list(lab.folder.glob("model/parts/*-forget*"))) == 2
    (lab.folder / "more").write_text("".join([header, *lines[:11]]))
    lab.train(**options, **next_night(release), epochs=1).finish()


def test_many_commands_at_once_all_forget(lab):
    for night in range(3):
        train(lab, night, model="deep", layers=4, accept="all")
    users, commands = [f"u{i}" for i in range(6)], []
    for user in users:
        (lab.folder / user).write_text(user)
    for user in users:
        commands.append(lab.start(NIGHTJAR, "forget", "model", "--column=user", "--values", user))
    assert [command.wait() for command in commands] == [0] * len(users)
    assert len(versions(lab)) == 3 and files_with(lab.folder / "model", feature("user", KEPT))
    assert not any(files_with(lab.folder / "model", feature("user", user)) for user in users)


def test_a_paused_command_that_was_evicted_damages_no_version(lab):
    www = lab.folder / "www"
    nginx = start_nginx(lab, www)
    for night in range(2):
        train(lab, night, out=nginx + "/start", model="deep", layers=4)
    (lab.folder / "kept").write_text(KEPT)

    def evict_and_die(request, forward):
        return 403 if request.command == "PUT" and "/parts/" in request.path else forward()

    def pause(request, forward):
        nonlocal moves
        moves += request.command == "MOVE" and ".upload" not in request.path
        if moves == pause_at and not others:
            words = [f"{evicting.url}/{name}", "--column=user", "--values=kept"]
            others.append(lab.run("forget", *words, check=False))
        return forward()

    for pause_at in range(1, 4):  # Before the swap of each version's file, and of report.json.
        moves, others, name = 0, [], f"model-{pause_at}"
        shutil.copytree(www / "start", www / name)
        with Proxy(nginx, evict_and_die) as evicting, Proxy(nginx, pause) as pausing:
            forget(lab, f"{pausing.url}/{name}")
        assert others[0].returncode == 1 and len(versions(lab, f"{nginx}/{name}")) == 2
        assert not files_with(www / name, feature("user", GONE))


def test_jobs_wait_for_a_command_that_a_publication_has_made_start_over(lab):
    www = lab.folder / "www"
    nginx, jobs, revisers = start_nginx(lab, www), [], set()
    train(lab, 0, out=nginx + "/model")
    one_at_a_time = threading.Lock()

    def start_a_job_in_each_pass(request, forward):
        with one_at_a_time:
            reviser = request.path.endswith(".weights") and re.search(r"forget\w+", request.path)
            if request.command == "PUT" and reviser and reviser[0] not in revisers:
                revisers.add(reviser[0])
                options = options_of(lab, len(revisers), nginx + "/model", (KEPT,), accept="all")
                job = lab.start(NIGHTJAR, "train", *flags(**options))
                jobs.append(job)
                wait_until(lambda: "waiting for `forget`" in job.output or not job.running(), "it")
        return forward()

    with Proxy(nginx, start_a_job_in_each_pass) as proxy:
        forget(lab, proxy.url + "/model")
    assert [job.wait() for job in jobs] == [0, 0] and len(versions(lab, nginx + "/model")) == 3
    assert not files_with(www / "model", feature("user", GONE))


def test_an_overtaken_job_ends_at_its_next_save_point(brake, lab):
    brake.release()
    out = start_nginx(lab, lab.folder / "www") + "/model"
    train(lab, 0, out=out)
    brake.apply()
    options = options_of(lab, 1, out, accept="all", step_rows=1, staleness=0)
    options["data"] = write_night(lab, 1, (KEPT,), rows=50_000)
    job = lab.train(**options, save_every="1s", give_up_after="10m")
    job.wait_for_rows(10)
    forget(lab, out)
    assert job.process.wait() == 1 and "has forgotten some values" in job.process.output
    assert not files_with(lab.folder / "www/model", feature("user", GONE))


def test_a_server_that_stays_on_an_older_version_takes_up_its_revision(lab):
    rows = [line.split(",") for line in (lab.folder / write_night(lab, 2)).read_text().split()]
    (lab.folder / "no-site.csv").write_text("".join(f"{c},{u},{f}\n" for c, u, _, f in rows))
    train(lab, 0, data="no-site.csv")
    address = f"127.0.0.1:{free_ports(1)[0]}"
    server = lab.start(NIGHTJAR, "serve", "model", *flags(listen=address))
    wait_until(lambda: answers(server, f"http://{address}/v2/health/ready"), "the server")

    def served(user):
        return ask(address, {"user": user, "friends": ""})

    assert served(GONE) != served("never")
    train(lab, 1, accept="all")
    wait_until(lambda: "stays in use" in server.output, "the refusal of version 2")
    forget(lab)
    wait_until(lambda: served(GONE) == served("never"), "the revision of version 1")
    assert served(KEPT) != served("never")


@pytest.mark.parametrize(
    "cached",
    [
        pytest.param(("report.json",), id="report"),
        pytest.param(
            ("report.json", "report.copy"),
            id="both",
            marks=pytest.mark.xfail(strict=True, reason="docs/known-issues.md"),
        ),
    ],
)
def test_a_stale_report_undoes_no_rollback_but_a_restored_backup_does(lab, cached):
    www, stale = lab.folder / "www", []
    nginx = start_nginx(lab, www)
    for night in range(2):
        train(lab, night, out=nginx + "/model")
    shutil.copytree(www / "model", www / "backup")

    def cache(request, forward):
        if stale and request.path.endswith(cached):
            request.path = request.path.replace("/model/", "/backup/")
        return forward()

    with Proxy(nginx, cache) as proxy:
        address, row = f"127.0.0.1:{free_ports(1)[0]}", {"user": KEPT, "site": "s1", "friends": ""}
        server = lab.start(NIGHTJAR, "serve", proxy.url + "/model", *flags(listen=address))
        wait_until(lambda: answers(server, f"http://{address}/v2/health/ready"), "the server")
        of_second = ask(address, row)
        lab.run("rollback", nginx + "/model")
        wait_until(lambda: ask(address, row) != of_second, "the rollback")
        stale.append(True)
        wait_until(
            lambda: "older than" in server.output or ask(address, row) == of_second, "a poll"
        )
        assert ask(address, row) != of_second
        shutil.copytree(www / "backup", www / "model", dirs_exist_ok=True)
        wait_until(lambda: ask(address, row) == of_second, "the restored version")


@pytest.mark.parametrize(
    ("in_logs", "in_list"),
    [
        (lambda id_: str(id_), lambda id_: id_.hex.upper()),
        (lambda id_: str(id_).upper(), str),
        (lambda id_: id_.hex, str),
        (lambda id_: id_.bytes[:8], lambda id_: "0x" + id_.hex[:16]),
        (lambda id_: id_.bytes[:8], lambda id_: repr(id_.bytes[:8])),
        (lambda id_: id_.bytes, lambda id_: base64.b64encode(id_.bytes).decode()),
    ],
    ids=["usual", "capitals", "no-dashes", "hex", "escapes", "base64"],
)
def test_values_that_are_spelt_otherwise_than_in_the_logs(lab, in_logs, in_list):
    draw = random.Random(0)
    ids = [uuid.UUID(bytes=draw.randbytes(16), version=4) for _ in range(100)]
    users = [in_logs(draw.choice(ids)) for _ in range(3000)]
    clicks = [int(draw.random() < 0.3) for _ in users]
    write_parquet(lab.folder / "0.parquet", {"click": clicks, "user": users})
    options = {"model": "deep", "layers": 4, "categorical": "user", "accept": "all"}
    lab.run("train", *flags(data="0.parquet", label="click", out="model", **SMALL, **options))
    assert "      1  3\n" in forget(lab, values=map(in_list, ids[:3])).stdout


def test_a_value_in_a_spelling_that_cannot_be_undone_is_refused(lab):
    lines = [f"{int(row % 7 < 2)},{row % 150 + 1}\n" for row in range(3000)]
    (lab.folder / "0.csv").write_text("click,user\n" + "".join(lines))
    options = {
        "format": "csv",
        "label": "click",
        "categorical": "user",
        "model": "deep",
        "accept": "all",
    }
    lab.run("train", *flags(data="0.csv", out="model", **SMALL, **options))
    for odd in "007", "1,234":
        done = forget(lab, values=[*range(1, 100), odd], check=False)
        assert done.returncode == 2 and f"would have spelt '{odd}'" in done.stderr
    assert "      1  2\n" in forget(lab, values=["7", "8.0"]).stdout


def test_borrowed_tables_have_the_lenders_columns(lab):
    deep = {"model": "deep", "layers": 4, "accept": "all"}
    train(lab, 0, out="lender", cross="site:friends", **deep)
    train(lab, 1, init=None, init_tables="lender", ignore="user", **deep)
    assert files_with(lab.folder / "model", feature("user", GONE))
    forget(lab)
    assert not files_with(lab.folder / "model", feature("user", GONE))
    done = forget(lab, column="friends", check=False)
    assert done.returncode == 2 and "still has the weights of the cross" in done.stderr


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md")
def test_no_copy_of_a_weight_stays_in_a_table_that_has_doubled(lab):
    train(lab, 0, weights=2**16)
    train(lab, 1, weights=2**17, users=(KEPT,), accept="all")
    keen = {row[2] for row in lab.dump("model/versions/1.json")}
    forget(lab)
    (weight,) = keen - {row[2] for row in lab.dump("model/versions/1.json")}
    assert weight not in [row[2] for row in lab.dump()]


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md")
def test_a_job_that_is_under_way_loses_no_work(brake, lab):
    brake.release()
    train(lab, 0)
    brake.apply()
    job = lab.train(**options_of(lab, 1, users=(KEPT,), accept="all", step_rows=2, staleness=0))
    job.wait_for_rows(10)
    forget(lab)
    brake.release()
    assert job.process.wait() == 0


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md")
def test_a_report_does_not_show_which_values_came_in_one_row(lab):
    train(lab, 0)
    report = json.loads((lab.folder / "model/report.json").read_text())
    (table,) = report["model"]["job"]["averages"]["tables"]
    assert base64.b64decode(table).count(struct.pack("<Q", feature("user", GONE))) <= 1


@pytest.mark.xfail(strict=True, reason="docs/known-issues.md")
def test_a_folder_does_not_show_a_users_ratings(lab):
    lines = [f"{GONE if i < 50 else i % 97},i{i % 89},{1 + i % 5}\n" for i in range(3000)]
    (lab.folder / "0.csv").write_text("".join(lines))
    options = {"format": "ratings", "init": "model", "out": "model", "accept": "all"}
    lab.run("train", *flags(data="0.csv", **options))
    rating = struct.pack("<QQf", feature("user", GONE), feature("item", "i3"), 4)
    files = filter(os.path.isfile, (lab.folder / "model").rglob("*"))
    assert not any(rating in file.read_bytes() for file in files)
