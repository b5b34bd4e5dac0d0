# A new master lifted the pause under notice

**Found by** a tester, which is a model.

**How it showed.** The master was killed 4 s before a notice ended. Steps were acknowledged after the last save point.

**Cause.** A new master cleared every pause. A running master also forgot a risk as soon as the shard's machines were late with their reports.

**Fix.** A risk now ends only when its notice does, or when the shard has a replica that stays. A new master that finds the pause takes every shard to be at risk until it has heard otherwise, for at most 10 s.

**Test.** `tests/bugs/notices/new-master-lifts-pause-under-notice.py`, and `simulate --damage uneven-notice`.
