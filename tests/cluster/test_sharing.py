"""Jobs that run side by side. test_queue.py has those for which there is no room."""

import contextlib
import json
import re
import signal
import threading

import pytest
from audit import CountedInput
from browser import get
from harness import flags, wait_until
from storage_servers import Proxy, start_nginx


class Cluster:
    def __init__(self, lab, etcd, stack):
        self.lab, self.url, self.stack = lab, etcd.url, stack
        self.small = CountedInput(lab.folder / "small", rows=400)
        self.agents = {}  # By folder.
        self.released = threading.Event()
        stack.callback(self.released.set)

    def boot(self, folder, **options):
        self.agents[folder] = self.lab.agent(self.url, folder, spares=0, **options)

    def grow(self, count, **options):
        folders = [f"machine-{len(self.agents) + i}" for i in range(count)]
        for folder in folders:
            self.boot(folder, **options)
        wait_until(lambda: set(folders) <= set(self.loans()), "the agents")

    def listed(self, what, *words):
        return json.loads(self.lab.run(what, "--store", self.url, "--json", *words).stdout)

    def loans(self):
        """Each agent's folder, with its job."""
        jobs = {agent["name"]: agent["job"] for agent in self.listed("agents")}
        names = {file.read_text().strip(): file.parent for file in self.lab.folder.glob("*/name")}
        return {names[name].name: job for name, job in jobs.items()}

    def lent(self, job):
        return {folder for folder, borrower in self.loans().items() if borrower == job.id}

    def holders(self, job):
        servers = self.lab.folder.glob(f"machine-*/servers/{job.id}/[0-9]*")
        return {server.parents[2].name for server in servers}

    def machine_of(self, process):
        started = f"as process {process['pid']}\n"
        return next(folder for folder, agent in self.agents.items() if started in agent.output)

    def scheduler(self):
        def schedules(agent):
            return re.findall("is (now|no longer) the scheduler", agent.output)[-1:] == ["now"]

        found = [
            name for name, agent in self.agents.items() if agent.running() and schedules(agent)
        ]
        return found[0] if len(found) == 1 else None

    def start(self, options):
        job = self.lab.train(store=self.url, **options)

        def announced():
            running = job.process.running()
            found = re.search(r"(?:Starting|Resuming) job (\w+)", job.process.output)
            assert found or running, job.process.output
            return found

        job.id = wait_until(announced, "the submission")[1]
        job.where.append(job.id)
        return job

    def start_endless(self, out, **more):
        return self.start(self.small.slow_options(out=out, epochs=100_000, **more))

    def start_held(self, out, **more):
        """Its input takes 200 s to come, unless `released` is set."""
        logs = CountedInput(self.lab.folder / f"{out}-logs", rows=2000, seed=len(out), files=1000)
        started, turn = threading.Event(), threading.Lock()

        def dawdle(request, forward):
            if started.is_set():
                with turn:
                    self.released.wait(0.2)
            return forward()

        proxy = self.stack.enter_context(Proxy(start_nginx(self.lab, logs.folder), dawdle))
        files = [f"{proxy.url}/{path.name}" for path in logs.folder.iterdir()]
        options = logs.slow_options(data=files, out=out, **more)
        job = self.start(options)
        started.set()
        job.logs, job.options = logs, options
        return job

    def run_small(self, out, **more):
        self.small.check(self.lab.train(store=self.url, out=out, **self.small.options(**more)))

    def enqueue(self, out, reason, **more):
        job = self.lab.train(store=self.url, out=out, **self.small.options(**more))
        wait_until(lambda: reason in job.process.output, "a place in the queue")
        return job

    def cancel(self, job):
        self.lab.run("cancel", *job.where)
        assert job.process.wait() == 130


@pytest.fixture
def cluster(lab, etcd):
    with contextlib.ExitStack() as stack:
        yield Cluster(lab, etcd, stack)


