"""`from` in a [[matrix]]: tables that start from vectors in Parquet."""

import os
import signal
import sys

import numpy as np
import pytest
from harness import BUILD, SANITIZED, Lab, wait_until
from other_tools import dumped_rows, exported_rows, needs_other_tools, python
from storage_servers import put_s3, start_nginx, start_s3

pytestmark = needs_other_tools
needs_worker = pytest.mark.skipif(SANITIZED, reason="a sanitized build has no Python module")

ROWS, WIDTH = 3000, 3
WRITE_FILES = f"""
import os, numpy as np, pandas, polars, pyarrow as pa, pyarrow.parquet as pq
draw = np.random.default_rng(1)
keys = draw.integers(0, 2**64, {ROWS}, np.uint64)
vectors = draw.normal(size=({ROWS}, {WIDTH})).astype("f4")
np.savez("truth", keys=keys, vectors=vectors)
def write(name, options={{}}, **columns):
    pq.write_table(pa.table(columns), name + ".parquet", row_group_size=1100, **options)
fixed = lambda rows: pa.FixedSizeListArray.from_arrays(rows.ravel(), {WIDTH})

write("arrow", key=keys, values=fixed(vectors))
rare = dict(data_page_version="2.0", compression="gzip")
write("signed", rare, v=fixed(vectors), key=keys.view("i8"))
write("halves", key=keys, values=fixed(vectors.astype("f2")))
frame = pandas.DataFrame(dict(key=keys, embedding=vectors.tolist(), note="a"))
frame.set_index("key").to_parquet("pandas.parquet")
polars.DataFrame(dict(key=keys, vector=vectors)).write_parquet("polars.parquet")
os.mkdir("folder.parquet")
for name, part in dict(a=slice(900), b=slice(0), c=slice(900, None)).items():
    write("folder.parquet/" + name, key=keys[part], values=fixed(vectors[part]))
write("numbered", key=np.arange({ROWS}, dtype="i4"), values=fixed(vectors))
write("single", key=np.arange({ROWS}), values=vectors[:, 0])
write("counts", key=keys, values=fixed(np.tile(keys.view("i8"), ({WIDTH}, 1)).T))
write("sites", site=["news", "sport"], vector=[[1, 2, 3], [4, 5, 6]])
write("ads", ad=[7, 8], vector=[[1, 2, 3], [4, 5, 6]])
write("items", seen=["x", "y"], vector=[[1, 2, 3], [4, 5, 6]])

def spoil(name, key=1, vector=[1, 2, 3]):
    rows = list(zip(keys.tolist(), vectors.tolist()))
    rows[2499] = key, vector
    numbers, lists = zip(*rows)
    write(name, key=pa.array(numbers, pa.uint64()), values=lists)
spoil("short", vector=[1, 2])
spoil("twice", key=int(keys[4]))
spoil("null-key", key=None)
spoil("null-vector", vector=None)
spoil("null-value", vector=[1, None, 3])
spoil("nan", vector=[1, np.nan, 3])
spoil("inf", vector=[1, -np.inf, 3])
spoil("huge", vector=[1, 1e39, 3])
write("text-keys", key=["a"], values=[[1, 2, 3]])
write("no-keys", id=[1], values=[[1, 2, 3]])
write("two-raw", site=["news"], ad=[7], values=[[1, 2, 3]])
write("no-vectors", key=[1], a=[1.0], b=[2.0], c=[3.0])
write("text-vectors", key=[1], values=[["1", "2", "3"]])
"""

# Adds 1 to the first ten keys of matrix 0 in each step. It waits halfway while `hold` exists.
WORKER = """
import os, sys, time, numpy as np, nightjar
task, steps = nightjar.join(), int(sys.argv[1])
keys = np.load("jobs/files/truth.npz")["keys"][:10]
while task.step < steps and not task.retired:
    task.push(task.route(0, keys), np.ones((10, 3), "f"))
    task.commit()
    task.wait_until_saved(task.step - 1)
    while task.step == steps // 2 and os.path.exists("hold"):
        open("held", "w").close()
        time.sleep(0.02)
task.finish()
"""


@pytest.fixture(scope="session")
def written(tmp_path_factory):
    folder = tmp_path_factory.mktemp("vectors")
    python(Lab(folder), "-c", WRITE_FILES)
    return folder


@pytest.fixture(autouse=True)
def truth(lab, written):
    (lab.folder / "jobs").mkdir()
    (lab.folder / "jobs/files").symlink_to(written)
    (lab.folder / "worker.py").write_text(WORKER)
    (lab.folder / "log.csv").write_text("click,site,ad,seen\n1,news,7,x|x\n0,news,8,y\n")
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    stored = np.load(written / "truth.npz")
    return stored["keys"], stored["vectors"]


LOG = {"data": "log.csv", "format": "csv", "label": "click", "list": "seen:|"}


def table(name, source, settings="", width=WIDTH):
    """A bare `source` is one of the written files, whose path counts from the job file."""
    path = source if "." in source else f"files/{source}.parquet"
    return f'[[matrix]]\nname = "{name}"\nwidth = {width}\nfrom = "{path}"\n{settings}\n'


