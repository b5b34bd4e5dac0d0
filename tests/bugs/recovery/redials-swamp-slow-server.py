#!/usr/bin/python3
"""A server is lost, and all workers dial its heir, whose handshakes with them take 8 s in all. Each gives up after 6 s and dials again, so the queue only grows, and no task advances.

100 ms for each of 80 workers stand in for 10 ms for each of 800. --control: 40 ms each.
Needs root, for private namespaces, and a C compiler.
"""

import os
import signal
import subprocess
import sys
import time

import rig

SLOW_HANDSHAKES = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <openssl/ssl.h>
#include <stdlib.h>
#include <unistd.h>

int SSL_do_handshake(SSL *ssl) {
  const int is_new = SSL_is_server(ssl) && SSL_in_before(ssl);
  if (is_new && access(getenv("SLOW_FLAG"), F_OK) == 0) usleep(1000 * atoi(getenv("SLOW_MS")));
  return ((int (*)(SSL *))dlsym(RTLD_NEXT, "SSL_do_handshake"))(ssl);
}
"""

folder, control = rig.begin(200), "--control" in sys.argv
rig.call("ip", "link", "set", "lo", "up")
rig.call(*"cc -x c -shared -fPIC - -lssl -o".split(), folder / "slow.so", text=SLOW_HANDSHAKES)
env = dict(rig.ENV)
toml, worker = rig.ticking_job(folder)
slow = {"LD_PRELOAD": str(folder / "slow.so"), "SLOW_FLAG": str(folder / "slow")}
where = ["--state", folder / "state"]
subprocess.Popen(
    [rig.NIGHTJAR, "run", toml, "--workers", "80", "--servers", "3", "--out", folder / "model"]
    + [*where, "--", *worker],
    env=env | slow | {"SLOW_MS": "40" if control else "100"},
    stdout=subprocess.DEVNULL,
    stderr=subprocess.DEVNULL,
)


def ask():
    return rig.ask_status(env, *where)


def dials():
    return int([line for line in open("/proc/net/snmp") if line.startswith("Tcp:")][1].split()[5])


status = rig.wait_for(lambda: (s := ask()) and s["tasks"] and min(rig.steps_of(s)) > 9 and s, 90, 1)
status or rig.give_up("the job did not start")
(folder / "slow").touch()
before = dials()
os.kill(status["servers"][0]["pid"], signal.SIGKILL)
time.sleep(2)  # Until status shows the last steps from before.
seconds = rig.seconds_until_all_advance(ask, 58)
outcome = (
    "did not all advance in 60 s" if seconds is None else f"advanced after {seconds + 2:.0f} s"
)
rig.conclude(
    seconds is None or seconds > 28,
    f"the tasks {outcome}; {dials() - before} dials; replaced: {rig.replacements(ask())[:6]}",
)
