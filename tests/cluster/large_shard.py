"""An endless job on three servers' machines, in which one shard holds all rows."""

import contextlib
import os
import signal
import sys
import threading
import time
from pathlib import Path

from harness import BUILD, Etcd, Lab, Process, Status, is_alive, wait_until

SERVERS = 3


class LargeShard:
    def __init__(
        self,
        lab: Lab,
        shard_bytes: float,
        width: int = 16,
        skew: float = 1,
        keys_a_second: float = 1e12,
        workers: int = 2,
        snapshot_bytes: float | None = None,
    ) -> None:
        """`shard_bytes` is what the manual allows for the rows. The log is scaled from 4 GB."""
        self.lab = lab
        self.peak_disk = 0
        self._store = Etcd(lab).url
        self._agents = [self._start_agent(machine) for machine in range(SERVERS)]
        lab.env["PYTHONPATH"] = str(BUILD / "python")
        rows = int(shard_bytes / (8 * width + 30))
        worker = [Path(__file__).with_name("skewed_worker.py"), rows, skew, keys_a_second]
        lab.agent(self._store, "hub", sys.executable, *worker, lab.folder, roles="master,worker")
        matrix = f'[[matrix]]\nname = "ids"\nwidth = {width}\nrule = "adagrad"\n'
        (lab.folder / "job.toml").write_text(matrix)
        self.job = lab.train(
            "job.toml",
            command="run",
            store=self._store,
            agents=SERVERS + 1,
            servers=SERVERS,
            workers=workers,
            snapshot_bytes=int(snapshot_bytes or shard_bytes / 4e9 * (256 << 20)),
        )
        self._watching = True
        threading.Thread(target=self._watch_disks, daemon=True).start()

    def close(self) -> None:
        self._watching = False

    def step_times(self) -> list[float]:
        """Of the steps that followed the filling."""
        texts = [file.read_text() for file in self.lab.folder.glob("steps-*")]
        return sorted(float(line) for text in texts for line in text.split("\n")[:-1])

    def await_whole(self, lost: Status | None = None) -> Status:
        def is_whole(now: Status) -> bool:
            time.sleep(0.1)
            if lost and now["servers"][lost["id"]]["attempt"] == lost["attempt"]:
                return False
            return bool(now["shards"]) and len(now["shards"][0]["in_sync"]) == SERVERS

        return self.job.wait_for(is_whole, "three replicas in sync")

    def peak_memory(self) -> int:
        """Of the servers that run now."""
        pids = [server["pid"] for server in self.await_whole()["servers"]]
        texts = [Path(f"/proc/{pid}/status").read_text() for pid in pids]
        return max(1024 * int(text.split("VmHWM:")[1].split()[0]) for text in texts)

    def pause_backup(self, away: float) -> Status:
        """Returns the server that was paused, once its machine runs again."""
        server, machine = self._find_backup()
        for number, seconds in (signal.SIGSTOP, away), (signal.SIGCONT, 0):
            for pid in server["pid"], self._agents[machine].pid:
                os.kill(pid, number)
            time.sleep(seconds)
        return server

    def reboot_backup(self, away: float, keeps_disk: bool) -> Status:
        """Returns the server that was lost, once its machine is back."""
        server, machine = self._find_backup()
        self._agents[machine].kill()
        with contextlib.suppress(ProcessLookupError):
            os.kill(server["pid"], signal.SIGKILL)
        wait_until(lambda: not is_alive(server["pid"]), "the server to end")
        for file in [] if keeps_disk else list(Path(server["state_dir"]).glob("shard-*")):
            file.unlink()
        time.sleep(away)
        self._agents[machine] = self._start_agent(machine)
        return server

    def _find_backup(self) -> tuple[Status, int]:
        now = self.await_whole()
        server = now["servers"][(now["shards"][0]["primary"] + 1) % SERVERS]
        return server, int(server["host"].rpartition(".")[2]) - 2

    def _start_agent(self, machine: int) -> Process:
        host = f"127.0.0.{machine + 2}"
        return self.lab.agent(self._store, f"machine-{machine}", roles="server", host=host)

    def _watch_disks(self) -> None:
        while self._watching:
            for machine in self.lab.folder.glob("machine-*"):
                with contextlib.suppress(FileNotFoundError):  # A checkpoint has just ended.
                    used = sum(file.stat().st_size for file in list(machine.rglob("shard-0.*")))
                    self.peak_disk = max(self.peak_disk, used)
            time.sleep(0.05)
