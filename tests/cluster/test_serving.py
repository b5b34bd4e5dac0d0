"""The C library, Python and the command give the same predictions, and explain them."""

import csv
import ctypes
import gzip
import json
import math
import random
import subprocess
import sys
import uuid
from ctypes import c_char_p, c_double, c_float, c_int64, c_size_t, c_uint64, c_void_p

import numpy as np
import pytest
from harness import BUILD, NIGHTJAR, PATIENCE, ROOT, SANITIZED, flags, wait_until
from storage_servers import start_nginx

if not SANITIZED:
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

in_process = pytest.mark.skipif(SANITIZED, reason="the interpreter is not sanitized")
ARROW_PYTHON = ROOT / ".tools/pyarrow/bin/python"
CSV = {"format": "csv", "label": "click", "list": "tags:;", "numeric": "price", "ignore": "day"}


def write_log(path, count, seed, best_ad=0):
    """The ad matters most, the price less, and the device not at all."""
    draw = random.Random(seed)
    rows = []
    for _ in range(count):
        ad, price, site = draw.randrange(4), draw.choice([0.25, 30, ""]), draw.randrange(5)
        margin = 3 * (ad == best_ad) + (price == 30) - 2
        rows.append(
            {
                "click": int(draw.random() < 1 / (1 + math.exp(-margin))),
                "site": f"the site, number {site}",
                "device": draw.choice(["phone", "tv", ""]),
                "ad": 100_000 * ad,
                "price": price,
                "tags": ";".join(draw.sample("abcd", draw.randrange(3))),
                "day": f"day {draw.choice([2, 10])}",
            }
        )
    write_rows(path, rows)
    return rows


def write_rows(path, rows):
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, rows[0].keys())
        writer.writeheader()
        writer.writerows(rows)


def train(lab, *words, **options):
    lab.run("train", *words, *flags(out="model", workers=2, servers=2, accept="all", **options))


def predict(lab, data, *words):
    return np.array(lab.run("predict", "model", "--data", data, *words).stdout.split(), np.float32)


def report(lab, command, data, *words):
    return json.loads(lab.run(command, "model", "--data", data, "--json", *words).stdout)


def chance(margin):
    return 1 / (1 + math.exp(-margin))


class Value(ctypes.Structure):
    _fields_ = (("data", c_char_p), ("size", c_size_t))


class Library:
    def __init__(self, folder, names=()):
        self.c = ctypes.CDLL(BUILD / "libnightjar_model.so")
        self.c.nightjar_model_open.restype = self.c.nightjar_scorer_create.restype = c_void_p
        self.c.nightjar_score.restype = self.c.nightjar_score_sparse.restype = c_int64
        self.c.nightjar_error.restype = c_char_p
        model = c_void_p(self.c.nightjar_model_open(bytes(folder), c_double(0)))
        names = (c_char_p * len(names))(*(name.encode() for name in names))
        self.scorer = c_void_p(self.c.nightjar_scorer_create(model, names, c_size_t(len(names))))
        assert self.scorer, self.c.nightjar_error()

    def score(self, rows):
        texts = [str(value).encode() for row in rows for value in row]
        values = (Value * len(texts))(*(Value(text, len(text)) for text in texts))
        return self._call(self.c.nightjar_score, len(rows), values)

    def score_sparse(self, matrix):
        arrays = (c_uint64, matrix.indptr), (c_uint64, matrix.indices), (c_float, matrix.data)
        arrays = [(kind * len(values))(*values) for kind, values in arrays]
        return self._call(self.c.nightjar_score_sparse, len(matrix.indptr) - 1, *arrays)

    def _call(self, function, rows, *arrays):
        out = (c_float * rows)()
        misfits = function(self.scorer, *arrays, c_size_t(rows), out)
        assert misfits == np.isnan(out).sum(), self.c.nightjar_error()
        return np.array(out)


class Sparse:
    """As much of a SciPy matrix as Nightjar uses."""

    def __init__(self, rows):
        self.indptr = np.cumsum([0] + [len(row) for row in rows])
        self.indices = np.array([index for row in rows for index in row], np.uint64)
        self.data = np.array([value for row in rows for value in row.values()])

    def tocsr(self):
        return self


