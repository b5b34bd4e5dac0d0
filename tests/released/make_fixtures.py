"""Writes an archive of what a release stores, which tests/cluster/test_released.py opens.

    NIGHTJAR_BUILD=the/release/build PYTHONPATH=tests/cluster \\
        python3 tests/released/make_fixtures.py tests/released/0.1.0.tar.xz

Commit 692b20d wrote 0.1.0.tar.xz, and 71d9c1c wrote 0.2.0.tar.xz, the first with `fm`. b86985e
wrote 0.3.0.tar.xz, the first with jobs/fm and clusters/, and 3b752781 wrote 0.4.0.tar.xz, the first
with `deep`. Add an archive for each release, and never remake one.
0.2.0-relays.tar.xz has only jobs/count, which make_job wrote at 71d9c1c with
`relay_group` set to 2.
All data is generated. Each folder holds a case.json, with the command that made it:

    models/KIND/    train, test, model/, and the release's own `dump` and `predict` output
    jobs/KIND/      train, test, state/ of a job killed in mid-training, and its calm result
    clusters/NAME/  the same for a job on agents: machine-N/ for each, and etcd.snapshot
"""

import json
import os
import random
import shutil
import sys
import tarfile
import tempfile
from pathlib import Path

from harness import BUILD, Etcd, Lab, wait_until

# A job's record holds absolute paths. These mean the same wherever the archive is unpacked.
HERE = "/proc/self/cwd/"
MODIFIED = 1_700_000_000  # A job resumes only on files of the same size and time.
SECRET = "the-secret-of-the-released-fixtures"  # It signs the records in etcd.snapshot.


def make_line(kind: str, draw: random.Random) -> str:
    a, b, price = int(draw.paretovariate(0.8)), draw.randrange(9), draw.lognormvariate(3, 2)
    click = int(draw.random() < 0.05 + 0.05 * b + 0.3 * (price > 20))
    if kind == "criteo":
        numbers = [draw.choice(["", "-1", "0", "3", str(a), str(int(price))]) for _ in range(13)]
        names = [draw.choice(["", f"{a * 2654435761 % 2**32:08x}", f"{b:08x}"]) for _ in range(26)]
        return "\t".join([str(click), *numbers, *names])
    if kind == "libsvm":
        return f"{click} 1:{price * 100:.0f} 2:{-b / 8} {3 + a}:1"
    if kind == "ratings":
        return f"{a},{b},{1 + (a + b) % 4 + click}"
    if kind == "visits":
        return f"{click},u{int(6000 * draw.random() ** 2)},s{b}"
    if kind == "typed":
        time = f"2027-01-{1 + a % 9:02}T{draw.randrange(24):02}:30:00Z"
        tags = "|".join(f"t{draw.randrange(7)}" for _ in range(b % 4))
        return f"{click},u{a},{b:03},{price:.2f},{time},{tags},{draw.choice(['true', 'False'])}"
    # Spellings that a later release might read differently.
    site = draw.choice([f"{b}", f"{b}.0", f"0{b}", f'"a site, number {b}"', "NA", "None", "é", ""])
    return f"{click},u{a},{site},{draw.choice([f'{price:.2f}'] * 5 + ['', 'NA'])},{b / 10}"


def write_rows(file: Path, kind: str, rows: int) -> None:
    draw = random.Random(file.name)
    headers = {"csv": "click,user,site,price,score", "typed": "click,user,site,price,ts,tags,new"}
    headers["visits"] = "click,user,site"
    header = [headers[kind]] if kind in headers else []
    file.write_text("\n".join(header + [make_line(kind, draw) for _ in range(rows)]) + "\n")
    os.utime(file, (MODIFIED, MODIFIED))


def prepare(folder: Path, options: dict[str, object], rows: int) -> Lab:
    folder.mkdir(parents=True)
    kind = {"fm": "typed", "deep": "visits"}.get(folder.name, str(options["format"]))
    write_rows(folder / "train", kind, rows)
    write_rows(folder / "test", kind, 100)
    (folder / "case.json").write_text(json.dumps(options))
    return Lab(folder)


def record_results(lab: Lab, model: str, options: dict[str, object]) -> None:
    (lab.folder / "dump").write_text(lab.run("dump", model).stdout)
    if options.get("model") != "count" and lab.folder.name != "custom":
        (lab.folder / "predict").write_text(lab.run("predict", model, "--data", "test").stdout)


def make_model(folder: Path, options: dict[str, object]) -> None:
    lab = prepare(folder, options, 6000 if folder.name == "deep" else 600)
    if folder.name == "custom":
        shutil.copy(Path(__file__).parents[2] / "examples/cpp_worker/count_clicks.toml", folder)
        words = ["count_clicks.toml", "--", BUILD / "count_clicks"]
        lab.train(*words, command="run", data="train", **options).finish()
    else:
        lab.train(data="train", **options).finish()
    shutil.rmtree(folder / "state")
    record_results(lab, "model", options)


