"""A small cluster in private namespaces: etcd and agents, each with its own network stack."""

import json
import os
import pathlib
import shutil
import signal
import subprocess
import sys
import tempfile
import time

BIN = os.path.abspath("build/nightjar")
PYTHON_PACKAGE = os.path.abspath("build/python")
clock = time.monotonic


def enter_sandbox(limit=600):
    """Runs this script again as the child of a private init, and returns its scratch folder there."""
    sys.excepthook = lambda kind, error, trace: (
        sys.__excepthook__(kind, error, trace),
        give_up(repr(error)),
    )
    if "RIG_DIR" in os.environ:
        return pathlib.Path(os.environ["RIG_DIR"])
    if not os.path.exists(BIN):
        give_up("run this from the root of a built checkout")
    if subprocess.run(["unshare", "--pid", "--net", "--mount", "--fork", "true"]).returncode:
        give_up("namespaces cannot be made here")
    folder = tempfile.mkdtemp(prefix="nj-")
    try:
        child = subprocess.Popen(
            [
                "unshare",
                "--pid",
                "--net",
                "--mount",
                "--mount-proc",
                "--fork",
                "--kill-child",
                "sh",
                "-c",
                '"$@"; exit $?',
                "sh",
                sys.executable,
                "-B",
                "-u",
                *sys.argv,
            ],
            env=dict(os.environ, RIG_DIR=folder),
            stdin=subprocess.DEVNULL,
        )
        try:
            code = child.wait(limit)
        except subprocess.TimeoutExpired:
            child.kill()
            print("could not judge: out of time")
            code = 2
    finally:
        time.sleep(0.3)
        shutil.rmtree(folder, True)
    sys.exit(code)


def call(*words, text=None):
    subprocess.run(
        [str(w) for w in words],
        input=text,
        text=True,
        check=True,
        stdout=subprocess.DEVNULL,
        timeout=60,
    )


def wait_for(test, seconds, every=0.05):
    stop = clock() + seconds
    while True:
        value = test()
        if value or clock() > stop:
            return value
        time.sleep(every)


def signal_all(pids, number):
    for pid in pids:
        try:
            if pid and pid > 2:
                os.kill(pid, number)
        except ProcessLookupError:
            pass


def family(pid):
    """The process and all its descendants."""
    found = [pid]
    for each in found:
        try:
            for listing in pathlib.Path(f"/proc/{each}/task").glob("*/children"):
                found += map(int, listing.read_text().split())
        except OSError:
            pass
    return found


def environment(folder):
    return {
        "PATH": os.environ["PATH"],
        "HOME": str(folder),
        "TMPDIR": str(folder),
        "WORK": str(folder),
        "PYTHONPATH": PYTHON_PACKAGE,
        "PYTHONDONTWRITEBYTECODE": "1",
        "OPENBLAS_NUM_THREADS": "1",
        "NIGHTJAR_SECRET_FILE": str(folder / "secret"),
        "AWS_EC2_METADATA_DISABLED": "true",
    }


class Box:
    def __init__(self, rig, name, number):
        self.rig, self.name, self.number, self.ip = rig, name, number, f"10.77.0.{number}"
        self.state, self.child, self.words, self.env, self.dropped = (
            rig.folder / name,
            None,
            None,
            {},
            [],
        )
        self.inside = ["nsenter", f"--net=/run/netns/{name}"]

        def mac(n):
            return f"06:00:00:00:77:{n:02x}"

        call(
            "ip",
            "-b",
            "-",
            text=f"netns add {name}\nlink add p{number} type veth peer name eth0 netns {name}\nlink set p{number} master hub up\n"
            f"neigh add {self.ip} lladdr {mac(number)} dev hub nud permanent\n",
        )
        known = "".join(
            f"neigh add 10.77.0.{n} lladdr {mac(n)} dev eth0 nud permanent\n"
            for n in range(1, rig.size + 2)
            if n != number
        )
        call(
            *self.inside,
            "ip",
            "-b",
            "-",
            text=f"link set lo up\nlink set eth0 address {mac(number)} up\naddr add {self.ip}/24 dev eth0\n{known}",
        )

    def running(self):
        return self.child is not None and self.child.poll() is None

    def boot(self):
        if not self.running():
            with open(self.rig.folder / f"{self.name}.out", "a") as out:
                self.child = subprocess.Popen(
                    self.inside + [str(w) for w in self.words],
                    env={**self.rig.env, "BOX": self.name, **self.env},
                    stdout=out,
                    stderr=out,
                )

    def pids(self):
        return family(self.child.pid) if self.running() else []

    def crash(self):
        pids = self.pids()
        signal_all(pids, signal.SIGSTOP)
        signal_all(pids, signal.SIGKILL)
        if pids:
            self.child.wait()

    def refilter(self):
        ips = ", ".join(sorted({box.ip for box in self.dropped}))
        rule = f"ip saddr {{ {ips} }} drop;" if ips else ""
        call(
            *self.inside,
            "nft",
            "-f",
            "-",
            text=f"flush ruleset\ntable ip f {{ chain i {{ type filter hook input priority 0; {rule} }}; }}\n",
        )