@in_process
@pytest.mark.parametrize("kind", ["lr", "fm"])
def test_every_interface_scores_and_explains_columns_alike(lab, kind):
    write_log(lab.folder / "night", 6000, 1)
    rows = write_log(lab.folder / "test", 300, 2)
    train(lab, "--cross", "site:tags", "--cross", "site:device", data="night", model=kind, **CSV)
    expected = predict(lab, "test")
    model = nightjar.load(lab.folder / "model")
    assert model.columns == ["site", "device", "ad", "price", "tags"]
    pandas = pytest.importorskip("pandas")
    np.testing.assert_array_equal(model.predict(pandas.read_csv(lab.folder / "test")), expected)

    library = Library(lab.folder / "model", list(rows[0]))
    rows[70]["price"] = "cheap"
    scores = library.score([row.values() for row in rows])
    assert np.isnan(scores[70]) and b"in column price, 'cheap'" in library.c.nightjar_error()
    np.testing.assert_array_equal(np.delete(scores, 70), np.delete(expected, 70))

    number, row = next((n, row) for n, row in enumerate(rows, 1) if len(row["tags"]) == 3)
    shown = report(lab, "explain", "test", "--row", number)
    lines = model.explain(row)
    assert lines[1:] == [tuple(line.values()) for line in shown["effects"]]
    assert shown["prediction"] == expected[number - 1]
    assert math.isclose(chance(sum(line[2] for line in lines)), shown["prediction"], rel_tol=1e-4)
    named = {line[:2] for line in lines}
    assert {("site", row["site"]), ("tags", row["tags"][0]), ("tags", row["tags"][2])} <= named

    shares = report(lab, "explain", "test")["columns"]
    assert [share["column"] for share in shares[:2]] == ["ad", "price"]
    assert math.isclose(sum(share["share"] for share in shares), 1)

    if kind == "lr" and ARROW_PYTHON.exists():
        script = f"""
import sys; sys.path.insert(0, {str(BUILD / "python")!r})
import nightjar, pandas, pyarrow.csv, pyarrow.compute
model = nightjar.load("model")
options = pyarrow.csv.ConvertOptions(strings_can_be_null=True, auto_dict_encode=False)
table = pyarrow.csv.read_csv("test", convert_options=options)
table = table.set_column(1, "site", table["site"].dictionary_encode())
table = table.set_column(5, "tags", pyarrow.compute.split_pattern(table["tags"], ";"))
for data in (pyarrow.concat_tables([table[:7], table[7:]]), table.to_reader(), table.to_pandas(),
             pandas.read_csv("test")):
    print(*model.predict(data))
"""
        printed = subprocess.check_output([ARROW_PYTHON, "-c", script], cwd=lab.folder, text=True)
        np.testing.assert_array_equal(np.array(printed.split(), np.float32), np.tile(expected, 4))


@in_process
@pytest.mark.parametrize("kind", ["lr", "fm"])
def test_sparse_rows_score_as_libsvm_files_do(lab, kind):
    draw = random.Random(3)
    rows = [
        {2**63 + 5: draw.randrange(1000, 2000), draw.randrange(9): 1, 99: draw.randrange(2)}
        for _ in range(3000)
    ]
    lines = [
        f"{int(row[2**63 + 5] > draw.randrange(1000, 2000))} "
        + " ".join(f"{index}:{value}" for index, value in row.items())
        for row in rows
    ]
    (lab.folder / "night").write_text("\n".join(lines))
    train(lab, data="night", format="libsvm", model=kind, matrices=3 if kind == "lr" else 1)
    expected = predict(lab, "night")
    model = nightjar.load(lab.folder / "model")
    np.testing.assert_array_equal(model.predict(Sparse(rows)), expected)
    scores = Library(lab.folder / "model").score_sparse(Sparse([{1: 1, 2: math.inf}, *rows]))
    np.testing.assert_array_equal(scores, [np.nan, *expected])
    lines = model.explain(Sparse(rows[:1]))
    assert math.isclose(chance(sum(line[2] for line in lines)), expected[0], rel_tol=1e-4)
    assert report(lab, "explain", "night")["columns"][0]["column"] == str(2**63 + 5)


def test_ratings_are_grouped_explained_and_scored(lab):
    draw = random.Random(4)
    pairs = [(draw.randrange(30), draw.randrange(3)) for _ in range(2000)]
    rows = [
        {"userId": user, "movieId": item, "rating": 1 + item + user % 2, "app": "a" * (user % 2)}
        for user, item in pairs
    ]
    write_rows(lab.folder / "night", rows)
    train(lab, data="night", format="ratings", model="mf", epochs=2)
    for column, values in ("item", ["0", "1", "2"]), ("app", ["", "a"]):
        groups = report(lab, "eval", "night", "--by", column)["groups"]
        assert [group["value"] for group in groups] == values
        assert sum(group["rows"] for group in groups) == len(rows)
    shown = report(lab, "explain", "night", "--row", 2000)
    total = shown["bias"] + sum(line["effect"] for line in shown["effects"])
    assert math.isclose(total, predict(lab, "night")[-1], rel_tol=1e-5)
    if not SANITIZED:
        scores = Library(lab.folder / "model", ["user", "item"]).score(pairs)
        np.testing.assert_array_equal(scores, predict(lab, "night"))