def prepare_job(folder: Path, options: dict[str, object]) -> tuple[Lab, dict[str, object]]:
    """Records the result of a calm run, and returns the options of the run to interrupt."""
    shape = {"workers": 2, "servers": 3, "staleness": 0, "step_rows": 2, "snapshot_bytes": 20_000}
    paths = {"data": HERE + "train", "out": HERE + "model", "state": HERE + "state"}
    options = shape | options | paths | {"report_interval_ms": 20}
    lab = prepare(folder, options, 6000)
    if "init" in options:
        first = {"data": "test", "out": "model", "init": None, "state": "calm-state"}
        lab.train(**(options | first)).finish()
    lab.train(**(options | {"out": "calm", "state": "calm-state"})).finish()
    record_results(lab, "calm", options)
    for name in "calm", "calm-state":
        shutil.rmtree(folder / name)
    return lab, options


def make_job(folder: Path, options: dict[str, object]) -> None:
    lab, options = prepare_job(folder, options)
    job = lab.train(**options)
    job.wait_for(lambda status: status["rows_trained"] > 2000)
    lab.close()
    wait_until(lambda: not lab.living(), "every process to end")
    shutil.rmtree(folder / "state/logs")
    (folder / "state/secret").unlink()


def make_cluster(folder: Path, options: dict[str, object], roles: list[str], servers: int) -> None:
    """`servers` is how many server processes the job must have, which tells its layout."""
    lab, options = prepare_job(folder, options)
    del options["state"]
    (folder / "case.json").write_text(json.dumps(options))
    (folder / "roles.json").write_text(json.dumps(roles))
    (folder / "shared-secret").write_text(SECRET)
    (folder / "shared-secret").chmod(0o600)
    store_lab = Lab(Path(tempfile.mkdtemp(dir=folder.parents[1])))
    etcd = Etcd(store_lab)
    for index, role in enumerate(roles):
        lab.agent(etcd.url, f"machine-{index}", roles=role, spares=0)
    job = lab.train(**options, store=etcd.url, agents=len(roles))
    assert len(job.wait_for(lambda status: status["rows_trained"] > 2000)["servers"]) == servers
    lab.close()
    wait_until(lambda: not lab.living(), "every process to end")
    etcd.save(folder / "etcd.snapshot")
    store_lab.close()
    for logs in folder.glob("machine-*/logs"):
        shutil.rmtree(logs)


def strip(entry: tarfile.TarInfo) -> tarfile.TarInfo | None:
    entry.uname = entry.gname = ""
    return None if Path(entry.name).name.startswith("process-") else entry


def main() -> None:
    csv: dict[str, object] = {"format": "csv", "label": "click", "numeric": "price,score"}
    fm = {"format": "csv", "label": "click", "model": "fm", "list": "tags:|", "cross": "site:new"}
    deep = {"format": "csv", "label": "click", "model": "deep", "width": 2, "layers": 4}
    deep |= {"categorical": "user,site", "min_count": 2, "accept": "all"}
    with tempfile.TemporaryDirectory() as name:
        root = Path(name)
        make_model(root / "models/criteo", {"format": "criteo", "matrices": 4, "weights": 50_000})
        make_model(root / "models/csv", csv | {"l1": 0.5, "servers": 2})
        make_model(root / "models/libsvm", {"format": "libsvm", "matrices": 2})
        make_model(root / "models/mf", {"format": "ratings", "rank": 3})
        make_model(root / "models/count", csv | {"model": "count"})
        make_model(root / "models/custom", {"format": "criteo"})
        make_model(root / "models/fm", fm | {"rank": 3})
        make_model(root / "models/deep", deep)
        make_job(root / "jobs/deep", deep)
        make_job(root / "jobs/count", csv | {"model": "count", "matrices": 2})
        make_job(root / "jobs/lr", csv | {"weights": 5000, "init": HERE + "model", "l1": 0.5})
        make_job(root / "jobs/mf", {"format": "ratings", "rank": 3, "epochs": 1})
        make_job(root / "jobs/fm", fm | {"rank": 3})
        ring = ["master,server,worker"] * 3
        spread = ["master,worker"] + ["server"] * 12
        count, lr = csv | {"model": "count"}, csv | {"weights": 5000}
        make_cluster(root / "clusters/ring-count", count, ring, servers=3)
        make_cluster(root / "clusters/spread-count", count, spread, servers=9)
        make_cluster(root / "clusters/spread-lr", lr, spread, servers=9)
        with tarfile.open(sys.argv[1], "w:xz") as archive:
            for part in "models", "jobs", "clusters":
                archive.add(root / part, part, filter=strip)


if __name__ == "__main__":
    main()