class Rig:
    def __init__(
        self,
        folder,
        roles,
        worker=(),
        etcds=1,
        agent_options=("--cores", 4),
        agent_env=None,
        boot=True,
    ):
        self.folder, self.env, self.size = folder, environment(folder), len(roles) + etcds
        (folder / "secret").write_text(os.urandom(24).hex())
        os.chmod(folder / "secret", 0o600)
        (folder / "etcd").mkdir()
        call("mount", "-t", "tmpfs", "run", "/run")
        call("mount", "-t", "tmpfs", "etcd", folder / "etcd")
        call(
            "ip",
            "-b",
            "-",
            text="link set lo up\nlink add hub address 06:00:00:00:77:01 type bridge\naddr add 10.77.0.1/24 dev hub\nlink set hub up\n",
        )
        self.etcds = [Box(self, f"etcd{i}", 2 + i) for i in range(etcds)]
        self.boxes = [Box(self, f"box{i}", 2 + etcds + i) for i in range(len(roles))]
        self.store = "etcd://" + ",".join(f"{box.ip}:2379" for box in self.etcds)
        peers = ",".join(f"{box.name}=http://{box.ip}:2380" for box in self.etcds)
        for box in self.etcds:
            box.words = [
                "etcd",
                f"--name={box.name}",
                f"--data-dir={folder}/etcd/{box.name}",
                f"--initial-cluster={peers}",
                *(
                    f"--{flag}=http://{box.ip}:2379"
                    for flag in ("listen-client-urls", "advertise-client-urls")
                ),
                *(
                    f"--{flag}=http://{box.ip}:2380"
                    for flag in ("listen-peer-urls", "initial-advertise-peer-urls")
                ),
            ]
            box.boot()

        def healthy():
            return (
                subprocess.run(
                    ["curl", "-sf", "-m2", f"http://{self.etcds[0].ip}:2379/health"],
                    env=self.env,
                    stdout=subprocess.DEVNULL,
                ).returncode
                == 0
            )

        if not wait_for(healthy, 40, 0.2):
            give_up("etcd did not start")
        for box, role in zip(self.boxes, roles, strict=False):
            box.role, box.env = role, dict(agent_env or {})
            box.words = [
                BIN,
                "agent",
                "--store",
                self.store,
                "--state",
                box.state,
                "--host",
                box.ip,
                "--roles",
                role,
                *agent_options,
                *(["--", *worker] if worker else []),
            ]
            if boot:
                box.boot()

    def box_at(self, host):
        return next((box for box in self.boxes if box.ip == host), None)

    def cut(self, pairs):
        """Drops the packets from each pair's first box to its second. Returns the function that mends it."""
        pairs = [(a, b) for a, b in pairs if a is not b]

        def change(act):
            for a, b in pairs:
                act(b.dropped, a)
            for box in {b for _, b in pairs}:
                box.refilter()

        change(list.append)
        return lambda: change(list.remove)

    def start(self, *words, log="train.out"):
        with open(self.folder / log, "a") as out:
            return subprocess.Popen(
                [BIN, *map(str, words), "--store", self.store], env=self.env, stdout=out, stderr=out
            )

    def status(self, box=None):
        return ask_status(self.env, "--store", self.store, inside=box.inside if box else [])


def ask_status(env, *where, inside=()):
    try:
        done = subprocess.run(
            [*inside, BIN, "status", *map(str, where), "--json"],
            env=env,
            capture_output=True,
            timeout=12,
        )
        return json.loads(done.stdout) if done.returncode == 0 else None
    except (subprocess.TimeoutExpired, ValueError):
        return None


