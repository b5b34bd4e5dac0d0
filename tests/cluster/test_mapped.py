"""Models whose files are mapped: what scorers share, and what changes to the files do to them."""

import json
import os
import random
import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest
from harness import BUILD, SANITIZED, flags
from storage_servers import start_nginx
from test_serving import Library, in_process, write_rows

if not SANITIZED:
    sys.path.insert(0, str(BUILD / "python"))
    import nightjar

pytestmark = in_process
TINY = {"model": "deep", "width": 8, "layers": "8", "format": "csv", "label": "click"}


class Series:
    """A first version that knows many users, and later ones that each change a few."""

    def __init__(self, lab):
        self.lab, self.folder, self.versions = lab, lab.folder / "model", 0
        self.train(30_000)
        self.train()  # A series' second version is whole too.
        rows = self.write("test", 3000, 0)
        self.values = {name: [row[name] for row in rows] for name in ("user", "site")}

    def write(self, name, count, seed):
        draw = random.Random(seed).randrange
        rows = [
            {"click": draw(3) // 2, "user": f"u{draw(30_000)}", "site": f"s{draw(9)}"}
            for _ in range(count)
        ]
        write_rows(self.lab.folder / name, rows)
        return rows

    def train(self, count=1000, servers=2):
        self.versions += 1
        self.write(f"hour{self.versions}", count, self.versions)
        start = TINY | ({"init": "model"} if self.versions > 1 else {})
        job = flags(data=f"hour{self.versions}", out="model", servers=servers, workers=1, **start)
        self.lab.run("train", *job, "--accept", "all")

    def printed(self):
        lines = self.lab.run("predict", "model", "--data", "test").stdout
        return np.array(lines.split(), np.float32)

    def files(self):
        """The current version's own, without its bases'."""
        parts = json.loads((self.folder / "report.json").read_text())["model"]["parts"]
        return [self.folder / (part["name"] + ".weights") for part in parts]


@pytest.fixture
def series(lab):
    return Series(lab)


def is_mapped(file):
    return f"{file.name}\n" in Path("/proc/self/maps").read_text()


def flip_a_bit(file):
    content = bytearray(file.read_bytes())
    content[len(content) * 3 // 4] ^= 1
    file.with_suffix(".new").write_bytes(content)
    file.with_suffix(".new").rename(file)


def test_scorers_keep_their_scores_when_the_files_are_overwritten_or_removed(series):
    expected, (first, second) = series.printed(), series.files()
    model, library = nightjar.load(series.folder), Library(series.folder, list(series.values))
    assert is_mapped(first) and is_mapped(second)

    def scores_hold():
        in_c = library.score(list(zip(*series.values.values(), strict=True)))
        return np.array_equal(model.predict(series.values), expected) and (in_c == expected).all()

    wake, tell = os.pipe()
    if (child := os.fork()) == 0:
        try:
            os.close(tell)
            os.read(wake, 1)
            os._exit(0 if scores_hold() else 1)
        finally:
            os._exit(2)
    try:
        subprocess.run(["cp", series.folder / "report.json", first], check=True)
        assert scores_hold() and not is_mapped(first) and is_mapped(second)
        with pytest.raises(nightjar.Error, match="is damaged"):
            nightjar.load(series.folder)
        shutil.rmtree(series.folder)
        assert scores_hold()
    finally:
        os.close(tell)
        os.close(wake)
    assert os.waitpid(child, 0)[1] == 0


def test_a_delta_is_taken_up_without_its_open_base_and_refused_if_it_is_damaged(series):
    model, base, first = nightjar.load(series.folder), series.files(), series.printed()
    before = first
    for version in (3, 4):
        series.train()
        expected = series.printed()
        assert not np.array_equal(expected, before)
        flip_a_bit(series.files()[1])
        with pytest.raises(nightjar.Error, match="is damaged"):
            model.refresh()
        assert np.array_equal(model.predict(series.values), before)
        flip_a_bit(series.files()[1])

        flip_a_bit(base[0])
        with pytest.raises(nightjar.Error, match="is damaged"):
            nightjar.load(series.folder)
        assert model.refresh() and model.version == version
        assert np.array_equal(before := model.predict(series.values), expected)
        flip_a_bit(base[0])

    with base[0].open("r+b"):  # A file that a writer has open is read, and not mapped.
        copied = nightjar.load(series.folder)
    assert not is_mapped(base[0])
    assert np.array_equal(copied.predict(series.values), expected)
    series.lab.run("rollback", "model")
    series.lab.run("rollback", "model")
    assert copied.refresh() and np.array_equal(copied.predict(series.values), first)


def test_a_remote_chain_scores_as_the_mapped_one_does(series, lab):
    url = start_nginx(lab, lab.folder) + "/model"
    model = nightjar.load(url)
    series.train(servers=3)
    expected = series.printed()
    assert model.refresh() and np.array_equal(model.predict(series.values), expected)
    series.write("few", 20, 0)  # So few that only their rows are copied.
    lines = lab.run("predict", url, "--data", "few").stdout
    assert np.array_equal(np.array(lines.split(), np.float32), expected[:20])
