"""Teams that share a cluster."""

import json
import os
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
        self.lab.run("cancel", "--store", self.url, "--owner", "ads", *words)

    def logs(self, *words):
        return self.lab.run("logs", "--store", self.url, *words).stdout

    def states(self, *words):
        return {job["out"].rpartition("/")[2]: job["state"] for job in self.listed("jobs", *words)}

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
    assert shared.states("--all")["unwanted"] == "cancelled"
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
    assert shared.states("--all")["dead"] == "abandoned"
    assert shared.outs("--all").count("paused") == 1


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


def test_an_unfinished_job_resumes_after_others_have_run(lab, brake, shared, counted):
    options = counted.slow_options(store=shared.url, agents=3, owner="ads")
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
    assert shared.states("--all") == {"patient": "succeeded", "long": "failed", "late": "expired"}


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


def test_a_bare_cancel_spares_another_owners_job(lab, shared):
    long = shared.start_long()
    (listed,) = shared.listed("jobs")
    refused = lab.run("cancel", "--store", shared.url, check=False)
    assert refused.returncode == 1 and "belongs to ads" in refused.stderr
    assert shared.states() == {"long": "running"}
    lab.run("cancel", "--store", shared.url, listed["job"])
    assert long.process.wait() == 130


def test_a_suspended_job_resumes_without_its_command_and_counts_each_row_once(
    lab, brake, shared, counted
):
    options = counted.slow_options(store=shared.url, agents=3)
    low = lab.train(**options)
    rows = low.wait_for_progress()["rows_trained"]
    urgent = shared.start_long(priority=5)
    wait_until(lambda: "suspended for job" in low.process.output, "the suspension")
    low.process.kill()
    shared.enqueue("equal").process.signal(signal.SIGSTOP)
    higher = shared.enqueue("higher", priority=2)
    assert list(shared.states().items())[:3] == [
        ("long", "running"),
        ("model", "suspended"),
        ("higher", "waiting"),
    ]
    assert urgent.wait_for_progress()["job"] == shared.listed("jobs")[0]["job"]
    shared.cancel()
    shared.small.check(higher)
    wait_until(lambda: shared.states("--all")["model"] == "succeeded", "the suspended job")
    assert 0 < rows < counted.rows and low.status()["lost_masters"] == []
    counted.check(lab.train(**options))


def test_a_suspended_job_can_be_cancelled_and_is_not_overtaken_for_its_own_out(lab, shared):
    low = shared.start_long()
    (listed,) = shared.listed("jobs")
    (lab.folder / "urgent.toml").write_text("priority = 1")
    options = shared.counted.slow_options(store=shared.url, epochs=1000, owner="ads")
    urgent = lab.train("urgent.toml", **options)
    wait_until(lambda: "Starting" in urgent.process.output, "the urgent job")
    next_night = shared.enqueue("long", priority=9)
    assert f"Waiting for job {listed['job']}" in next_night.process.output
    shared.cancel(listed["job"])
    assert low.process.wait() == 130
    shared.small.check(next_night)
    assert urgent.wait_for_progress()["state"] == "running"


def test_logs_come_from_every_machine_and_outlast_later_jobs(lab, shared):
    lab.agent(shared.url, "hands", roles="worker")
    long = shared.start_long(agents=4, workers=4)
    os.kill(long.wait_for_progress()["tasks"][1]["pid"], signal.SIGKILL)
    long.wait_for(lambda now: now["tasks"][1]["attempt"] == 2, "a replacement")
    (job,) = [listed["job"] for listed in shared.listed("jobs")]
    assert "placed task 1, attempt 2" in shared.logs()
    shared.cancel("--discard")
    for out in "abcd":
        shared.small.check(lab.train(store=shared.url, out=out, **shared.small.options()))
    assert shared.outs("--all") == ["d", "c", "b", "a", "long"]

    files = list(lab.folder.glob(f"*/logs/{job}/worker-*"))
    assert any("hands" in file.parts for file in files)
    for file in files:
        file.write_bytes(b"first\n" + 9000 * b"chatter\n" + f"\x1b[2J{file.stem} ends\n".encode())
    logs = shared.logs(job)
    assert "): cancelled" in logs.splitlines()[0] and "replaced task 1, attempt 1" in logs
    assert all(f"?[2J{file.stem} ends" in logs for file in files) and "first\n" not in logs
    assert shared.logs(job, "--process", "worker-1").count("first\n") == 2
    for unknown in "0" * 19, "../logs":
        assert "no job" in lab.run("logs", "--store", shared.url, unknown, check=False).stderr


def test_the_history_has_a_night_that_was_refused_before_training(lab, shared):
    rows = "".join(f"0,v{i}\n" for i in range(50_000))
    (lab.folder / "unclicked.csv").write_text("click,a\n" + rows)
    job = lab.train(store=shared.url, data="unclicked.csv", format="csv", label="click")
    assert job.process.wait() == 2
    (listed,) = shared.listed("jobs", "--all")
    assert listed["state"] == "refused" and "one-class" in shared.logs(listed["job"])


def test_a_suspended_job_has_a_deadline_and_gives_way_to_fresh(lab, shared):
    for ending in {"deadline": "1s"}, {"fresh": True}:
        low = shared.start_long(fresh=True)
        shared.start_long(out="urgent", priority=1, fresh=True)
        options = shared.counted.slow_options(epochs=1000, out="long", owner="ads", **ending)
        lab.train(store=shared.url, **options)
        assert low.process.wait() == 1 and shared.states()["urgent"] == "running"
        shared.cancel()


def test_a_local_job_has_logs_and_a_status_when_it_has_ended(lab):
    small = CountedInput(lab.folder / "small", rows=400)
    job = lab.train(**small.options())
    small.check(job)
    assert job.status()["state"] == "succeeded"
    assert "placed server 0" in lab.run("logs", *job.where).stdout

    by_default = lab.train(**small.options(out="other", state=None))
    small.check(by_default)
    assert not (lab.folder / "other.state").exists()
    assert (by_default.status()["state"], by_default.status()["rows_trained"]) == ("succeeded", 400)
    assert "version 1" in lab.run("status", *by_default.where).stdout
