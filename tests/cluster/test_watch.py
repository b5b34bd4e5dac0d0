"""The master's page and metrics."""

import json
import os
import re
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from urllib.parse import urlsplit

import pytest
from browser import get
from harness import BUILD, free_range, parent_of, wait_until
from prometheus_client.parser import text_string_to_metric_families


@pytest.fixture
def full_size(lab):
    server = lab.start(BUILD / "synthetic_page")
    return wait_until(lambda: server.output.strip(), "the link")


def connect(url):
    return socket.create_connection(("127.0.0.1", urlsplit(url).port))


def metrics(page):
    code, text = get(page + "metrics")
    assert code == 200, text
    samples = [s for family in text_string_to_metric_families(text) for s in family.samples]
    return {(sample.name, *sample.labels.values()): sample.value for sample in samples}


def test_a_full_size_job_is_drawn_whole_and_its_names_are_text(full_size, tab):
    tab.open(full_size)
    page = wait_until(lambda: "Stalled" in (now := tab.markup()) and now, "a confirmed status")
    assert len(re.findall(r'title="task \d+,', page)) == 800
    assert len(re.findall(r'title="shard \d+,', page)) == 64
    assert re.findall(r'class="(bad|warn)" title="shard (\d+)', page) == [
        ("bad", "9"),
        ("warn", "30"),
    ]
    assert page.count("<polyline") == 2 and "NaN" not in page
    assert "Stalled: task 417" in page and "Furthest behind: task 417" in page
    assert "Slowest: task 63" in page
    assert "<b>" not in re.sub(r'title="[^"]*"', "", page)
    for name in ("matrix19", "file0", "data0", "out0", "host417", "detail199"):
        assert f"&lt;b&gt;{name}&lt;/b&gt;" in page
    assert not re.search(r"https?:|\bsrc=", get(full_size)[1])


def test_on_a_phone_nothing_is_cut_off_and_a_tap_shows_the_tooltip(full_size, tab):
    tab.open(full_size, phone=True)
    rightmost = """Math.max(...[...document.querySelectorAll("main *, #verdict")]
        .map((e) => e.getBoundingClientRect().right))"""
    assert tab.evaluate(rightmost) <= 375
    assert tab.evaluate('document.querySelector("#timeline td:last-child").offsetWidth') > 200
    tab.tap("#tasks :nth-child(64)")
    tab.wait_for("#tasks-picked", "task 63, attempt 0 on <b>host63</b>")
    tab.tap("#shards :nth-child(31)")
    tab.wait_for("#shards-picked", "in sync: 30, 31; shard 30 has 2 of 3 copies: server 32 needs")


def test_viewers_share_queries_and_slow_clients_hold_nobody_up(full_size):
    slow = [connect(full_size) for _ in range(400)]
    for client in slow[::2]:
        client.sendall(b"GET /status.json HTTP/1.1\r\nHost: loc")

    def queries(_=None):
        return json.loads(get(full_size + "status.json")[1])["rows_trained"]

    start = time.monotonic()
    with ThreadPoolExecutor(100) as viewers:
        last = max(viewers.map(queries, range(200)))
    assert last <= 1 + 2 * (time.monotonic() - start)
    assert queries() > last  # Never an answer from before the request.
    for client in slow:
        client.close()


def test_bad_requests_are_refused(full_size):
    assert get(full_size, "POST")[0] == 405
    assert get(full_size + "cancel")[0] == 404
    assert get(full_size, Host="example.com")[0] == 401
    with pytest.raises(OSError):
        get(full_size, Cookie="x" * 100_000)
    assert get(full_size, Host="localhost:8080")[0] == 200


def test_page_follows_a_real_job_through_a_kill_and_a_new_master(lab, brake, counted):
    job = lab.train(**counted.slow_options())
    status = job.wait_for_progress()
    page = status["page"]
    os.kill(status["tasks"][1]["pid"], signal.SIGKILL)
    job.wait_for(lambda now: now["tasks"][1]["attempt"] == 2, "a replacement")
    os.kill(status["master"]["pid"], signal.SIGKILL)
    status = job.wait_for(lambda now: now["master"]["attempt"] == 2, "a new master")
    assert status["page"] == page
    assert f"Watch it at {page}" in lab.run("status", *job.where).stdout
    values = metrics(page)
    assert values["nightjar_rows_trained_total",] >= status["rows_trained"] > 0
    assert values["nightjar_attempts_replaced_total", "killed"] == 1
    assert values["nightjar_shard_copies", "2"] == 3

    def timed(now):
        return sum(bucket["steps"] for bucket in now["step_times"])

    # Times are live and steps are as last saved, so times can be ahead for a moment. If they were
    # counted twice, they would stay ahead.
    first = timed(job.wait_for(timed, "timed steps"))
    job.wait_for(
        lambda now: first <= timed(now) < sum(task["steps"] for task in now["tasks"]),
        "fewer timed steps than steps",
    )
    status = job.wait_for(lambda now: len(now["stage_times"]) == 8, "a time for each stage")
    for times in status["stage_times"].values():
        assert times["count"] > 0 and times["median"] <= times["p99"] <= times["longest"]
    assert status["stage_times"]["round_trip"]["median"] > 0
    with connect(page):  # An idle client does not keep the job from ending.
        counted.check(job)


