"""The faults. Each strikes, yields what it did, and then ends as far as it can be ended."""

import shutil
import time
from functools import partial
from itertools import product
from pathlib import Path
from random import Random
from signal import SIGCONT, SIGKILL, SIGSTOP, SIGTERM

from rig import Cluster, Machine  # isort: skip
from harness import is_alive, wait_until
from network import HUB, limit_link


def pick_process(rig: Cluster, draw: Random, role: str) -> tuple[str, int | None]:
    status = rig.poller.latest
    process = status["master"] if role == "master" else draw.choice(status[role + "s"])
    return f"{role} {process.get('id', 0)} attempt {process['attempt']}", process["pid"]


def kill(role: str, rig: Cluster, draw: Random):
    name, pid = pick_process(rig, draw, role)
    rig.signal(SIGKILL, pid)
    yield name


def paused(rig: Cluster, what: str, *pids: int | None):
    rig.signal(SIGSTOP, *pids)
    yield what
    rig.signal(SIGCONT, *pids)


def pause(role: str, rig: Cluster, draw: Random):
    yield from paused(rig, *pick_process(rig, draw, role))


def pause_agent(rig: Cluster, draw: Random):
    machine = draw.choice(rig.machines)
    yield from paused(rig, f"machine {machine.index}", machine.agent.pid)


def pause_machine(rig: Cluster, draw: Random):
    machine = draw.choice(rig.machines)
    yield from paused(rig, f"machine {machine.index}", *machine.processes())


def pause_etcd(rig: Cluster, draw: Random):
    index = draw.randrange(len(rig.etcd.members))
    yield from paused(rig, f"member {index}", rig.etcd.members[index].pid)


def restart_etcd(rig: Cluster) -> None:
    for index, member in enumerate(rig.etcd.members):
        if not member.running():
            rig.etcd.members[index] = rig.etcd.start_member(index)


def kill_etcd(rig: Cluster, draw: Random):
    index = draw.randrange(len(rig.etcd.members))
    rig.etcd.members[index].kill()
    yield f"member {index}"
    restart_etcd(rig)


def store_outage(rig: Cluster, draw: Random):
    """The store hangs, and then dies together with the workers and a master that could not save."""
    rig.signal(SIGSTOP, *(member.pid for member in rig.etcd.members))
    yield "every etcd member"
    status = rig.poller.latest
    rig.signal(SIGKILL, *(process["pid"] for process in [status["master"], *status["tasks"]]))
    for member in rig.etcd.members:
        member.kill()
    restart_etcd(rig)


def end_agent(number: int, rig: Cluster, draw: Random):
    machine = draw.choice(rig.machines)
    agent = machine.agent
    agent.signal(number)
    yield f"machine {machine.index}"
    agent.kill()
    machine.boot()


def kill_everything(rig: Cluster, draw: Random):
    pids = [pid for machine in rig.machines for pid in machine.processes()]
    pids += [member.pid for member in rig.etcd.members] if rig.machines else rig.lab.living()
    rig.signal(SIGKILL, *pids, rig.job.process.pid)
    wait_until(lambda: not any(map(is_alive, pids)), "everything to end")
    rig.job.process.wait()
    yield f"{len(pids)} processes"
    if rig.machines:
        restart_etcd(rig)
        wait_for_etcd(rig)
    for machine in rig.machines:
        machine.boot()
    if not rig.job.process.running():
        rig.submit()


def wait_for_etcd(rig: Cluster) -> None:
    """`run` gives up if the store does not answer as it starts."""
    rig.signal(SIGCONT, *(member.pid for member in rig.etcd.members))
    wait_until(lambda: rig.etcd._healthy(0), "etcd")


def copy_files(folder: Path, pattern: str = "shard-*") -> list[Path]:
    return sorted(folder.rglob(pattern))


def server_machine(rig: Cluster, draw: Random) -> Machine:
    return machine_with(rig, draw.choice(rig.poller.latest["servers"]))


def machine_with(rig: Cluster, server: dict) -> Machine:
    folder = Path(server["state_dir"])
    holders = [machine for machine in rig.machines if machine.folder in folder.parents]
    machine = holders[0] if holders else rig.machines[0]  # The server may have no place yet.
    (machine.folder / "servers").mkdir(exist_ok=True)
    return machine


def empty_disk(rig: Cluster, draw: Random):
    machine = server_machine(rig, draw)
    machine.kill()
    if forgets_name := draw.random() < 0.5:
        (machine.folder / "name").unlink()
    shutil.rmtree(machine.folder / "servers")
    yield f"machine {machine.index}" + (", which forgets its name" if forgets_name else "")
    machine.boot()


def back_up(rig: Cluster, machine: Machine) -> None:
    pids = machine.processes()
    rig.signal(SIGSTOP, *pids)
    shutil.copytree(machine.folder / "servers", rig.lab.folder / "backup")
    rig.signal(SIGCONT, *pids)


def restore(rig: Cluster, machine: Machine) -> None:
    shutil.rmtree(machine.folder / "servers")
    shutil.move(rig.lab.folder / "backup", machine.folder / "servers")


