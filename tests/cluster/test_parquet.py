"""Parquet must give what the same rows give as CSV."""

import json
import os
import random
import re
import signal
import subprocess
from pathlib import Path

import pytest
from harness import BUILD, ROOT, flags, parent_of, wait_until
from storage_servers import Proxy, put_s3, start_nginx, start_s3

PYARROW = ROOT / ".tools/pyarrow/bin/python"
ROWS = 30_000
COUNT = {"label": "click", "model": "count", "workers": 3, "servers": 2}
SLOW = {"staleness": 0, "step_rows": 5, "report_interval_ms": 100}

pytestmark = pytest.mark.skipif(
    not (PYARROW.exists() and (BUILD / "libexec/nightjar/parquet-reader").exists()),
    reason="Arrow was not fetched",
)


@pytest.fixture(scope="module")
def logs(tmp_path_factory):
    folder = tmp_path_factory.mktemp("parquet")
    subprocess.run([PYARROW, Path(__file__).with_name("parquet_logs.py"), folder], check=True)
    return folder


def count(lab, name, data, **options):
    lab.train(data=data, out=name, state=f"{name}.state", **(COUNT | options)).finish()
    return sorted(lab.dump(name))


def count_text(lab, logs):
    words = flags(data=logs / "log.csv", format="csv", out="text", matrices=1, **COUNT)
    lab.run("train", *words, "--list", "tags:|", "--list", "seen:|", "--weights", 1 << 20)
    return sorted(lab.dump("text"))


def inspect(lab, data, *words):
    return lab.run("inspect", "--data", data, "--label", "click", *words, check=False)


def test_every_writer_gives_the_counts_of_csv(lab, logs):
    expected = count_text(lab, logs)
    assert len(expected) > ROWS
    for name in (
        "spark.parquet",
        "overflow.parquet",
        "second.parquet",
        "plain.parquet",
        "delta.parquet",
        "parts",
    ):
        assert count(lab, name, logs / name, matrices=1, weights=1 << 20) == expected, name


