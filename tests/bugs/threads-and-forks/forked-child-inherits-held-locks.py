#!/usr/bin/python3
"""Threads of a Python scorer score files on a web server while another forks children that do the same. Each
child must finish, or raise and name `spawn`. --control has the threads score dicts."""

import os

import rig
from rig import CONTROL, CannotJudge, Nginx, main

rig.allow_commands(120)

SERVER = """
import nightjar, os, select, sys, threading, time
model, url = nightjar.load("m"), sys.argv[1]
request = {"site": ["s1"]} if sys.argv[2] == "True" else url
def score():
    while True:
        model.predict(request)
for _ in range(6):
    threading.Thread(target=score, daemon=True).start()
began, forks = time.time(), 0
while time.time() < began + 60:
    forks += 1
    if not (child := os.fork()):
        model.predict({"site": ["s1"]})
        try:
            model.predict(url)
        except nightjar.Error as error:
            os._exit(int(request != url or "spawn" not in str(error)))
        os._exit(0)
    ended = os.pidfd_open(child)
    if not select.select([ended], [], [], 30)[0]:
        os.kill(child, 9)
        print(f"child {forks} still hangs after 30 s", flush=True)
        os._exit(7)
    os.close(ended)
    assert os.waitpid(child, 0)[1] == 0
print(f"all {forks} children ended", flush=True)
os._exit(0)
"""


def case():
    web = Nginx()
    path = os.path.join(web.files, "rows.csv")
    with open(path, "w") as file:
        file.write("click,site\n")
        file.writelines(
            f"{int(row * 7919 % 101 < row % 20 * 3)},s{row % 20}\n" for row in range(400)
        )
    rig.must("train", "--format", "csv", "--label", "click", "--data", path, "--out", "m")
    server = rig.spawn(["/usr/bin/python3", "-c", SERVER, web.url + "/rows.csv", str(CONTROL)])
    code, text = rig.finish(server, 150)
    if code not in (0, 7):
        raise CannotJudge(text[-400:])
    return code == 7, text.strip()


main(case)
