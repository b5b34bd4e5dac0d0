#!/usr/bin/python3
"""With --report-interval-ms 8000 or more, which the option allows, a job with no fault never ends.

--control: 7900. Needs root, for private namespaces.
"""

import subprocess
import sys

import rig

folder, interval = rig.begin(150), "7900" if "--control" in sys.argv else "8000"
rig.call("ip", "link", "set", "lo", "up")
rig.call(rig.NIGHTJAR, "generate", "clicks", "--rows", 100000, "--out", folder / "logs")


def opened():
    return int([line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")][1][5])


began = rig.clock()
with open(folder / "said", "w") as said:
    job = subprocess.Popen(
        [
            rig.NIGHTJAR,
            "train",
            "--data",
            folder / "logs/train",
            "--format",
            "criteo",
            "--workers",
            "2",
            "--out",
            folder / "model",
            "--report-interval-ms",
            interval,
        ],
        env=rig.ENV,
        stdout=said,
        stderr=said,
    )
rig.wait_for(lambda: job.poll() is not None, 60)
last = (folder / "said").read_text().splitlines()[-1]
rig.conclude(
    job.poll() not in (0, 2),
    f"interval {interval} ms: {'still running' if job.poll() is None else f'exit code {job.poll()}'} after "
    f"{rig.clock() - began:.0f} s and {opened()} connections; train last said {last!r}",
)