def test_beyond_loopback_it_needs_the_token_and_shows_only_what_is_confirmed(
    lab, brake, etcd, counted, tab
):
    first, last = free_range(4)
    options = {"roles": "master", "listen": "0.0.0.0", "host": "127.0.0.1"}
    boss = lab.agent(etcd.url, "boss", ports=f"{first}-{last}", **options)
    lab.agent(etcd.url, "hands", roles="worker")
    servers = [lab.agent(etcd.url, f"machine-{i}", roles="server") for i in range(3)]
    job = lab.train(**counted.slow_options(store=etcd.url, agents=5))
    link = job.wait_for_progress()["page"]
    for agent in servers:  # Now the job cannot end, however slow the browser is.
        agent.kill()
    job.wait_for(lambda now: now["explanation"], "a stall")
    page, token = link.split("?token=")
    assert page == f"http://127.0.0.1:{last}/"
    wait_until(lambda: f"Watch it at {link}" in job.process.output, "the link")
    tab.open(link)
    tab.wait_for("#verdict", "Stalled: shard 0")

    secret = (lab.folder / "shared-secret").read_text().strip()
    for path in ("", "status.json", "metrics"):
        for query in ("", "?token=", f"?token={token[:-1]}", f"?token={secret}"):
            assert get(page + path + query)[0] == 401
        assert get(page + path, Authorization=f"Bearer {token}")[0] == 200
    logs = [boss.output, *(log.read_text() for log in lab.folder.glob("boss/logs/*/*"))]
    assert token not in secret and len(logs) > 1 and not any(token in log for log in logs)

    etcd.members[0].signal(signal.SIGSTOP)
    assert get(f"{page}status.json?token={token}")[0] == 503
    etcd.members[0].signal(signal.SIGCONT)

    deputy = lab.agent(etcd.url, "deputy", roles="master")
    boss.kill()
    status = job.wait_for(lambda now: now["master"]["attempt"] > 1, "a new master")
    assert parent_of(status["master"]["pid"]) == deputy.pid
    assert metrics(status["page"])["nightjar_master_attempt",] == status["master"]["attempt"]
    wait_until(lambda: f"Watch it at {status['page']}\n" in job.process.output, "the new link")


@pytest.mark.parametrize("on_agents", [False, True])
def test_an_open_tab_outlives_a_paused_master_and_sees_the_cancel(
    lab, counted, tab, request, on_agents
):
    options = counted.slow_options(epochs=1000)
    if on_agents:
        options |= {"store": request.getfixturevalue("etcd").url, "agents": 3}
        first, last = free_range(6)
        lab.agent(options["store"], "boss", ports=f"{first}-{last}")
        for name in "ab":
            lab.agent(options["store"], name, roles="server,worker")
    job = lab.train(**options)
    status = job.wait_for_progress()
    tab.open(status["page"])
    os.kill(status["master"]["pid"], signal.SIGSTOP)
    tab.wait_for("#master", "attempt 2")
    assert "1 lost master" in tab.text("#causes") and "took over" in tab.text("#timeline")
    lab.run("cancel", *job.where)
    assert job.process.wait() == 130
    assert tab.text("#verdict").startswith("Cancelled")
    assert job.status()["state"] == "cancelled" and len(job.status()["lost_masters"]) == 1


def test_the_page_shows_the_gates_verdict_even_in_a_hidden_tab(lab, etcd, clicks, tab):
    hands = lab.agent(etcd.url, "hands", roles="worker")
    for name in "ab":
        lab.agent(etcd.url, name, roles="master,server")
    wait_until(lambda: lab.run("agents", "--store", etcd.url).stdout.count("ready") == 3, "agents")

    def watch(hidden, **options):
        hands.signal(signal.SIGSTOP)  # The job cannot end before the tab is open.
        job = lab.train(**clicks, **options, store=etcd.url, workers=2, servers=2)
        tab.open(job.wait_for(lambda now: now["page"] and now["state"] == "starting")["page"])
        assert f"max-loss ({'accepted' if 'accept' in options else 'not run'})" in tab.text(
            "#checks"
        )
        if hidden:
            tab.hide()
        hands.signal(signal.SIGCONT)
        return job.process.wait(), tab.evaluate("document.title"), tab.text("#verdict")

    assert watch(False, max_loss=9) == (0, "published · Nightjar", "Published as version 1.")
    assert "not run" not in tab.text("#checks") and "max-loss (" not in tab.text("#checks")
    code, title, verdict = watch(True, max_loss=0.01)
    assert (code, title) == (3, "refused · Nightjar") and "version 2: max-loss: " in verdict
    assert tab.text("#checks span:has(.bad)") == "max-loss (refused)"
    assert tab.text("#versions .bad").startswith("2")
    assert watch(False, max_loss=0.01, accept="max-loss", seed=2)[0] == 0
    assert "accepted by --accept, despite max-loss: " in tab.text("#versions .good")