def start(lab, *tables, steps=0, **options):
    (lab.folder / "jobs/job.toml").write_text("workers = 1\n" + "".join(tables))
    words = ["jobs/job.toml", "--", sys.executable, "worker.py", steps]
    return lab.train(*words[: 1 if "store" in options else None], command="run", **options)


def rows_of(matrix, keys, vectors, added=0):
    vectors = vectors.copy()
    for _ in range(added):
        vectors[:10] += 1
    return sorted([matrix, int(key), *row] for key, row in zip(keys, vectors.tolist(), strict=True))


def to_bfloat16(values):
    bits = values.view("u4")
    return ((bits + 0x7FFF + (bits >> 16 & 1)) & 0xFFFF0000).astype("u4").view("f4")


@needs_worker
def test_every_writer_and_rule_gives_the_files_rows_and_so_does_their_export(lab, truth):
    keys, vectors = truth
    rowwise, sized, numbers = 'rule = "rowwise-adagrad"\n', f"size = {ROWS}\n", range(ROWS)
    cases = [
        ("arrow", "", keys, vectors),
        ("pandas", 'rule = "adagrad"\nl2 = 1\nexpire-after = 1', keys, vectors),
        ("polars", rowwise + "min-count = 5\ninit-scale = 1", keys, vectors),
        ("signed", rowwise + 'precision = "bfloat16"', keys, to_bfloat16(vectors)),
        ("halves", "init-scale = 1", keys, vectors.astype("f2")),
        ("folder", "", keys, vectors),
        ("numbered", sized, numbers, vectors),
        ("numbered", sized + 'rule = "shampoo"', numbers, vectors),
        ("single", sized + 'rule = "adagrad"', numbers, vectors[:, :1]),
        ("counts", 'rule = "count"', keys, np.tile(keys.view("i8"), (WIDTH, 1)).T),
    ]
    expected = [row for i, case in enumerate(cases) for row in rows_of(i, *case[2:])]

    def tables(source=None):
        for i, (name, settings, _, values) in enumerate(cases):
            yield table(f"m{i}", source % i if source else name, settings, values.shape[1])

    start(lab, *tables(), servers=3).finish()
    assert dumped_rows(lab) == expected
    assert not list(lab.folder.glob("model/*/*vectors*"))
    lab.run("export", "model", "--format", "parquet", "--out", "tables")
    assert exported_rows(lab, "tables") == expected
    start(lab, *tables("../tables/m%d.parquet"), servers=2, out="copy").finish()
    assert dumped_rows(lab, "copy") == expected


@needs_worker
def test_hundreds_of_matrices_with_any_names_leave_and_arrive(lab, truth):
    names = ["../up", "_a b/é%41?", "~2E", *(f"m{i}" for i in range(127))]
    tables = [f'[[matrix]]\nname = "{name}"\n' for name in names]
    start(lab, *tables, table("last", "arrow", 'rule = "rowwise-adagrad"')).finish()
    lab.run("export", "model", "--format", "parquet", "--out", "tables")
    assert exported_rows(lab, "tables") == rows_of(len(names), *truth)
    start(lab, table("empty", "../tables/m0.parquet"), out="copy").finish()
    assert lab.dump("copy") == []


@needs_worker
def test_raw_values_get_the_keys_that_workers_read(lab):
    (lab.folder / "worker.py").write_text("""
import numpy as np, nightjar
task = nightjar.join()
feed = nightjar.Feed(task)
while feed.begin_step(10):
    rows = feed.read()
    for matrix, keys in enumerate([*rows.columns[:2], rows.features] if len(rows) else []):
        task.push(task.route(matrix, keys), np.full((len(keys), 3), 10.0))
    task.commit(feed.end_step())
task.finish()
""")
    start(lab, *(table(name, name) for name in ("sites", "ads", "items")), **LOG).finish()
    firsts = sorted((row[0], row[2]) for row in dumped_rows(lab))
    assert firsts == [(0, 4), (0, 21), (1, 11), (1, 14), (2, 14), (2, 21)]


@needs_worker
def test_a_warm_start_reads_only_the_vectors_of_new_matrices(lab, truth):
    embedding = 'rule = "rowwise-adagrad"\nexpire-after = 1'
    start(lab, table("old", "arrow"), steps=1, init="model").finish()
    for night in 2, 3:
        tables = table("old", "gone"), table("new", "polars", embedding), table("sums", "pandas")
        job = start(lab, *tables, steps=1, init="model")
        report = job.finish()
        assert "Matrix 'old' goes on from --init" in job.process.output
        expected = rows_of(0, *truth, night) + rows_of(1, *truth) + rows_of(2, *truth)
        assert dumped_rows(lab) == expected
    assert report["builds_on"]
    lab.run("export", "model", "--format", "parquet", "--out", "tables")
    assert exported_rows(lab, "tables") == expected