def test_two_jobs_are_exact_while_machines_come_and_go_and_the_scheduler_dies(lab, cluster):
    cluster.grow(6)
    first = cluster.start_held("first")
    first.wait_for_progress()
    jobs = first, cluster.start_held("second")

    def both_advance():
        for job in jobs:
            job.wait_for_progress(job.wait_for_progress())

    both_advance()
    cluster.grow(2)
    wait_until(lambda: [len(cluster.lent(job)) for job in jobs] == [4, 4], "even shares")
    cluster.agents[wait_until(cluster.scheduler, "a scheduler")].kill()
    both_advance()
    leaver = cluster.agents[cluster.machine_of(jobs[1].wait_for_progress()["servers"][0])]
    leaver.signal(signal.SIGTERM)
    assert leaver.wait() == 0
    cluster.grow(1)
    wait_until(lambda: cluster.loans().get("machine-8"), "the next scheduler to lend a machine")
    both_advance()
    cluster.agents[cluster.machine_of(first.wait_for_progress()["servers"][1])].kill()
    cluster.released.set()
    for job in jobs:
        job.logs.check(job)
    living = {folder for folder, agent in cluster.agents.items() if agent.running()}
    wait_until(lambda: not any(living & cluster.holders(job) for job in jobs), "the cleaning")


def test_a_higher_priority_drains_machines_and_gives_them_back(cluster):
    cluster.grow(7)
    night = cluster.start_held("night", servers=6)
    night.wait_for_progress()
    assert len(cluster.holders(night)) == 6
    urgent = cluster.start_endless("urgent", workers=8, priority=1)
    urgent.wait_for_progress()
    assert len(cluster.lent(urgent)) == 4 and not cluster.lent(urgent) & cluster.holders(night)
    cluster.cancel(urgent)
    status = night.wait_for_progress(night.wait_for_progress())
    assert "moved" in {entry["cause"] for entry in status["timeline"]}
    assert "suspended" not in night.process.output
    wait_until(lambda: len(cluster.lent(night)) == 7, "the machines to return")
    cluster.released.set()
    night.logs.check(night)


def test_a_machine_returns_to_its_replicas_which_outlast_other_jobs(cluster):
    cluster.grow(7)
    night = cluster.start_held("night")
    night.wait_for_progress()
    for out in "abc":
        cluster.run_small(out)
    other = cluster.start_endless("other")
    other.wait_for_progress()
    before = night.wait_for_progress()
    holders = {cluster.machine_of(server) for server in before["servers"]}
    for folder in holders:
        cluster.agents[folder].kill()
    wait_until(lambda: not holders & set(cluster.loans()), "the machines to be missed")
    for folder in holders:
        cluster.boot(folder)
    night.wait_for_progress(night.wait_for_progress(before))
    for agent in map(cluster.agents.get, holders):
        joined = wait_until(lambda it=agent: re.search(r"joining job (\w+)", it.output), "a job")
        assert joined[1] == night.id

    cluster.cancel(night)
    cluster.released.set()
    cluster.run_small("d")
    again = cluster.start(night.options)
    assert again.id == night.id
    night.logs.check(again)


@pytest.mark.parametrize("restarts", [0, 2])
def test_a_suspended_job_resumes_once_there_is_room_beside_the_other(cluster, restarts):
    cluster.grow(3)
    night = cluster.start_endless("night")
    night.wait_for_progress()
    urgent = cluster.start_endless("urgent", priority=1)
    urgent.wait_for_progress()  # Its master and servers are where the night's replicas lie.
    holders = list(cluster.agents)
    for index in range(3, 6):
        cluster.boot(f"machine-{index}")
    wait_until(lambda: "recalled from" in cluster.agents[holders[0]].output, "the taking back")
    for folder in holders[:restarts]:  # Each has replicas of both jobs.
        cluster.agents[folder].kill()
    for folder in holders[:restarts]:
        cluster.boot(folder)
    for job in night, urgent:
        job.wait_for_progress(job.wait_for_progress())


