"""`nightjar export`, as other tools read its files."""

import json
import random

import numpy as np
import pytest
import test_torch
from harness import BUILD, ROOT, flags
from other_tools import dumped_rows, exported_rows, needs_other_tools, python
from storage_servers import start_nginx
from test_released import extract
from test_weekdays import write_local_days

pytestmark = needs_other_tools

SMALL = {"workers": 1, "servers": 2}
NIGHT = SMALL | {"format": "csv", "label": "click", "categorical": "day", "list": "seen:|"}
DEEP = {"model": "deep", "width": 4, "layers": "16,8"}


def export(lab, form="parquet", out="tables", model="model", check=True):
    return lab.run("export", model, "--format", form, "--out", out, check=check)


def write_night(lab, day, rows=3000, ads=60):
    """Weekends have more clicks, and each day has some new ads."""
    draw = random.Random(day)
    name = "Thu Fri Sat Sun Mon Tue Wed".split()[day % 7]
    lines = ["click,day,site,ad,seen,price\n"]
    for _ in range(rows):
        site, ad, price = draw.randrange(20), 5 * day + draw.randrange(ads), draw.randrange(900)
        seen = "|".join(f"ad{draw.randrange(60)}" for _ in range(draw.randrange(5)))
        chance = 0.05 + site / 70 + ad % 2 / 5 + price / 9000 + 0.25 * (name[0] == "S")
        fields = int(draw.random() < chance), name, f"site-number-{site}", f"ad{ad}", seen
        lines.append(",".join(map(str, [*fields, price / 8 or ""])) + "\n")
    (lab.folder / f"{day}.csv").write_text("".join(lines))
    return f"{day}.csv"


def check_network(lab, data):
    export(lab)
    export(lab, "onnx", "network.onnx")
    python(lab, "-c", "import onnx; onnx.checker.check_model('network.onnx', full_check=True)")
    program, text = ROOT / "tests/cluster/plain_onnx.py", (lab.folder / data).read_text()
    found = np.array(python(lab, program, "tables", "network.onnx", text=text).split(), float)
    expected = np.array(lab.run("predict", "model", "--data", data).stdout.split(), float)
    assert expected.std() > 0.01
    assert found == pytest.approx(expected, rel=1e-5)


def test_onnx_runtime_gives_predicts_scores_with_cross_layers_and_a_shared_table(lab):
    options = DEEP | {"cross_layers": 2, "share": "ad,seen"}
    lab.train(**NIGHT, **options, data=write_night(lab, 0)).finish()
    check_network(lab, write_night(lab, 1, 500))


def test_a_chain_of_deltas_leaves_as_one_whole_model(lab):
    for day, servers in enumerate([2, 3, 2]):
        data = write_night(lab, day, 300 if day else 20_000, ads=50_000)
        options = NIGHT | DEEP | {"servers": servers, "init": "model", "accept": "all"}
        report = lab.train(**options, data=data, keep=0).finish()
    assert report["builds_on"] == [2, 1]
    check_network(lab, write_night(lab, 2, 1000, ads=50_000))
    assert exported_rows(lab, "tables") == dumped_rows(lab)


@test_torch.pytestmark
def test_a_pytorch_model_has_dumps_rows_and_no_network(lab):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    test_torch.write_night(lab.folder / "night", 2000, 1)
    test_torch.start(lab, data="night", accept="all", **SMALL).finish()
    assert "starts as noise" in export(lab).stderr
    assert exported_rows(lab, "tables") == dumped_rows(lab)
    assert "in your own code" in export(lab, "onnx", "network.onnx", check=False).stderr


def test_onnx_runtime_gives_predicts_scores_for_a_series_with_weekdays(lab):
    for day in range(11):
        data = write_night(lab, day)
        report = lab.train(**NIGHT, **DEEP, data=data, init="model", accept="all").finish()
    averages = report["model"]["job"]["averages"]
    levels = [day["level"] for column in averages["columns"] for day in column["day_levels"]]
    assert abs(averages["bias"]) > 1e-4 and np.ptp(levels) > 1e-3
    week = [(lab.folder / write_night(lab, day, 100)).read_text() for day in range(11, 18)]
    rows = [text.partition("\n")[2] for text in week[1:]]
    (lab.folder / "week.csv").write_text("".join([week[0], *rows]))
    check_network(lab, "week.csv")
    assert exported_rows(lab, "tables") == dumped_rows(lab)