def test_groups_score_as_their_rows_do_alone_and_pipes_as_files(lab):
    rows = write_log(lab.folder / "night", 10_000, 1)
    train(lab, "--cross", "site:ad", data="night", **CSV)
    for column, values in ("day", ["day 2", "day 10"]), ("device", ["", "phone", "tv"]):
        groups = report(lab, "eval", "night", "--by", column)["groups"]
        assert [group["value"] for group in groups] == values
        write_rows(lab.folder / "part", [row for row in rows if row[column] == values[0]])
        alone = report(lab, "eval", "part")
        for metric in "rows", "logloss", "auc", "calibration":
            assert math.isclose(groups[0][metric], alone[metric])
    assert "(empty)" in lab.run("eval", "model", "--data", "night", "--by", "device").stdout
    for words in ["eval", "--by", "nowhere"], ["explain", "--row", 10_001]:
        refused = lab.run(words[0], "model", "--data", "night", *words[1:], check=False)
        assert refused.returncode == 2 and str(words[2]) in refused.stderr

    text = (lab.folder / "night").read_bytes()
    for piped, words in (text, []), (gzip.compress(text), ["--data", "-"]):
        command = [NIGHTJAR, "predict", lab.folder / "model", *words]
        printed = subprocess.check_output(command, input=piped, timeout=PATIENCE)
        np.testing.assert_array_equal(np.array(printed.split(), np.float32), predict(lab, "night"))


def test_the_example_follows_a_new_night_and_a_rollback(lab):
    options = {"format": "csv", "label": "click", "features": "site,device,ad"}
    write_log(lab.folder / "monday", 3000, 1, best_ad=1)
    write_log(lab.folder / "tuesday", 3000, 2, best_ad=2)
    train(lab, data="monday", **options)
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([BUILD / "rank_ads", lab.folder / "model"], **pipes) as server:

        def serves(ad, version):
            print("news phone 0 100000 200000", file=server.stdin, flush=True)
            answer = server.stdout.readline().split()
            return (answer[0], answer[-1]) == (ad, version)

        assert serves("100000", "1")
        train(lab, data="tuesday", **options)
        wait_until(lambda: serves("200000", "2"), "the new version")
        lab.run("rollback", "model")
        wait_until(lambda: serves("100000", "1"), "the rollback")
    assert server.returncode == 0


@in_process
def test_a_uuid_is_scored_as_it_was_learnt_or_refused(lab):
    ids = [uuid.uuid5(uuid.NAMESPACE_OID, str(row % 4)) for row in range(400)]
    for name, spell in ("lower", str), ("upper", lambda id: str(id).upper()):
        write_rows(lab.folder / name, [{"click": int(id == ids[0]), "ad": spell(id)} for id in ids])
    train(lab, data="lower", format="csv", label="click")
    model = nightjar.load(lab.folder / "model")
    for values in ids, [id.bytes for id in ids]:
        np.testing.assert_array_equal(model.predict({"ad": values}), predict(lab, "lower"))
    assert "UUIDs" in lab.run("predict", "model", "--data", "upper", check=False).stderr
    with pytest.raises(TypeError):  # As a frame's to_dict() gives it.
        model.predict({"ad": dict(enumerate(ids))})


@in_process
def test_python_keeps_its_version_until_it_is_given_a_new_column(lab, caplog):
    rows = write_log(lab.folder / "night", 3000, 1)
    train(lab, data="night", format="csv", label="click", features="ad")
    busy, idle = nightjar.load(lab.folder / "model"), nightjar.load(lab.folder / "model")
    short, whole = {"ad": [rows[0]["ad"]]}, {name: [value] for name, value in rows[0].items()}
    first = busy.predict(short)
    write_log(lab.folder / "next", 3000, 2, best_ad=1)
    train(lab, data="next", format="csv", label="click", features="ad,site")

    refusal = "version 1 stays in use: the column site is missing"
    with pytest.raises(nightjar.Error, match=refusal):
        busy.refresh()
    assert idle.refresh() and idle.version == 2  # No call has shown what it will be given.
    for model in busy, idle:
        caplog.clear()
        assert (model.predict(short), model.predict(short), model.version) == (first, first, 1)
        assert caplog.text.count(refusal) == 1
        with pytest.raises(nightjar.Error, match=refusal):
            model.check()
        model.predict(whole)
        assert model.refresh() == (model is busy)  # The other still had version 2 in memory.
        assert model.predict(whole) == predict(lab, "night")[0] != first
        model.check()