def test_a_job_passes_one_that_waits_through_a_link_and_cancel_reaches_each_master(lab, cluster):
    cluster.grow(6)
    night = cluster.start_endless("night")
    (lab.folder / "link").symlink_to(lab.folder)
    cluster.enqueue("link/night", "the same --out")
    hourly = cluster.start_endless("hourly")
    for job in night, hourly:
        job.wait_for_progress()
        cluster.cancel(job)
        assert job.status()["explanation"] == "the job was cancelled"


def test_max_cores_holds_and_leaves_the_rest_to_others(lab, cluster):
    cluster.grow(7)
    options = cluster.small.options(store=cluster.url, out="tight", max_cores=5)
    refused = lab.run("train", *flags(**options), check=False)
    assert refused.returncode == 1 and "--max-cores 5 leaves the job short" in refused.stderr
    job = cluster.start_endless("capped", max_cores=7)
    status = job.wait_for_progress()
    assert len(cluster.lent(job)) == 3
    lost = cluster.machine_of(status["servers"][0])
    cluster.agents[lost].kill()
    job.wait_for(lambda now: now["servers"][0]["attempt"] > status["servers"][0]["attempt"])
    job.wait_for_progress(status)
    wait_until(lambda: len(cluster.lent(job) - {lost}) == 3, "another machine")
    cluster.run_small("beside")


def test_too_few_max_cores_are_refused_before_any_wait(lab, cluster):
    cluster.grow(6)
    cluster.start_endless("night")
    for out in "tight", "night":  # One would wait for room, and the other for its --out.
        job = lab.train(store=cluster.url, out=out, **cluster.small.options(max_cores=2))
        said = wait_until(lambda it=job: re.search("Queued|Raise it", it.process.output), "a reply")
        assert "--max-cores 2 leaves the job short" in said.string and "Queued" not in said.string
        assert job.process.wait() == 1
    cluster.run_small("later")


def test_a_command_that_follows_a_job_says_which_options_it_cannot_change(lab, cluster):
    cluster.grow(3)
    options = cluster.small.slow_options(out="night", epochs=100_000, max_cores=7)
    cluster.start(options)
    for change in {}, {"max_cores": 9}, {"priority": 1}:
        command = lab.train(store=cluster.url, **options | change).process
        wait_until(lambda it=command: "Following" in it.output, "the command to follow")
        assert ("keeps its --max-cores and --priority" in command.output) == bool(change)


def test_every_job_is_shown_with_why_it_waits(lab, cluster, tab):
    cluster.grow(6)
    night = cluster.start_endless("night", owner="ads")
    next_night = cluster.enqueue("night", "the same --out")
    hourly = cluster.start_endless("hourly", owner="ads")
    third = cluster.enqueue("<b>third", "the cluster is short of")
    page = night.wait_for_progress()["page"]
    hourly.wait_for_progress()

    status = wait_until(lambda: hourly.status(), "a status")
    assert [job["state"] for job in status["jobs"]] == 2 * ["running"] + 2 * ["waiting"]
    ids = [job["job"] for job in status["jobs"]]
    assert ids[:2] == [night.id, hourly.id] and status["job"] == hourly.id
    tab.open(page)
    tab.wait_for("#jobs", "<b>third")
    for text in (
        lab.run("status", "--store", cluster.url, check=False).stdout,
        wait_until(lambda: dict([get(page + "metrics")]).get(200), "the metrics"),
        tab.text("#jobs"),
    ):
        assert all(word in text for word in [*ids, "the same --out", "is short of"]), text
    waiting = lab.run("status", "--store", cluster.url, ids[2], check=False)
    assert waiting.returncode == 1 and "the same --out" in waiting.stderr

    for words in ["cancel", "--owner", "ads"], ["logs"]:
        unclear = lab.run(*words, "--store", cluster.url, check=False)
        assert unclear.returncode == 1 and f"name one: {night.id}, {hourly.id}" in unclear.stderr
    cluster.cancel(night)
    for job in next_night, third:
        cluster.small.check(job)
    hourly.wait_for_progress(status)