def give_up(why):
    print("could not judge:", why, flush=True)
    os._exit(2)


def conclude(shown, words):
    print(words, flush=True)
    os._exit(1 if shown else 0)


def steps_of(status):
    return [task["steps"] for task in status["tasks"]]


def replacements(status):
    return [f"{e['role']} {e['id']} {e['cause']}" for e in (status or {}).get("timeline", [])]


def ticking_job(folder):
    """A job file and a worker that pulls, pushes and commits every 30 ms until the file `end` appears."""
    (folder / "job.toml").write_text('[[matrix]]\nname = "w"\nrule = "count"\nsize = 64\n')
    (folder / "worker.py").write_text("""
import os, time, numpy, nightjar
task = nightjar.join()
keys = task.route(0, numpy.arange(64, dtype=numpy.uint64))
while not task.retired and (task.redo(task.step) or not os.path.exists(os.environ["WORK"] + "/end")):
    task.pull([keys]).wait()
    time.sleep(0.03)
    task.push(keys, numpy.ones(64, dtype=numpy.int64))
    task.commit()
task.finish()
""")
    return folder / "job.toml", ["/usr/bin/python3", str(folder / "worker.py")]


def seconds_until_all_advance(ask, limit, by=6):
    """By the status that `ask` gives. None if some unfinished task has not gained so many steps within the limit."""
    began, base = clock(), None
    while clock() - began < limit:
        status = ask()
        if status and status["tasks"]:
            base = base or steps_of(status)
            if all(
                t["finished"] or t["steps"] >= b + by
                for t, b in zip(status["tasks"], base, strict=False)
            ):
                return clock() - began
        time.sleep(0.3)
    return None


FAULTY_STORAGE = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

/* An order is a file $WORK/VERB.ROLE.N that holds a part of a path and a number. */
static int order(const char *verb, int n, int fd, char *name, long *number) {
  static char role[64];
  char text[700] = "", path[700] = "", part[300];
  if (!role[0]) {
    int own = open("/proc/self/cmdline", O_RDONLY | O_CLOEXEC);
    if (read(own, text, sizeof text - 2) > 0) snprintf(role, sizeof role, "%.20s", text + strlen(text) + 1);
    close(own);
  }
  sprintf(name, "%s/%s.%s.%d", getenv("WORK"), verb, role, n);
  FILE *file = fopen(name, "re");
  if (!file) return 0;
  int fields = fscanf(file, "%299s %ld", part, number);
  fclose(file);
  sprintf(text, "/proc/self/fd/%d", fd);
  return fields == 2 && readlink(text, path, sizeof path - 1) > 0 && strstr(path, part);
}

/* Each order makes one call of one process hang. */
static void maybe_hang(const char *verb, int fd) {
  static int has_hung;
  char name[700], taken[720];
  long unused;
  for (int n = 0; n < 4 && !has_hung; n++) {
    if (!order(verb, n, fd, name, &unused)) continue;
    sprintf(taken, "%s.taken", name);
    if (rename(name, taken) == 0) for (has_hung = 1;;) sleep(100);
  }
}

ssize_t pread(int fd, void *to, size_t size, off_t at) {
  static pthread_mutex_t spindle = PTHREAD_MUTEX_INITIALIZER;
  maybe_hang("hang-read", fd);
  ssize_t got = ((ssize_t(*)(int, void *, size_t, off_t))dlsym(RTLD_NEXT, "pread"))(fd, to, size, at);
  char name[700];
  long per_second;
  if (got > 0 && order("slow-read", 0, fd, name, &per_second)) {
    pthread_mutex_lock(&spindle);
    usleep(got * 1e6 / per_second);
    pthread_mutex_unlock(&spindle);
  }
  return got;
}

int fsync(int fd) {
  maybe_hang("hang-sync", fd);
  return ((int (*)(int))dlsym(RTLD_NEXT, "fsync"))(fd);
}
"""


def faulty_storage(folder):
    """The environment in which processes obey the orders described above."""
    try:
        call(
            "cc",
            "-x",
            "c",
            "-shared",
            "-fPIC",
            "-O1",
            "-o",
            folder / "storage.so",
            "-",
            "-ldl",
            text=FAULTY_STORAGE,
        )
    except (OSError, subprocess.CalledProcessError):
        give_up("no C compiler")
    return {"LD_PRELOAD": str(folder / "storage.so")}
