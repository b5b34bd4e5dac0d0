# A new replica on a slow link now and then started over

**Symptom.** `test_overload[slow-joiner-count]` demands one snapshot for each of the successor's three shards. Now and then a primary logged `server 1 has fallen too far behind, and starts over`, and sent a fourth. Release a77cfe63 did the same.

**Cause.** We logged each primary's throttle and each step. Training did yield, but every worker may still send a step every 12 s, and those steps had grown to 5 to 13 MB for a shard. Eight of them for three shards filled the joiner's link. Two things kept them large:

- The pacer sizes steps by the job's average speed over the last few steps. With two steps already parsed, sizes fell from 8 MB only to 7, 4.7 and 4 in successive yields.
- A primary holds a copy back while the joiner's other shards need its link. After 5 s the throttle took that silence for a hung joiner, and stopped yielding. Training then ran freely, filled the link, and its steps grew again.

**Fix.** One step of over 8 s shortens the next to what would have taken 4. A held copy keeps training yielding. The two were not measured apart.

| Fifteen runs each, side by side on a busy machine | Seconds until in sync: median, longest | Runs over 60 s | Started over |
| --- | --: | --: | --: |
| Before | 60, 104 | 8 | 1 |
| After | 43, 56 | 0 | 0 |

A primary gives up only on a joiner that still loses ground after 60 s.

**A wrong guess.** We blamed a starved machine. But with slow workers the steps stay small, and the joiner was in sync within 16 s in six runs of six. The test failed where the workers were quick.