@pytest.mark.parametrize("storage", ["path", "http", "s3"])
def test_counts_are_exact_with_workers_and_their_readers_killed(lab, brake, logs, storage):
    # One row group. Each page of the second file goes through the reader program.
    data = logs / ("second.parquet" if storage == "path" else "overflow.parquet")
    if storage == "http":
        root = start_nginx(lab, lab.folder / "www")
        (lab.folder / "www/log").write_bytes(data.read_bytes())
        data = f"{root}/log"
    elif storage == "s3":
        root = start_s3(lab)
        put_s3(lab, f"{root}/log", data.read_bytes())
        data = f"{root}/log"
    job = lab.train(data=data, format="parquet", matrices=1, weights=1 << 20, **COUNT, **SLOW)
    status = job.wait_for_progress()
    for tenths, task in enumerate((0, 1, 2, 0), start=1):
        status = job.wait_for_rows(tenths * ROWS // 10)
        worker = status["tasks"][task]["pid"]
        victim = wait_until(lambda worker=worker: reader_of(worker), "a reader")
        os.kill(victim if task == 1 else worker, signal.SIGKILL)
        status = job.wait_for_step(task, since=job.wait_for_progress(since=status))
    job.finish()
    assert sorted(lab.dump()) == count_text(lab, logs)
    wait_until(lambda: not any(map(is_reader, lab.living())), "the readers to end")


def is_reader(pid):
    try:
        return Path(f"/proc/{pid}/comm").read_text() == "parquet-reader\n"
    except OSError:
        return False


def reader_of(worker):
    for pid in (int(path.name) for path in Path("/proc").glob("[0-9]*")):
        try:
            if is_reader(pid) and parent_of(pid) == worker:
                return pid
        except (FileNotFoundError, ProcessLookupError):
            continue  # Another worker's reader has just ended.
    return None


@pytest.mark.parametrize("trained_on", ["log.csv", "spark.parquet"])
def test_a_model_of_one_format_scores_the_other(lab, logs, trained_on):
    words = ["--format", "csv", "--label", "click", "--list", "tags:|", "--list", "seen:|"]
    words += ["--cross", "ad:tags", "--cross", "price:ts", "--eval", logs / "parts"]
    words += ["--accept", "held-out-overlap"]  # The same rows, in another format.
    lab.run("train", "--data", logs / trained_on, *words, "--out", "model")
    assert json.loads((lab.folder / "model/report.json").read_text())["eval"]["auc"] > 0.6
    for command in ("predict", "eval"):
        expected = lab.run(command, "model", "--data", logs / "log.csv").stdout
        assert command == "eval" or len(set(expected.split())) > ROWS / 2
        for name in ("spark.parquet", "overflow.parquet", "delta.parquet", "parts"):
            assert lab.run(command, "model", "--data", logs / name).stdout == expected, name


def test_duckdb_and_polars_give_the_counts_of_pyarrow(lab):
    samples = ROOT / "tests/fuzz/samples"
    expected = count(lab, "pyarrow", samples / "dictionary.parquet", weights=1 << 20)
    assert len(expected) > 50
    for name in ("duckdb-v1", "duckdb-v2", "polars"):
        assert count(lab, name, samples / f"{name}.parquet", weights=1 << 20) == expected, name


@pytest.mark.parametrize("codec", ["snappy", "zstd"])
def test_short_pieces_of_a_remote_row_group_give_the_counts_of_csv(lab, logs, codec):
    url = start_nginx(lab, lab.folder / "www")
    (lab.folder / "www/ids.parquet").write_bytes((logs / f"ids-{codec}.parquet").read_bytes())
    options = {"categorical": "ad,user,page", "weights": 1 << 22}
    expected = count(lab, "text", logs / "ids.csv", format="csv", **options)
    assert len(expected) > 150_000
    assert count(lab, "parquet", f"{url}/ids.parquet", workers=9, **options) == expected


@pytest.mark.parametrize("codec", ["snappy", "zstd"])
def test_remote_samples_see_the_same_rows_without_whole_dictionaries(lab, logs, codec):
    url = start_nginx(lab, lab.folder / "www")
    whole = (logs / f"ids-{codec}.parquet").read_bytes()
    (lab.folder / "www/night").mkdir()
    for number in range(32):  # One for each place of the sample.
        (lab.folder / f"www/night/{number}.parquet").write_bytes(whole)
    fetched, blocks = [], []

    def note(request, forward):
        reply = forward()
        if found := re.match(r"bytes (\d+)-(\d+)", reply.getheader("Content-Range", "")):
            fetched.append(int(found[2]) - int(found[1]) + 1)
            if fetched[-1] == 40 << 10:
                blocks.append((request.path, found[1]))
        return reply

    with Proxy(url, note) as proxy:
        remote = inspect(lab, f"{proxy.url}/night/").stdout
    assert "user" in remote
    assert remote == inspect(lab, lab.folder / "www/night").stdout
    assert sum(fetched) < 32 * len(whole)  # The dictionaries alone, for both samples, are more.
    assert len(blocks) == len(set(blocks)) > 32


def test_a_remote_row_group_that_is_sorted_by_label_is_mixed(lab, logs):
    url = start_nginx(lab, lab.folder / "www")
    (lab.folder / "www/sorted.parquet").write_bytes((logs / "sorted.parquet").read_bytes())
    lab.train(data=f"{url}/sorted.parquet", label="click", out="m", workers=2, servers=2).finish()
    scores = json.loads(lab.run("eval", "m", "--data", logs / "sorted.parquet", "--json").stdout)
    assert scores["auc"] > 0.725  # The best is 0.734.
    assert scores["logloss"] < 0.43  # The best is 0.423, and a constant gets 0.500.


def test_reports_name_the_values(lab, logs):
    words = ["--label", "click", "--list", "tags:|", "--list", "seen:|", "--out", "model"]
    lab.run("train", "--data", logs / "parts", *words)
    for column in ("slot", "seen"):
        text, parquet = (
            lab.run("eval", "model", "--by", column, "--data", logs / name).stdout
            for name in ("log.csv", "spark.parquet")
        )
        assert parquet == text


def test_the_gate_compares_nights_of_either_format(lab, logs):
    words = ["--label", "click", "--ignore", "tags,seen", "--out", "model", "--init", "model"]
    lab.run("train", "--data", logs / "log.csv", "--format", "csv", *words)
    lab.run("train", "--data", logs / "parts", *words)
    tiny = lab.run("train", "--data", logs / "frame.parquet", *words[:2], *words[4:], check=False)
    assert "where a night has had 30000" in tiny.stderr


def test_damaged_rows_weights_trials_and_ratings_are_as_in_csv(lab, logs):
    sums = flags(format="csv", label="click", trials="shown", weight="weight", max_damaged=0.01)
    sums += ["--accept", "lost-clicks"]
    for name, words in {"sums": sums, "ratings": ["--format", "ratings"]}.items():
        lab.run("train", "--data", logs / f"{name}.parquet", *words, "--out", name)
        text = lab.run("eval", name, "--data", logs / f"{name}.csv")
        parquet = lab.run("eval", name, "--data", logs / f"{name}.parquet")
        assert parquet.stdout == text.stdout
        assert name == "ratings" or "sums.parquet, row " in parquet.stderr


def test_inspect_shows_the_stored_types(lab, logs):
    shown = inspect(lab, logs / "parts").stdout
    assert "rows of parquet in 3 files" in shown
    types = dict(line.split()[:2] for line in shown.splitlines() if line.startswith("  "))
    expected = {"price": "numeric", "bid": "numeric", "mobile": "flag", "ts": "hour"}
    expected |= {"tags": "list", "site": "category"}
    assert types.items() >= expected.items()
    assert "__index" not in inspect(lab, logs / "frame.parquet").stdout
    assert "Some files lack new" in inspect(lab, logs / "grown").stdout


def test_pages_that_arrow_2_mislabelled_are_read(lab, logs):
    expected = count(lab, "text", logs / "arrow-2.csv", format="csv")
    assert count(lab, "old", logs / "arrow-2.parquet") == expected


def test_an_item_may_hold_the_separator(lab, logs):
    # The label's total, two lengths and the empty list, and three items.
    assert len(count(lab, "model", logs / "commas.parquet", weights=1 << 20)) == 7


def test_only_the_needed_columns_are_fetched(lab, logs):
    whole = (logs / "delta.parquet").read_bytes()
    url = start_nginx(lab, lab.folder / "www")
    (lab.folder / "www/log.parquet").write_bytes(whole)
    lab.run("train", *flags(data=logs / "delta.parquet", label="click", features="slot", out="m"))
    fetched = set()

    def note(request, forward):
        reply = forward()
        if found := re.match(r"bytes (\d+)-(\d+)", reply.getheader("Content-Range", "")):
            fetched.update(range(int(found[1]) // 1000, int(found[2]) // 1000 + 1))
        return reply

    with Proxy(url, note) as proxy:
        scores = lab.run("predict", "m", "--data", f"{proxy.url}/log.parquet").stdout.split()
    assert len(scores) == ROWS
    assert 0 < 1000 * len(fetched) < len(whole) / 4


@pytest.mark.parametrize(
    ("name", "words", "message"),
    [
        ("nested.parquet", [], "'user' holds structs, maps or nested lists"),
        ("nested.parquet", ["--ignore", "user"], "'grid' holds structs, maps or nested lists"),
        ("nested.parquet", ["--features", "ad"], None),
        ("old-list.parquet", [], "'tags' holds structs, maps or nested lists"),
        ("changed", [], "'ad' holds numbers in"),
        ("sealed.parquet", [], "it is encrypted"),
        ("secret.parquet", [], "'secret' holds encrypted values"),
        ("secret.parquet", ["--ignore", "secret"], None),
        ("log.csv", ["--format", "parquet"], "log.csv is not a Parquet file"),
        ("log.csv", [], "--format is required"),
        ("commas.parquet", ["--numeric", "tags"], "'tags' is given two types"),
        ("ratings.parquet", [], "'click'"),
    ],
)
def test_what_cannot_be_read_is_named(lab, logs, name, words, message):
    done = inspect(lab, logs / name, *words)
    assert bool(done.returncode) == bool(message), done.stderr
    assert (message or "") in done.stderr


@pytest.mark.parametrize("options", ["", "write_page_index=True", "row_group_size=300"])
def test_files_that_were_joined_are_refused(lab, options):
    # Without compression, the second file's footer fits the first file's pages.
    write = f"""
import pyarrow as pa, pyarrow.parquet as pq
for name, start, rows in ("a", 0, 900), ("b", 900, 900), ("empty", 0, 0):
    ads = range(start, start + 900)
    table = pa.table(dict(click=[ad % 2 for ad in ads], ad=ads, more=[dict(n=1)] * 900))
    pq.write_table(table[:rows], name, compression="none", use_dictionary=False, {options})
"""
    subprocess.run([PYARROW, "-c", write], cwd=lab.folder, check=True)
    lab.run("train", *flags(data="a", label="click", ignore="more", out="model"))
    for names in ["a", "b"], ["a", "b", "a"], ["a", "empty"]:
        joined = b"".join((lab.folder / name).read_bytes() for name in names)
        (lab.folder / "joined").write_bytes(joined)
        done = lab.run("predict", "model", "--data", "joined", check=False)
        assert done.returncode != 0 and "several files joined" in done.stderr, done.stderr


def test_joined_files_that_end_in_an_empty_row_group_are_refused(lab):
    write = """
import pyarrow as pa, pyarrow.parquet as pq
table = pa.table(dict(click=[0, 1] * 50000, ad=[1, 2, 3, 4] * 25000))
with pq.ParquetWriter("a", table.schema, compression="none", use_dictionary=False) as writer:
    writer.write_table(table)
    writer.write_table(table[:0])
"""
    subprocess.run([PYARROW, "-c", write], cwd=lab.folder, check=True)
    lab.run("train", *flags(data="a", label="click", out="model"))
    (lab.folder / "joined").write_bytes(2 * (lab.folder / "a").read_bytes())
    done = lab.run("predict", "model", "--data", "joined", check=False)
    assert done.returncode != 0 and "several files joined" in done.stderr, done.stderr


def test_cut_and_corrupt_files_are_refused(lab, logs):
    whole = (logs / "spark.parquet").read_bytes()
    lab.run("train", *flags(data=logs / "spark.parquet", label="click", out="model"))

    def predict(data):
        (lab.folder / "bad").write_bytes(data)
        return lab.run("predict", "model", "--data", "bad", check=False)

    for size in (4, 100, len(whole) // 2, len(whole) - 1):
        assert "truncated" in predict(whole[:size]).stderr
    assert "footer is corrupt" in predict(whole[:-8] + b"\xff\xff\xff\x7fPAR1").stderr
    draws = random.Random(3)
    for _ in range(8):
        at = draws.randrange(100, len(whole) * 9 // 10)
        done = predict(whole[:at] + draws.randbytes(200) + whole[at + 200 :])
        assert done.returncode in (1, 2) and "is corrupt" in done.stderr, done.stderr
