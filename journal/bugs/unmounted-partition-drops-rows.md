# An unmounted partition passed for an empty one

**Found by** a model acting as an independent tester. The share at `region=north` was not mounted, and the night was published with half of its rows.

**Cause.** [`empty-folder`](empty-subfolder-drops-rows.md) let every `key=value` folder pass, since Hive leaves such folders empty.

**First fix.** The history keeps the last nights' partitions with their estimated rows. An empty one is refused if it had 100 rows on the last night that listed it. Keys that share no value with that night, such as the date, are left out of the match. New, small and usually empty partitions pass, as do Spark's `_SUCCESS` and Hive's empty parts. The 100 is reasoned, and was not tried on real logs.

After an upgrade, the last night's paths are listed again for its partitions. If some of its files have gone, which the missing share may be the cause of, every empty partition is refused once. Where no night had the partition, it is refused if the mount table or `/etc/fstab` names it.

**What that left open.** On a series' first night, a share that a script mounts, or one behind a web server, leaves the same empty folder as Hive does. No rule can refuse one and pass the other, and every job that is run only once is a first night. Naming the folder in `--data` has it refused.

**Cost.** A large partition that is rightly empty needs `--accept empty-folder` on its first empty night. The history takes about 30 bytes for each partition of 8 nights.

**Fix.** All of the above was removed. [Every empty partition is refused](../empty-partitions.md), unless its writer, the user or the clock explains it.

**Test.** `tests/bugs/trained-once/unmounted-partition-drops-rows.py`, `first-night-lacks-unlisted-share.py`, `quiet-days-hide-unmounted-partition.py` and `upgraded-night-lacks-share.py`, and the `EmptyFolders` cases.
