"""A plugin for pytest that keeps only the tests near the changed files, for `./dev check`.

NIGHTJAR_CHANGED lists those files. If all tests near them would take long, the quickest are kept.
"""

import os
from fnmatch import fnmatch

import pytest

SECONDS = 120  # For which the kept tests may fill the machine.
UNLISTED_SECONDS = 3  # The mean of the tests that are too quick for costs.tsv.
ALWAYS = """test_runner test_trains_scores_and_leaves_nothing_behind
    test_counts_are_exact_with_every_role_killed test_one_state_folder_serves_night_after_night"""

# For each folder: the modules of tests, and the folders of tests/bugs, that exercise it most.
FAMILIES = {
    "deploy": "test_alerts test_deploy test_schedulers deployment",
    "python": "test_python test_program test_torch test_odd_modules modules threads-and-forks",
    "src/cli/commands": "test_train* test_help test_exit_code test_watch job-control reporting",
    "src/cli/roles": "test_agents test_code test_queue handover hangs job-control",
    "src/cli/submit": "test_train* test_job_key test_queue test_known_nights job-control",
    "src/cluster": "test_agents test_queue test_sharing test_*etcd* store handover job-control",
    "src/core/master": "test_agents test_elastic test_rebalance test_lost_ring placement hangs",
    "src/core/protocol": "test_promises test_train test_released exactly-once",
    "src/core/replica": "test_promises test_large_shard test_spread replicas recovery waits",
    "src/core/session": "test_promises test_python exactly-once waits",
    "src/core/storage": "test_promises test_released files recovery",
    "src/core/table": "test_embeddings test_dense_tables test_admission test_released",
    "src/data": "test_*input* test_schema test_parquet test_archives columns damaged-lines "
    "reading samples spelling",
    "src/io": "test_storage test_s3_dialects test_web_* test_encryption test_passwords "
    "remote-storage security",
    "src/job": "test_released test_train",
    "src/learn": "test_learning test_deep test_new_rows test_week* learning days",
    "src/registry/gate": "test_gate* test_repeated_rows gate damaged-lines trained-once",
    "src/registry/model_io": "test_versions test_deltas test_released versions deltas replay "
    "trained-once",
    "src/serving": "test_serv* test_model test_mapped test_export* serving",
}


def source_of(item):
    """The test's file, or for a bug its script."""
    if item.originalname != "test_bug":
        return item.path
    return item.module.runner.SCRIPTS[item.callspec.params["name"]]


def matches(item, patterns):
    source = source_of(item)
    names = source.stem, source.parent.name, item.originalname
    return any(fnmatch(name, pattern) for name in names for pattern in patterns.split())


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    cost_of = config.pluginmanager.get_plugin(str(config.rootpath / "tests/conftest.py")).cost_of
    changed = os.environ["NIGHTJAR_CHANGED"].split()
    edited = {config.rootpath / path for path in changed}
    near = " ".join(
        patterns
        for folder, patterns in FAMILIES.items()
        if any(path.startswith(folder + "/") for path in changed)
    )
    kept = {item for item in items if matches(item, ALWAYS)}
    candidates = [item for item in items if source_of(item) in edited or matches(item, near)]
    candidates.sort(key=lambda item: (source_of(item) not in edited, cost_of(item).seconds))
    core_seconds_left = SECONDS * len(os.sched_getaffinity(0))
    for item in candidates:
        seconds = cost_of(item).seconds or UNLISTED_SECONDS
        core_seconds_left -= seconds * max(cost_of(item).cores, 1)
        if core_seconds_left >= 0 and seconds <= SECONDS / 2:
            kept.add(item)
    items[:] = [item for item in items if item in kept]
