"""Jobs with --relay-group, on real processes."""

import os
import signal

import pytest


def test_counts_are_exact_with_a_short_last_group(lab, counted):
    counted.check(lab.train(**counted.options(workers=7, servers=4, step_rows=50, relay_group=3)))


@pytest.mark.parametrize("number", [signal.SIGKILL, signal.SIGSTOP])
def test_a_lost_relay_costs_no_count_and_no_other_worker(lab, counted, number):
    job = lab.train(**counted.slow_options(relay_group=3, step_rows=15))
    os.kill(job.wait_for_progress()["tasks"][1]["pid"], number)
    counted.check(job)
    assert job.finish()["attempts_replaced"] == 1