def old_disk(rig: Cluster, draw: Random):
    """Kills a machine, and later brings it back with the disk that it had before the fault."""
    machine = server_machine(rig, draw)
    back_up(rig, machine)
    yield f"machine {machine.index}"
    machine.kill()
    restore(rig, machine)
    machine.boot()


def lag_then_lose(disk: str, rig: Cluster, draw: Random):
    """One backup falls behind. Then the primary's machine dies, and comes back with this disk.

    Unless that is empty, the other backup may die too, so that the laggard is all that is left.
    """
    status = rig.poller.latest
    whole = [shard for shard in status["shards"] if len(shard["in_sync"]) == 3]
    if not whole:
        yield "no shard has three replicas"
        return
    shard = draw.choice(whole)
    backups = [server for server in shard["in_sync"] if server != shard["primary"]]
    draw.shuffle(backups)
    servers = [status["servers"][server] for server in [shard["primary"], *backups]]
    primary, laggard, other = (machine_with(rig, server) for server in servers)
    if disk == "old":
        back_up(rig, primary)
    rate = laggard.requests / "bytes-per-second"
    slow = rig.shape.bad_disks and draw.random() < 0.5
    if slow:
        rate.write_text("20000")
    else:
        rig.signal(SIGSTOP, servers[1]["pid"])
    time.sleep(lag := draw.uniform(0.2, 2))
    lost = [primary, other] if disk != "empty" and draw.random() < 0.5 else [primary]
    rig.signal(SIGKILL, *(pid for machine in lost for pid in machine.processes()))
    rate.unlink(missing_ok=True)
    rig.signal(SIGCONT, servers[1]["pid"])
    for machine in lost:
        machine.kill()
        if machine.disk:
            machine.disk.lose_power()
    if disk == "old":
        restore(rig, primary)
    elif disk == "empty":
        shutil.rmtree(primary.folder / "servers")
    how = f"{'slow' if slow else 'stopped'} for {lag:.1f} s"
    yield f"shard {shard['id']}: machine {laggard.index} {how}, then {indexes(lost)} lost"
    primary.boot()
    if other in lost:
        time.sleep(draw.choice([0.5, 12]))  # The master waits 8 s for an absent disk.
        other.boot()


def damage_files(pattern: str, damage, rig: Cluster, draw: Random):
    machine = server_machine(rig, draw)
    machine.kill()
    files = [file for file in copy_files(machine.folder, pattern) if file.read_bytes().strip(b"\0")]
    chosen = draw.sample(files, min(len(files), 3))
    for file in chosen:
        data = bytearray(file.read_bytes())
        damage(data, len(data.rstrip(b"\0")), draw)  # Files end in padding.
        file.write_bytes(data)
    yield f"machine {machine.index}: {[file.name for file in chosen]}"
    machine.boot()


def flip_byte(data: bytearray, used: int, draw: Random) -> None:
    data[draw.randrange(min(used, draw.choice([64, used, used])))] ^= 1 << draw.randrange(8)


def tear_tail(data: bytearray, used: int, draw: Random) -> None:
    keep = max(0, used - draw.randrange(1, draw.choice([100, 100_000])))
    data[keep:] = draw.choice([b"", bytes(len(data) - keep), draw.randbytes(len(data) - keep)])


def full_disk(rig: Cluster, draw: Random):
    machine = server_machine(rig, draw)
    machine.disk.fill()
    yield f"machine {machine.index}"
    machine.disk.make_room()


def power_loss(rig: Cluster, draw: Random):
    machine = server_machine(rig, draw)
    machine.kill()
    machine.disk.lose_power()
    yield f"machine {machine.index}"
    machine.boot()


def power_loss_everywhere(rig: Cluster, draw: Random):
    for what in kill_everything(rig, draw):
        for machine in rig.machines:
            machine.disk.lose_power()
        yield what


def partitioned(rig: Cluster, what: str, rules: set[tuple[int, str]]):
    rig.network.cut(rules)
    yield what
    rig.network.heal(rules)


def partition(directions: list[str], rig: Cluster, draw: Random):
    """Cuts some machines off from the others, and at times from etcd."""
    inside = [machine.index for machine in draw.sample(rig.machines, draw.choice([1, 1, 2]))]
    others = [a for index, a in enumerate(rig.network.addresses) if index not in inside]
    others += draw.choice([[], [HUB]])
    rules = {(m, f"{way} {other}") for m in inside for other in others for way in directions}
    yield from partitioned(rig, f"machines {inside} from {others}", rules)


def cut_link(rig: Cluster, draw: Random):
    one, other = (machine.index for machine in draw.sample(rig.machines, 2))
    rules = {(one, f"{way} {rig.network.addresses[other]}") for way in ("saddr", "daddr")}
    yield from partitioned(rig, f"machines {one} and {other}", rules)


def indexes(machines: list[Machine]) -> str:
    return f"machines {[machine.index for machine in machines]}"


def some_delegates(rig: Cluster, draw: Random) -> list[Machine]:
    """As often as not, all three."""
    seated = rig.delegates()
    return draw.sample(seated, min(len(seated), draw.choice([1, 2, 3, 3])))