@in_process
def test_files_get_the_newest_version_whose_columns_they_have(lab):
    def publish(number, features):
        write_log(lab.folder / f"night{number}", 3000, number)
        train(lab, data=f"night{number}", format="csv", label="click", features=features)

    def scored_by(name, number):
        pinned = nightjar.load(lab.folder / f"model/versions/{number}.json")
        same = np.array_equal(model.predict(lab.folder / name), pinned.predict(lab.folder / name))
        return same and model.version == number

    publish(1, "ad")
    ad = write_log(lab.folder / "whole", 20, 9)[0]["ad"]
    (lab.folder / "short").write_text(f"ad\n{ad}\n")
    (lab.folder / "unfit").write_text("device\nphone\n")
    model = nightjar.load(lab.folder / "model")
    assert scored_by("short", 1)
    for number in 2, 3:  # No call comes between them.
        publish(number, "ad,site")
        assert model.refresh()
    assert scored_by("short", 1)
    with pytest.raises(nightjar.Error, match=r"version 1 stays in use: .* no column 'site'"):
        model.check()
    with pytest.raises(nightjar.Error, match="no column"):
        model.predict(lab.folder / "unfit")
    assert scored_by("whole", 3)
    model.check()

    # The older version is freed once calls have done without it for a whole version.
    for number in 4, 5:
        publish(number, "ad,site")
        assert model.refresh() and scored_by("whole", number)
    with pytest.raises(nightjar.Error, match="no column 'site'"):
        model.predict(lab.folder / "short")


# The child is forked while a web server keeps a call waiting. No stack can be as large as its
# default, so an attempt to start a thread there raises another error than the refusal.
FORK_DURING_A_CALL = """
import ctypes, os, socket, threading
import nightjar, pytest

model = nightjar.load("model", poll_seconds=1000)
server = socket.create_server(("127.0.0.1", 0))
url = f"http://127.0.0.1:{server.getsockname()[1]}/rows.csv"
threading.Thread(target=model.predict, args=[url], daemon=True).start()
connection = server.accept()
if os.fork() != 0:
    os._exit(os.wait()[1] != 0)
assert len(os.listdir("/proc/self/task")) == 1
libc, attributes = ctypes.CDLL(None), ctypes.create_string_buffer(256)
assert libc.pthread_attr_init(attributes) == 0
assert libc.pthread_attr_setstacksize(attributes, ctypes.c_size_t(2**60)) == 0
assert libc.pthread_setattr_default_np(attributes) == 0
for call in model.check, model.refresh, lambda: model.predict(url), lambda: nightjar.load("model"):
    with pytest.raises(nightjar.Error, match="spawn"):
        call()
os._exit(0)
"""


@in_process
def test_a_child_forked_while_files_are_scored_starts_no_thread(lab):
    write_log(lab.folder / "monday", 3000, 1)
    train(lab, data="monday", **CSV)
    env = lab.env | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([sys.executable, "-c", FORK_DURING_A_CALL], cwd=lab.folder, env=env, check=True)


# Prints the versions that it sees, for each line of input. With so short a poll, some forks meet a
# refresh. One of the models is on a web server, to which the parent keeps a connection open.
FORKING_SERVICE = """
import ctypes, os, sys
import nightjar

c = ctypes.CDLL(sys.argv[1])
c.nightjar_model_open.restype = ctypes.c_void_p
opened = ctypes.c_void_p(c.nightjar_model_open(b"model", ctypes.c_double(1e-3)))
models = [nightjar.load(place, poll_seconds=1e-3) for place in ("model", sys.argv[2])]
for _ in range(10):
    if os.fork() == 0:
        assert not any(model.refresh() for model in models)
        c.nightjar_model_close(opened)
        del models
        os._exit(0)
    assert os.wait()[1] == 0
if os.fork() != 0:
    sys.exit(os.wait()[1] != 0)
assert not any(model.refresh() for model in models * 100)
for _ in sys.stdin:
    print(c.nightjar_model_version(opened), *(model.version for model in models), flush=True)
"""


@in_process
def test_a_forked_child_follows_a_new_night_and_a_rollback(lab):
    write_log(lab.folder / "monday", 3000, 1)
    write_log(lab.folder / "tuesday", 3000, 2)
    train(lab, data="monday", **CSV)
    url = start_nginx(lab, lab.folder) + "/model"
    command = [sys.executable, "-c", FORKING_SERVICE, BUILD / "libnightjar_model.so", url]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    env = lab.env | {"PYTHONPATH": str(BUILD / "python")}
    with subprocess.Popen(command, cwd=lab.folder, env=env, **pipes) as service:

        def serves(version):
            print(file=service.stdin, flush=True)
            return service.stdout.readline().split() == [version] * 3

        assert serves("1")
        train(lab, data="tuesday", **CSV)
        wait_until(lambda: serves("2"), "the new version")
        lab.run("rollback", "model")
        wait_until(lambda: serves("1"), "the rollback")
    assert service.returncode == 0
