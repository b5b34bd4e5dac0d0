"""A small job whose workers write down each acknowledged step, so that stalls are timed without the master."""

import signal
import threading
import time

import rig

WORKER = """
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(SIZE, dtype=numpy.uint64))
open(os.environ["WORK"] + "/joined", "a", buffering=1).write(f"{task.id} {task.step}\\n")
record = open(os.environ["WORK"] + "/saved", "a", buffering=1)
while not task.retired:
    began = time.monotonic()
    task.pull([keys]).wait()
    time.sleep(0.1)
    task.push(keys, numpy.ones(SIZE, dtype=numpy.int64))
    task.wait_until_saved(task.commit())
    record.write(f"{task.id} {began} {time.monotonic()}\\n")
task.finish()
"""


class Job:
    def __init__(self, folder, roles, *options, workers=2, servers=3, size=64, matrices=1, cores=4):
        self.folder, self.workers = folder, workers
        table = '[[matrix]]\nname = "weights-{}"\nrule = "count"\nsize = {}\n'
        rig.write("job.toml", "".join(table.format(n, size) for n in range(matrices)))
        rig.write("worker.py", WORKER.replace("SIZE", str(size)))
        rig.write("saved", "")
        self.machines = rig.Machines(
            folder,
            roles,
            ["/usr/bin/python3", folder / "worker.py"],
            agent_options=("--cores", cores),
        )
        shape = ["--workers", workers, "--servers", servers, "--agents", len(roles), *options]
        self.words = ["run", "job.toml", "--out", "model", *shape]
        self.command = self.machines.start(*self.words)
        if self.seconds_until_all_advance(60) is None:
            rig.give_up("the job did not start")
        self.status = rig.until(self._whole, 40, "all replicas", every=0.3)

    def repeat_command(self):
        return self.machines.start(*self.words, log="again.out")

    def _whole(self):
        now = self.machines.status()
        return now and now["state"] == "running" and now["degraded_shards"] == 0 and now

    def box_of(self, process):
        return self.machines.box_at(process["host"])

    def seconds_until_all_advance(self, limit, steps=6):
        """Until every task has saved more new steps than the staleness bound lets it take alone."""
        began = rig.clock()

        def last():
            lines = [line.split() for line in (self.folder / "saved").read_text().split("\n")[:-1]]
            ends = [
                [
                    float(end)
                    for task, start, end in lines
                    if int(task) == each and float(start) > began
                ]
                for each in range(self.workers)
            ]
            return all(len(of_task) >= steps for of_task in ends) and max(
                e[steps - 1] for e in ends
            )

        ended = rig.wait_for(last, limit, 0.3)
        return ended - began if ended else None

    def stalls(self, seconds):
        """Watches for so long. Gives each task's longest time without a saved step, and the total of those over 3 s."""
        began = rig.clock()
        time.sleep(seconds)
        lines = [line.split() for line in (self.folder / "saved").read_text().split("\n")[:-1]]
        found = []
        for each in range(self.workers):
            ends = [
                float(end) for task, _, end in lines if int(task) == each and float(end) > began
            ]
            gaps = [b - a for a, b in zip([began, *ends], [*ends, rig.clock()], strict=True)]
            found.append((round(max(gaps), 1), round(sum(gap for gap in gaps if gap > 3), 1)))
        return found

    def steps_saved(self, task):
        lines = (self.folder / "saved").read_text().split("\n")[:-1]
        return sum(line.startswith(f"{task} ") for line in lines)

    def last_joined_at(self, task):
        lines = [line.split() for line in (self.folder / "joined").read_text().splitlines()]
        return [int(step) for each, step in lines if int(each) == task][-1]

    def describe(self):
        now = self.machines.status() or {}
        return f"replaced: {rig.replacements(now) if now else '?'}; status says {now.get('explanation')!r}"


def pause_again_and_again(pids, paused, running):
    """As a host that takes its processor away. Goes on until the script ends."""

    def loop():
        while True:
            now = pids()
            rig.signal_all(now, signal.SIGSTOP)
            time.sleep(paused)
            rig.signal_all(now, signal.SIGCONT)
            time.sleep(running)

    threading.Thread(target=loop, daemon=True).start()


def drop_large_packets(box, largest, senders=()):
    """As a switch port or tunnel with too small an MTU, which says nothing about it."""
    source = "ip saddr { " + ", ".join(sender.ip for sender in senders) + " }" if senders else ""
    chain = (
        f"type filter hook input priority 1; iifname eth0 {source} meta length > {largest} drop;"
    )
    rig.call(*box.inside, "nft", "-f", "-", text=f"table ip mtu {{ chain i {{ {chain} }}; }}\n")


def take_large_packets(box):
    rig.call(*box.inside, "nft", "delete", "table", "ip", "mtu")
