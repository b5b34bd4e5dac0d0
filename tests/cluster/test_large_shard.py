"""The manual's bounds on a server's memory and disk."""

import contextlib

import pytest
from harness import SANITIZED, wait_until
from large_shard import LargeShard

SHARD_BYTES = 300e6


@pytest.mark.skipif(SANITIZED, reason="a sanitizer's own memory would be measured")
def test_memory_and_disk_stay_bounded_while_all_rows_change(lab):
    # Even keys leave the most old rows in memory, and give deltas nothing to save.
    with contextlib.closing(LargeShard(lab, SHARD_BYTES, width=32, skew=0)) as shard:

        def train_through_snapshots():
            enough = len(shard.step_times()) + 250  # Their log is larger than the shard.
            wait_until(lambda: len(shard.step_times()) > enough, "steps")
            assert SHARD_BYTES * 0.9 < shard.peak_memory() < 1.25 * SHARD_BYTES + (128 << 20)

        train_through_snapshots()
        shard.await_whole(shard.reboot_backup(away=0, keeps_disk=True))
        train_through_snapshots()
        assert 2 * SHARD_BYTES < shard.peak_disk < 3 * SHARD_BYTES
