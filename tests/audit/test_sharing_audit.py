"""A short run of sharing.py, and its check of the shares on forged ones."""

from dataclasses import replace

import pytest

from test_promises import run  # isort: skip
from harness import SANITIZED
from shares import CORES, Share, wrong_shares


@pytest.mark.skipif(SANITIZED, reason="Python cannot load a sanitized module")
def test_elastic_jobs_side_by_side(tmp_path):
    words = ["--seed=1", "--rounds=3", "--machines=8", "--hold=1", "--jobs", "recorder", "deep"]
    run("sharing.py", [*words, "--faults", "kill-server", "kill-task"], tmp_path, needs_root=False)


def running(machines, tasks=None, degraded=0, **changes):
    task = {"leaving": False, "joining": False, "finished": False, "pid": 7}
    status = {"state": "running", "progress": 0.1, "degraded_shards": degraded, "short_shards": []}
    status["tasks"] = [task] * (tasks or machines * CORES)
    return replace(Share("job", 0, 16, None, "running", "", machines, status), **changes)


def waiting(why="there is no room", **changes):
    return running(0, state="suspended", why=why, **changes)


def test_fair_shares_pass():
    for jobs, machines in [
        ([running(4), running(5)], 9),
        ([running(3), running(6, priority=1)], 9),
        ([running(4, max_cores=9)], 9),
        ([running(5, priority=1), waiting()], 5),
        ([running(2, degraded=3), running(3)], 5),
    ]:
        assert not list(wrong_shares(jobs, machines))


FORGED = {
    "uneven": ([running(3), running(5)], 8),
    "priority ignored": ([running(4), running(4, priority=1)], 8),
    "the higher waits": ([running(5), waiting(priority=1)], 5),
    "waits with room": ([running(6, priority=1), waiting()], 6),
    "waits without a reason": ([running(5), waiting(why="")], 5),
    "beyond its cores": ([running(5, max_cores=9)], 5),
    "a machine idles": ([running(5)], 6),
    "has not grown": ([running(5, tasks=9)], 5),
    "has not shrunk": ([running(5, tasks=11)], 5),
    "lacks a replica": ([running(5, degraded=1)], 5),
}


@pytest.mark.parametrize("name", FORGED)
def test_a_forged_share_is_caught(name):
    assert len(list(wrong_shares(*FORGED[name]))) == 1