def test_the_page_names_a_slow_task_that_keeps_its_clock_up(lab, tab):
    from test_python import start_worker

    source = """
    while True:
        route = task.route(0, np.zeros(1, np.uint64))
        task.pull([route]).wait()
        time.sleep(0.1 if task.id == 2 else 0.002)
        task.push(route, np.array([1]))
        task.commit()
    """
    job = start_worker(lab, source, workers=4, staleness=0, report_interval_ms=200)
    tab.open(job.wait_for(lambda now: min(task["steps"] for task in now["tasks"]) > 20)["page"])
    assert "Slowest: task 2 " in tab.text("#laggard")


# A cancel may leave a step on only some shards, and the next attempt must redo it before it ends.
UNTIL_TOLD = """
    while task.redo(task.step) or not os.path.exists({flag!r}):
        task.push(task.route(0, np.zeros(1, np.uint64)), np.array([1]))
        task.commit()
        time.sleep(0.01)
    task.finish()
    """


def test_an_open_page_follows_a_cancelled_job_to_its_publication(lab, tab):
    from test_python import start_worker

    flag = lab.folder / "finish"
    source = UNTIL_TOLD.format(flag=str(flag))
    job = start_worker(lab, source, workers=1)
    tab.open(job.wait_for(lambda now: now["tasks"][0]["steps"])["page"])
    lab.run("cancel", *job.where)
    assert job.process.wait() == 130
    tab.wait_for("#master", "no master here")
    assert tab.text("#verdict").startswith("Cancelled")
    flag.touch()
    start_worker(lab, source, workers=1).finish()
    tab.wait_for("#verdict", "Published as version 1.")


def test_an_open_page_sees_the_outcome_from_a_master_that_ends_at_once(lab, tab):
    from test_python import start_worker

    flag = lab.folder / "finish"
    job = start_worker(lab, UNTIL_TOLD.format(flag=str(flag)), workers=1)
    status = job.wait_for(lambda now: now["tasks"][0]["steps"])
    tab.open(status["page"])
    agent = parent_of(status["master"]["pid"])
    for pid in (agent, status["master"]["pid"]):
        os.kill(pid, signal.SIGSTOP)
    tab.wait_for("#verdict", "does not answer yet")  # Before the request has timed out.
    flag.touch()
    os.kill(status["master"]["pid"], signal.SIGKILL)
    os.kill(agent, signal.SIGCONT)
    assert job.process.wait() == 0
    tab.wait_for("#verdict", "Published as version 1.")


def test_the_page_says_why_a_copy_is_missing(lab, etcd, counted, tab):
    lab.agent(etcd.url, "boss", roles="master,worker")
    servers = [lab.agent(etcd.url, name, roles="server") for name in "abc"]
    job = lab.train(**counted.slow_options(store=etcd.url, agents=4, epochs=1000))
    tab.open(job.wait_for_progress()["page"])
    servers[0].kill()
    tab.wait_for("#verdict", "needs a machine")
    tab.wait_for("#shortages", "needs a machine")
    assert "catching up" not in tab.markup()


def test_a_damaged_line_counts_once_and_the_loss_of_ratings_is_an_rmse(lab, tab):
    # Each pair is rated both 0 and 20, so no model's RMSE is below 10.
    lines = [f"{i // 2 % 50}\t{i // 2 % 7}\t{i % 2 * 20}\n" for i in range(20_000)]
    lines[15_000] = lines[16_001] = "1\t2\tnone\n"
    (lab.folder / "ratings.tsv").write_text("".join(lines))
    options = {"data": "ratings.tsv", "model": "mf", "format": "ratings"}
    job = lab.train(**options, epochs=1000, step_rows=100, staleness=0, workers=2)
    tab.open(job.wait_for(lambda now: now["rows_trained"] > 60_000)["page"])
    status = job.wait_for(lambda now: now["rows_skipped"] >= 2)
    assert status["rows_skipped"] == 2 and 5 < status["loss"] < 30
    tab.wait_for("#skipped", "2 skipped")
    assert 5 < float(tab.text("#figures :nth-child(6) dd")) < 30
