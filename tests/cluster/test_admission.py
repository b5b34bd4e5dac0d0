"""Which ids have a row, against an independent count, over nights on which processes are killed."""

import os
import signal
import sys
from collections import Counter

import numpy as np
import pytest
from harness import BUILD, SANITIZED, wait_until

if SANITIZED:
    pytest.skip("a sanitized build has no Python module", allow_module_level=True)

MIN_COUNT = 4
STEPS = 12
JOB = f"""
workers = 2
[[matrix]]
name = "embeddings"
rule = "rowwise-adagrad"
precision = "bfloat16"
width = 4
init-scale = 0.1
min-count = {MIN_COUNT}
expire-after = 2
[[matrix]]
name = "occurrences"
rule = "count"
[[matrix]]
name = "noisy"
rule = "adagrad"
width = 2
init-scale = 0.1
"""
# Halfway, it waits for the test's faults. The first attempt of task 1 then dies as well.
WORKER = f"""
import os, time, numpy as np, nightjar
task = nightjar.join()
steps = np.array_split(np.load("ids.npy")[task.id :: 2], {STEPS})
while task.step < {STEPS}:
    ids = steps[task.step]
    distinct, counts = np.unique(ids, return_counts=True)
    keys = task.route(0, distinct, counts) if task.id == 0 else task.route(0, ids)
    task.pull([keys], bfloat16=True).wait()
    task.push(keys, np.ones((len(keys), 4)), int8=True)
    task.push(task.route(1, distinct), counts)
    task.push(task.route(2, distinct), np.tile([0, 1], (len(distinct), 1)))
    if task.commit() == {STEPS // 2} and task.id == 1 and not os.path.exists("go"):
        open("halfway", "w").close()
        while not os.path.exists("go"):
            time.sleep(0.01)
        os.kill(os.getpid(), 9)
feed = nightjar.Feed(task)
while feed.begin_step(10):
    feed.read()
    task.commit(feed.end_step())
task.finish()
"""


def start(lab, job, **options):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "worker.py").write_text(WORKER)
    (lab.folder / "job.toml").write_text(job)
    return lab.train("job.toml", "--", sys.executable, "worker.py", command="run", **options)


def train_night(lab, night, ids, servers):
    """Returns each matrix's rows. The input serves only to name the night's date."""
    np.save(lab.folder / "ids.npy", ids)
    data = lab.folder / f"logs/2024-05-{night + 10}"
    data.mkdir(parents=True)
    (data / "part").write_text(f"1 {night + 1}:1\n0 99:1\n")
    for signal_file in ("halfway", "go"):
        (lab.folder / signal_file).unlink(missing_ok=True)
    job = start(
        lab,
        JOB,
        data=data,
        format="libsvm",
        servers=servers,
        expire_after=1,
        init="model" if night else None,
    )
    wait_until(
        lambda: (lab.folder / "halfway").exists() or not job.process.running(), "half the steps"
    )
    if night % 2 == 0:
        server = job.wait_for(
            lambda status: status["servers"][0]["pid"] and not status["degraded_shards"]
        )["servers"][0]
        if night == 0:
            lab.kill_with_its_files(server)
        else:
            os.kill(server["pid"], signal.SIGKILL)
    (lab.folder / "go").touch()
    job.finish()
    rows = [{}, {}, {}]
    for matrix, key, *values in lab.dump():
        rows[int(matrix)][int(key)] = values
    return rows


def test_ids_are_admitted_and_expire_as_counted(lab):
    random = np.random.default_rng(1)
    nights = []
    for night, servers in enumerate([3, 2, 4, 3]):
        size = [2000, 20_000, 500, 4000][night]
        passing = np.repeat((night + 1 << 32) + np.arange(size), random.integers(1, 10, size))
        steady = np.repeat(np.arange(300), 2)  # No single night would admit these.
        ids = random.permutation(np.concatenate([passing, steady]))
        nights.append(Counter(ids.tolist()))
        embeddings, occurrences, noisy = train_night(lab, night, ids, servers)

        ever = sum(nights, Counter())
        recent = set().union(*nights[-3:])
        assert {key for key in recent if ever[key] >= 2 * MIN_COUNT} <= set(embeddings) <= recent
        rare = {key for key in recent if ever[key] < MIN_COUNT}
        assert len(rare & set(embeddings)) < len(rare) / 200
        latest = set().union(*nights[-2:])
        assert occurrences == {key: [str(ever[key])] for key in latest}
        assert set(noisy) == latest


def test_mf_forgets_idle_users_only_if_asked(lab):
    def users_after(night, **options):
        data = lab.folder / f"2024-05-{night + 10}.tsv"
        lines = (f"{1000 * night + i % 50}\t{i % 7}\t{1 + i % 5}\n" for i in range(2000))
        data.write_text("".join(lines))
        if night:
            options |= {"init": "model", "accept": "unseen"}
        lab.train(model="mf", format="ratings", data=data, epochs=1, **options).finish()
        rows = lab.dump()
        assert 2 < next(float(row[2]) for row in rows if row[:2] == ["0", "0"]) < 4  # The bias.
        return sum(row[0] == "0" for row in rows) - 1

    counts = [
        users_after(0),
        users_after(1),
        users_after(2, expire_after=1),
        users_after(3),
        users_after(4),
    ]
    assert counts == [50, 100, 150, 200, 100]


@pytest.mark.parametrize(
    ("table", "message"),
    [
        ('rule = "adagrad"\nmin-count = 2', "need the rule rowwise-adagrad"),
        ('precision = "bfloat16"', "need the rule rowwise-adagrad"),
        ('rule = "rowwise-adagrad"\nsize = 10', "has no size"),
        ('rule = "rowwise-adagrad"\nl1 = 1', "has no l1"),
        ('rule = "rowwise-adagrad"\nmin-count = 128', "127"),
        ("size = 10\nexpire-after = 3", "only a matrix without a size"),
    ],
)
def test_a_table_that_cannot_work_is_refused(lab, table, message):
    job = start(lab, f'[[matrix]]\nname = "m"\n{table}\n')
    assert job.process.wait() != 0
    assert message in job.process.output
