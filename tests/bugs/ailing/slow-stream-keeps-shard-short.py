#!/usr/bin/python3
"""A joiner's link is mended, but one stream to it stays slow. A new connection would be quick, so
the shard must get its third replica back.

After heavy loss, TCP (BBR) was seen to pace such a stream at 18 kbit/s for over 30 s after the link
was mended. This script has four times the rows of recovery/slowest-joiner-stops-no-training.py,
paces one stream at 72 kbit/s, and mends the link at that moment.

--control: the link and the stream are quick. Needs root, etcd, tc and ss.
"""

import rig
from rig import slow_joiner as joiner


def stream_of_a_short_shard():
    """Chooses a server that leads only shards which the joiner has yet to catch up on."""
    now = rig.until(cluster.status, 20, "the status", 0.5)
    for server in now["servers"]:
        led = [shard for shard in now["shards"] if shard["primary"] == server["id"]]
        if led and all(len(shard["in_sync"]) < 3 for shard in led):
            if found := joiner.streams(cluster.box_at(server["host"]), lost):
                return found[0]
    return None


cluster, lost = joiner.lose_a_server(rig.begin(170), rows=4000)
if not rig.CONTROL:
    joiner.pace(rig.until(stream_of_a_short_shard, 30, "the copy", 0.2), 72_000)
joiner.shape_link(lost, "del")
whole = rig.wait_for(lambda: (now := cluster.status()) and not now["degraded_shards"], 45, 0.5)
status = rig.until(cluster.status, 20, "the status", 0.5)
rig.conclude(
    not whole,
    f"short of a replica up to 45 s after the link was mended: {status['short_shards']}; "
    f"replaced: {rig.replacements(status)}",
)