def kill_delegates(rig: Cluster, draw: Random):
    machines = some_delegates(rig, draw)
    rig.signal(SIGKILL, *(pid for machine in machines for pid in machine.processes()))
    for machine in machines:
        machine.kill()
    yield indexes(machines)
    for machine in machines:
        machine.boot()


def pause_delegates(rig: Cluster, draw: Random):
    machines, alone = some_delegates(rig, draw), draw.random() < 0.5
    pids = [pid for machine in machines for pid in machine.processes()[: 1 if alone else None]]
    yield from paused(rig, indexes(machines) + (", only their agents" if alone else ""), *pids)


def cut_delegates(rig: Cluster, draw: Random):
    machines, addresses = some_delegates(rig, draw), rig.network.addresses
    inside = [addresses[machine.index] for machine in machines]
    outside = [address for address in addresses if address not in inside]
    peers = {"etcd": [HUB], "the others": outside, "each other": inside, "all": [HUB, *addresses]}
    name = draw.choice(list(peers))
    ways = draw.choice([["saddr", "daddr"], ["saddr", "daddr"], ["saddr"], ["daddr"]])
    rules = {
        (machine.index, f"{way} {peer}")
        for machine, way, peer in product(machines, ways, peers[name])
        if peer != addresses[machine.index]
    }
    yield from partitioned(rig, f"{indexes(machines)} from {name}, by {ways}", rules)


def spoil_call(request: str, role: str, rig: Cluster, draw: Random):
    """A call that has begun to hang never returns, so only the job itself can end this fault."""
    name, pid = pick_process(rig, draw, role)
    files = [machine.requests / f"{request}.{pid}" for machine in rig.machines]
    for file in files:
        file.touch()
    yield name
    for file in files:
        file.unlink(missing_ok=True)


def slow_disk(rig: Cluster, draw: Random):
    machine, rate = server_machine(rig, draw), draw.choice([1, 5, 20])
    (machine.requests / "bytes-per-second").write_text(str(rate << 20))
    yield f"machine {machine.index}, {rate} MiB a second"
    (machine.requests / "bytes-per-second").unlink(missing_ok=True)


def slow_link(rig: Cluster, draw: Random):
    machine, mbit = draw.choice(rig.machines), draw.choice([2, 20, 100])
    limit_link(machine.index, mbit)
    yield f"machine {machine.index}, {mbit} Mbit a second"
    limit_link(machine.index, 100_000)


PROCESSES = {
    **{f"kill-{role}": partial(kill, role) for role in ("task", "server", "master")},
    **{f"pause-{role}": partial(pause, role) for role in ("task", "server", "master")},
    "kill-everything": kill_everything,
}
MACHINES = {
    "kill-agent": partial(end_agent, SIGKILL),
    "drain-agent": partial(end_agent, SIGTERM),
    "pause-agent": pause_agent,
    "pause-machine": pause_machine,
    "kill-etcd": kill_etcd,
    "pause-etcd": pause_etcd,
    "store-outage": store_outage,
}
DELEGATES = {
    "kill-delegates": kill_delegates,
    "pause-delegates": pause_delegates,
    "cut-delegates": cut_delegates,
}
DISKS = {
    "empty-disk": empty_disk,
    "old-disk": old_disk,
    "flip-log": partial(damage_files, "shard-*.log-*", flip_byte),
    "flip-snapshot": partial(damage_files, "shard-*.snapshot", flip_byte),
    "torn-tail": partial(damage_files, "shard-*.log-*", tear_tail),
    "full-disk": full_disk,
    "power-loss": power_loss,
    "power-loss-everywhere": power_loss_everywhere,
}
LAGS = {f"lag-then-{disk}": partial(lag_then_lose, disk) for disk in ("same", "old", "empty")}
# The promises cover the loss of one server's data at a time, so a round has at most one of these.
LOSE_DATA = DISKS | LAGS
LINKS = {
    "partition": partial(partition, ["saddr", "daddr"]),
    "deafen": partial(partition, ["saddr"]),
    "mute": partial(partition, ["daddr"]),
    "cut-link": cut_link,
}
DELAYS = {
    "hang-sync": partial(spoil_call, "hang-sync", "server"),
    "hang-disk": partial(spoil_call, "hang-syncs", "server"),
    "fail-sync": partial(spoil_call, "fail-sync", "server"),
    "hang-read": partial(spoil_call, "hang-pread", "task"),
    "slow-disk": slow_disk,
    "slow-link": slow_link,
}
FAULTS = PROCESSES | MACHINES | DELEGATES | LOSE_DATA | LINKS | DELAYS
GROUPS = {"processes": PROCESSES, "machines": MACHINES, "disks": DISKS, "links": LINKS}
GROUPS |= {"delays": DELAYS, "delegates": DELEGATES, "lags": LAGS}
NEED_NETWORK = {*LINKS, "slow-link", "cut-delegates"}
NEED_MOUNTS = {"full-disk", "power-loss", "power-loss-everywhere"}