def test_onnx_runtime_gives_predicts_scores_where_days_begin_at_a_local_midnight(lab):
    write_local_days(lab.folder / "weeks.csv", 0, 14, 40_000, offset=9)
    # A network that barely learns leaves the whole weekend to the level table.
    options = SMALL | DEEP | {"format": "csv", "label": "click", "learning_rate": 1e-6}
    job = lab.train(**options, data="weeks.csv")
    columns = job.finish()["model"]["job"]["averages"]["columns"]
    assert max(abs(edge["level"]) for column in columns for edge in column["edge_levels"]) > 0.3
    write_local_days(lab.folder / "week.csv", 14, 21, 1000, offset=9)
    check_network(lab, "week.csv")


@pytest.mark.parametrize("model", ["criteo", "fm", "mf", "count", "custom"])
def test_a_released_model_has_dumps_rows_and_no_network(lab, model):
    extract(lab, "0.3.0", f"models/{model}")
    export(lab)
    assert exported_rows(lab, "tables") == dumped_rows(lab) != []
    refused = export(lab, "onnx", "network.onnx", check=False)
    assert refused.returncode == 2 and "--format parquet writes the tables" in refused.stderr
    assert not (lab.folder / "network.onnx").exists()


COMPARE_LARGE = """
import numpy as np, pyarrow.parquet as pq
file = pq.ParquetFile("www/tables/embeddings.parquet")
assert file.num_row_groups > 2, "no part has several groups"
table = file.read().sort_by("key").combine_chunks()
lines = [line[2:] for line in open("dump") if line.startswith("0\\t")]
dumped = np.loadtxt(lines, [("key", "u8"), ("values", "f4", 129)])
assert np.array_equal(table["key"], dumped["key"])
assert np.array_equal(table["values"].chunk(0).flatten(), dumped["values"].ravel())
"""


def test_many_row_groups_go_from_a_web_server_to_a_web_server(lab, clicks):
    url = start_nginx(lab, lab.folder / "www")
    options = DEEP | {"width": 128, "layers": 4, "out": "www/model", "accept": "all"}
    lab.train(**SMALL, **options, data=clicks["eval"], format="criteo").finish()
    for state in (lab.folder / "www/model/parts").glob("*.state"):
        state.unlink()  # As in a copy for serving.
    export(lab, model=url + "/model", out=url + "/tables")
    export(lab, "onnx", model=url + "/model/versions/1.json", out=url + "/network.onnx")
    (lab.folder / "dump").write_text(lab.run("dump", "www/model").stdout)
    python(lab, "-c", COMPARE_LARGE)


def test_it_removes_the_drafts_of_a_killed_export_and_nothing_else(lab):
    extract(lab, "0.3.0", "models/mf")
    (lab.folder / "tables").mkdir()
    others = {"notes", ".notes.draft-1-2", "other.parquet"}
    for name in *others, ".users.parquet.draft-1-2":
        (lab.folder / "tables" / name).touch()
    export(lab)
    names = {path.name for path in (lab.folder / "tables").iterdir()}
    assert names == others | {"model.json", "users.parquet", "items.parquet"}


def test_a_second_export_removes_only_the_tables_of_the_first(lab):
    extract(lab, "0.3.0", "models/mf")
    export(lab)
    (lab.folder / "tables/mine.parquet").touch()
    options = flags(data=write_night(lab, 1), out="other", **NIGHT)
    lab.run("train", *options)
    assert "'mine.parquet', which this export did not" in export(lab, model="other").stderr
    matrices = json.loads((lab.folder / "tables/model.json").read_text())["model"]["job"][
        "matrices"
    ]
    own = {matrix["name"] + ".parquet" for matrix in matrices}
    assert {path.name for path in (lab.folder / "tables").glob("*.parquet")} == own | {
        "mine.parquet"
    }


def test_a_failure_names_its_cause_and_leaves_the_earlier_export(lab):
    extract(lab, "0.3.0", "models/fm")
    export(lab)
    before = {path: path.read_bytes() for path in (lab.folder / "tables").iterdir()}
    unwritable = export(lab, out="tables/model.json/below", check=False)
    assert unwritable.returncode != 0 and "tables/model.json" in unwritable.stderr
    assert "rollback" not in unwritable.stderr

    part = json.loads((lab.folder / "model/report.json").read_text())["model"]["parts"][-1]
    path = lab.folder / "model" / (part["name"] + ".weights")
    damaged = bytearray(path.read_bytes())
    damaged[-8] ^= 1
    path.write_bytes(damaged)
    refused = export(lab, check=False)
    assert refused.returncode == 1 and f"{path.name} is damaged" in refused.stderr
    assert {path: path.read_bytes() for path in (lab.folder / "tables").iterdir()} == before