def hold(lab, *tables, **options):
    """Starts a job, and returns it halfway through its steps."""
    (lab.folder / "hold").touch()
    job = start(lab, *tables, steps=6, **options)
    wait_until(lambda: (lab.folder / "held").exists() or not job.process.running(), "three steps")
    assert job.process.running(), job.process.output
    return job


@needs_worker
def test_a_cluster_that_loses_every_role_and_the_file_ends_with_exact_rows(
    lab, etcd, truth, written
):
    url = start_s3(lab) + "/vectors.parquet"
    put_s3(lab, url, (written / "arrow.parquet").read_bytes())
    for name in "abc":
        lab.agent(etcd.url, name, sys.executable, lab.folder / "worker.py", 6)
    job = hold(lab, table("m", url), store=etcd.url, servers=3)
    status = job.wait_for(lambda status: status["degraded_shards"] == 0, "every copy")
    put_s3(lab, url, b"something else")
    for role in [*status["servers"], status["tasks"][0], status["master"]]:
        os.kill(role["pid"], signal.SIGKILL)
    (lab.folder / "hold").unlink()
    job.finish()
    assert dumped_rows(lab) == rows_of(0, *truth, 6)
    lab.run("export", "model", "--format", "parquet", "--out", "s3://bucket/tables")
    start(lab, table("m", "s3://bucket/tables/m.parquet"), out="copy").finish()
    assert lab.dump("copy") == lab.dump()


@needs_worker
def test_a_job_resumes_without_its_file_but_not_with_another(lab, truth, written):
    path = lab.folder / "jobs/own.parquet"
    path.write_bytes((written / "arrow.parquet").read_bytes())
    job = hold(lab, table("m", path.name))
    job.process.signal(signal.SIGINT)
    job.process.wait()
    (lab.folder / "hold").unlink()
    path.write_bytes((written / "halves.parquet").read_bytes())
    job = start(lab, table("m", path.name), steps=6)
    assert job.process.wait() == 1
    assert "unfinished job with other files in a matrix's 'from'" in job.process.output
    path.unlink()
    start(lab, table("m", path.name), steps=6).finish()
    assert dumped_rows(lab) == rows_of(0, *truth, 6)


@needs_worker
def test_a_web_servers_password_is_used_and_not_stored(lab, truth, written):
    (lab.folder / "users").write_text("me:{PLAIN}open-sesame\n")
    login = f"location /files {{ auth_basic x; auth_basic_user_file {lab.folder}/users; }}"
    url = start_nginx(lab, lab.folder / "jobs", extra=login)
    source = url.replace("//", "//me:open-sesame@") + "/files/folder.parquet"
    job = start(lab, table("m", source), out=url + "/model")
    assert job.process.wait() == 0, job.process.output
    assert dumped_rows(lab, "jobs/model") == rows_of(0, *truth)
    stored = [*lab.folder.glob("state/**/*"), *lab.folder.glob("jobs/model/**/*")]
    assert not [path for path in stored if path.is_file() and b"sesame" in path.read_bytes()]


def test_wrong_vectors_are_refused_before_the_job_starts(lab):
    for source, settings, message in [
        ("short", "", "row 2500: its vector has a length of 2, but the matrix has a width of 3"),
        ("twice", "", f"row 5 and {lab.folder}/jobs/files/twice.parquet, row 2500"),
        ("files/{arrow,polars}.parquet", "", "is given twice"),
        ("null-key", "", "row 2500: its key is null"),
        ("null-vector", "", "row 2500: its vector is null"),
        ("null-value", "", "row 2500: its vector holds a null"),
        ("nan", "", "row 2500: its vector holds nan, which is not finite"),
        ("inf", "", "row 2500: its vector holds -inf, which is not finite"),
        ("huge", "", "row 2500: its vector holds 1e+39, which is too large"),
        ("numbered", "size = 2000", "row 2001: the key 2000 is not below the matrix's size"),
        ("text-keys", "", "'key' must hold integers"),
        ("no-keys", "", "it needs a column named 'key'"),
        ("two-raw", "", "both 'site' and 'ad' could give the keys"),
        ("sites", "size = 9", "only the worker knows the keys of 'site'"),
        ("no-vectors", "", "its only column of lists"),
        ("text-vectors", "", "must hold lists of floats or integers"),
        ("arrow", 'rule = "count"', "must hold lists of integers"),
        ("arrow", 'rule = "adagrad"\nl1 = 1', "cannot have both 'from' and l1"),
        ("files/truth.npz", "", "is not a Parquet file"),
        ("gone", "", "gone.parquet: No such file"),
    ]:
        job = start(lab, table("m", source, settings), **LOG).process
        assert job.wait() == (1 if source == "gone" else 2) and message in job.output, job.output
        assert "matrix 'm'" in job.output and "Starting job" not in job.output
        assert not list(lab.folder.glob("model/*/*vectors*"))
    (lab.folder / "lr.toml").write_text('[[matrix]]\nname = "m"\nfrom = "a.parquet"\n')
    job = lab.train("lr.toml", **LOG).process
    assert job.wait() == 2 and "'from' in a [[matrix]] is only for `run`" in job.output
