"""Teams that share a cluster."""

import json
import signal

import pytest
from audit import CountedInput
from harness import flags, wait_until


class Shared:
    def __init__(self, lab, etcd, counted):
        self.lab, self.url, self.counted = lab, etcd.url, counted
        self.small = CountedInput(lab.folder / "small", rows=400)
        (lab.folder / "shared-secret").write_text("so that no command needs to wait for it")
        self.agents = [lab.agent(etcd.url, f"machine-{i}") for i in range(3)]

    def listed(self, what, *words):
        return json.loads(self.lab.run(what, "--store", self.url, "--json", *words).stdout)

    def start_long(self, **more):
        """A job that cannot end before it is cancelled."""
        options = self.counted.slow_options(epochs=1000, out="long", owner="ads", agents=3) | more
        job = self.lab.train(store=self.url, **options)
        wait_until(lambda: "Starting" in job.process.output, "the submission")
        return job

    def enqueue(self, out, **more):
        job = self.lab.train(store=self.url, out=out, **self.small.options(**more))
        wait_until(lambda: "Waiting for job" in job.process.output, "a place in the queue")
        return job

    def cancel(self, *words):
        self.lab.run("cancel", "--store", self.url, *words)

    def outs(self, *words):
        return [job["out"].rpartition("/")[2] for job in self.listed("jobs", *words)]


@pytest.fixture
def shared(lab, etcd, counted):
    return Shared(lab, etcd, counted)


def test_an_idle_cluster_lists_its_machines_and_no_jobs(lab, shared):
    wait_until(lambda: len(shared.listed("agents")) == 3, "the agents")
    assert {agent["cores"] for agent in shared.listed("agents")} == {2}
    assert lab.run("agents", "--store", shared.url).stdout.count("master,server,worker") == 3
    assert shared.listed("jobs") == []

    def healthy():
        return lab.run("health", "--state", "machine-0", "--ready", check=False).returncode == 0

    wait_until(healthy, "a healthy agent")
    shared.agents[0].kill()
    assert not healthy()


def test_jobs_run_in_order_and_fresh_spares_other_peoples(lab, shared):
    long = shared.start_long()
    first = shared.enqueue("first", fresh=True, owner="ads")
    second = shared.enqueue("long", fresh=True, owner="search")
    twin = shared.enqueue("first", fresh=True, owner="ads")
    unwanted = shared.enqueue("unwanted")
    assert f"of ads ({long.out})" in second.process.output
    assert shared.outs() == ["long", "first", "long", "unwanted"]
    assert [job["state"] for job in shared.listed("jobs")] == ["running"] + 3 * ["waiting"]

    shared.cancel(shared.listed("jobs")[3]["job"])
    assert unwanted.process.wait() == 130
    twin.process.signal(signal.SIGSTOP)
    long.wait_for_progress()
    long.process.signal(signal.SIGSTOP)  # It must still learn how its job ended.
    shared.cancel()
    shared.small.check(first)
    shared.small.check(second)
    twin.process.kill()
    assert shared.outs("--all")[:2] == ["long", "first"]
    long.process.signal(signal.SIGCONT)
    assert long.process.wait() == 130


def test_fresh_replaces_ones_own_running_job(shared):
    long = shared.start_long()
    options = shared.small.options(store=shared.url, out="long", owner="ads", fresh=True)
    shared.small.check(shared.lab.train(**options))
    assert long.process.wait() == 1 and "replaced it" in long.process.output


def test_dead_and_paused_commands_hold_up_nobody_and_a_rerun_keeps_its_place(shared):
    shared.start_long()
    dead, paused, rerun, last = map(shared.enqueue, ["dead", "paused", "rerun", "last"])
    dead.process.kill()
    rerun.process.kill()
    paused.process.signal(signal.SIGSTOP)
    rerun, twin = shared.enqueue("rerun"), shared.enqueue("rerun")
    wait_until(lambda: shared.outs() == ["long", "rerun", "last"], "two tickets to lapse")
    shared.cancel()
    for job in rerun, twin, last:
        shared.small.check(job)
    assert (rerun.process.output + twin.process.output).count("Starting") == 1
    paused.process.signal(signal.SIGCONT)
    shared.small.check(paused)
    assert not dead.out.exists()


def test_commands_that_race_for_an_idle_cluster_all_run(lab, shared):
    options = shared.small.options(store=shared.url, agents=3)
    for job in [lab.train(**options, out=f"model-{i}") for i in range(4)]:
        shared.small.check(job)


def test_a_second_night_starts_from_the_model_that_the_first_published(lab, shared):
    shared.start_long()
    nights = []
    for seed in 2, 3:
        logs = CountedInput(lab.folder / f"night-{seed}", rows=300, seed=seed)
        nights.append(shared.enqueue("model", data=logs.folder, init="model"))
    shared.cancel()
    assert [night.process.wait() for night in nights] == [0, 0], nights[1].process.output
    assert max(int(line[2]) for line in lab.dump()) == 600


def test_an_unfinished_job_resumes_after_others_have_run(lab, shared, counted):
    options = counted.slow_options(store=shared.url, agents=3)
    job = lab.train(**options)
    job.wait_for_progress()
    shared.cancel()
    assert job.process.wait() == 130
    for out in "a", "b", "c":
        shared.small.check(lab.train(store=shared.url, out=out, **shared.small.options()))
    job = lab.train(**options)
    counted.check(job)
    assert "Resuming" in job.process.output
    wait_until(lambda: not list(lab.folder.glob("machine-*/servers/*")), "copies to be removed")


def test_discarding_an_earlier_job_frees_its_disks(lab, shared):
    shared.start_long().wait_for_progress()
    (long,) = shared.listed("jobs")
    shared.cancel()
    shared.small.check(lab.train(store=shared.url, **shared.small.options()))
    assert list(lab.folder.glob(f"machine-*/servers/{long['job']}"))
    shared.cancel(long["job"], "--discard")
    wait_until(lambda: not list(lab.folder.glob("machine-*/servers/*")), "copies to be removed")


def test_a_deadline_ends_a_wait_and_a_job_that_nobody_follows(lab, shared, counted):
    long = shared.start_long()
    late = shared.enqueue("late", deadline="4s")
    assert late.process.wait() == 1 and "deadline passed" in late.process.output
    patient = shared.enqueue("patient")
    long.process.kill()

    options = counted.slow_options(store=shared.url, epochs=1000, out="long", deadline="5s")
    again = lab.train(**options)
    wait_until(lambda: "Following" in again.process.output, "the deadline to be set")
    again.process.kill()
    shared.small.check(patient)
    assert shared.listed("jobs", "--all")[1]["state"] == "failed"


def test_a_local_job_has_a_deadline_too(lab, counted):
    job = lab.train(**counted.slow_options(epochs=1000, deadline="2s"))
    assert job.process.wait() == 1 and "deadline passed" in job.process.output
    done = lab.run("train", *flags(**counted.options(out="m", deadline="soon")), check=False)
    assert done.returncode == 2 and "1h30m" in done.stderr


def test_an_outage_of_the_store_keeps_the_queue_in_order(etcd, shared):
    shared.start_long()
    first, second = shared.enqueue("first"), shared.enqueue("second")
    etcd.members[0].kill()
    wait_until(lambda: "Waiting for the store" in second.process.output, "the outage to show")
    etcd.start_member(0)
    wait_until(lambda: shared.outs() == ["long", "first", "second"], "the queue")
    shared.cancel()
    shared.small.check(second)
    shared.small.check(first)
    assert shared.outs("--all")[:2] == ["second", "first"]
