"""`--categorical COL:number`, `COL:text` and numbers in doubt, in every interface."""

import tarfile

import numpy as np
import pytest
import test_serving
import test_torch
from harness import BUILD, ROOT
from other_tools import needs_other_tools, python
from test_serve import serve, tensor
from test_serving import Library, in_process, predict, write_rows

pytestmark = needs_other_tools

LONG_IDS = [str(10**30 + 200), str(-(10**30)), str(10**12 + 200)]
TO_PARQUET = """
import polars, sys
name, kind = sys.argv[1:]
frame = polars.read_csv(f"{name}.csv", schema_overrides={"code": polars.String})
frame.with_columns(polars.col("code").cast(getattr(polars, kind))).write_parquet(f"{name}.parquet")
"""


def write_night(path, codes, seed, strays=()):
    """The first code has far more clicks than the others. Each stray one has a single row."""
    random = np.random.default_rng(seed)
    rows = [
        {"click": int(random.random() < (0.5 if code == codes[0] else 0.05)), "code": code}
        for code in [*random.choice(codes, 4000), *strays]
    ]
    write_rows(path, rows)


def write_asked(lab, codes):
    write_rows(lab.folder / "asked.csv", [{"click": 0, "code": code} for code in codes])


def to_parquet(lab, name, kind):
    python(lab, "-c", TO_PARQUET, name, kind)


def train(lab, data, *words, check=True):
    series = ["--init", "model", "--out", "model", "--accept", "all"]
    options = ["--format", "csv", "--label", "click", "--data", data]
    return lab.run("train", *options, *series, *words, check=check)


def refusal(lab, command, data, model="model"):
    done = lab.run(command, model, "--data", data, check=False)
    assert done.returncode == 2, done.stdout[:200]
    return done.stderr


@in_process
def test_one_stray_spelling_stops_no_night_and_only_its_typed_number_is_refused(lab):
    for night, strays in enumerate([[], ["4.10", "05"]]):
        write_night(lab.folder / f"{night}.csv", ["5", "2.5", "4.9"], night, strays)
        train(lab, f"{night}.csv", "--categorical", "code")
    remedy = "--categorical 'code:number'"
    write_asked(lab, ["5", "2.5", "4.10"])
    texts = predict(lab, "asked.csv")
    to_parquet(lab, "asked", "Float64")
    for command in "predict", "eval":
        assert remedy in refusal(lab, command, "asked.parquet")
    model, service = test_serving.nightjar.load(lab.folder / "model"), serve(lab)
    with pytest.raises(test_serving.nightjar.Error, match=remedy):
        model.predict({"code": [4.1]})
    status, reply = service.call(
        f"{service.path}/infer", {"inputs": [tensor("code", [4.1], "FP32")]}
    )
    assert status == 400 and remedy in reply["error"]
    np.testing.assert_array_equal(model.predict({"code": [5, 2.5]}), texts[:2])
    np.testing.assert_array_equal(service.infer([tensor("code", [5, 2.5], "FP64")])[1], texts[:2])

    write_night(lab.folder / "2.csv", ["4.10", "2.5"], 2)
    train(lab, "2.csv", "--categorical", "code:number")
    scores = predict(lab, "asked.csv")
    np.testing.assert_array_equal(predict(lab, "asked.parquet"), scores)
    assert min(scores[0], scores[2]) > 3 * scores[1], "5 keeps its weight, and 4.1 is learnt"


@in_process
@pytest.mark.parametrize("model_kind", ["lr", "deep"])
@pytest.mark.parametrize("stored_as", ["csv", "parquet"])
def test_every_spelling_of_a_number_scores_alike_in_every_interface(lab, model_kind, stored_as):
    write_night(lab.folder / "night.csv", ["0.00001", "007", "4.10", "NaN"], 0)
    to_parquet(lab, "night", "Float32")
    option = "code:number" if stored_as == "csv" else "code"
    train(lab, f"night.{stored_as}", "--categorical", option, "--model", model_kind)
    typed = [1e-5, 1e-5, 1e-5, 7, 7, 4.1, 4.1, None, None]
    texts = ["1e-05", "1.0E-5", "0.00001", "7", "0007", "4.1", "4.100", "", "nan"]
    write_asked(lab, texts)
    to_parquet(lab, "asked", "Float64")
    model = test_serving.nightjar.load(lab.folder / "model")
    scores = model.predict({"code": typed})
    assert scores[0] > 1.5 * scores[3] and len(set(scores)) == 4
    library = Library(lab.folder / "model", ["code"])
    for found in (
        predict(lab, "asked.csv"),
        predict(lab, "asked.parquet"),
        model.predict({"code": texts}),
        library.score([[text] for text in texts]),
        serve(lab).infer([tensor("code", texts)])[1],
    ):
        np.testing.assert_array_equal(found, scores)


@in_process
def test_the_items_of_a_list_may_be_numbers(lab):
    write_night(lab.folder / "night.csv", ["007|4.10", "8|2.50"], 0)
    train(lab, "night.csv", "--list", "code:|", "--categorical", "code:number")
    model = test_serving.nightjar.load(lab.folder / "model")
    scores = model.predict({"code": ["007|4.10", "7|4.1", [7, 4.1], [8, 2.5]]})
    assert scores[0] == scores[1] == scores[2] > 3 * scores[3]


def test_a_column_of_text_refuses_typed_numbers_and_keeps_its_kind(lab):
    for night in range(3):
        write_night(lab.folder / f"{night}.csv", ["4.1", "5"], night)
    to_parquet(lab, "1", "Float64")
    train(lab, "0.csv", "--categorical", "code:text")
    assert "declared to be text" in refusal(lab, "predict", "1.parquet")
    for data, option, cause in (
        ("1.parquet", "code:text", "Store it as strings"),
        ("1.csv", "code:number", "are text there"),
        ("1.csv", "code:number,code:text", "is given two types"),
        ("1.csv", "cod:text", "cod"),
    ):
        done = train(lab, data, "--categorical", option, check=False)
        assert done.returncode == 2 and cause in done.stderr, done.stderr
    train(lab, "2.csv")
    assert "declared to be text" in refusal(lab, "predict", "1.parquet")


def test_padded_codes_keep_their_weights_when_they_become_numbers(lab):
    write_night(lab.folder / "0.csv", ["02134", "10001", "00501"], 0)
    write_night(lab.folder / "1.csv", ["94110", "10001", "00501"], 1)
    train(lab, "0.csv", "--categorical", "code")
    train(lab, "1.csv", "--categorical", "code:number")
    write_asked(lab, ["02134", "2134", "00501"])
    scores = predict(lab, "asked.csv")
    assert scores[0] == scores[1] > 3 * scores[2]


@pytest.mark.parametrize("model_kind", ["lr", "fm", "deep"])
def test_a_file_that_has_lost_the_zeros_of_a_later_night_is_refused(lab, model_kind):
    for night, codes in enumerate([["10001", "94110"], ["02134", "10001", "94110"]]):
        write_night(lab.folder / f"{night}.csv", codes, night)
        train(lab, f"{night}.csv", "--categorical", "code", "--model", model_kind)
    write_asked(lab, ["2134", "10001"])
    for command in "predict", "eval", "explain":
        assert "learnt them like '02134'" in refusal(lab, command, "asked.csv")


# Each stands beside its typed number, which no other row spells. Some are longer than a word.
RARE = {"4.10": 4.1, "007": 7, "$12": 12, "+13": 13, "1e3": 1000, "0.00001": 1e-5, "-08": -8}
RARE |= {"000000012345": 12345, "6.25000000": 6.25, "14 €": 14}
TO_STRINGS = """
import polars, sys
frame = polars.read_csv("night.csv", infer_schema_length=0)
if sys.argv[1] == "lists":
    frame = frame.with_columns(polars.col("code").str.split("|"))
frame.write_parquet("night.parquet")
"""


@in_process
@pytest.mark.parametrize(
    ("stored_as", "is_list"),
    [("csv", False), ("csv", True), ("strings", False), ("strings", True), ("lists", True)],
)
def test_spellings_that_the_sample_misses_put_their_numbers_in_doubt(lab, stored_as, is_list):
    random = np.random.default_rng(0)
    codes = random.choice(["5", "2.5", "2000", "4.9", "-3", "9.0"], 400_000).astype(object)
    rare = [*RARE, *RARE, "05", *(f"0{number}" for number in range(300_000, 300_070))]
    codes[108_000 : 108_000 + len(rare)] = rare
    clicks = random.random(len(codes)) < 0.1
    tail = "|2.5" if is_list else ""
    lines = (
        f"{click:d},{code}{tail},{'x' * 12}\n"
        for click, code in zip(clicks.tolist(), codes, strict=True)
    )
    (lab.folder / "night.csv").write_text("click,code,note\n" + "".join(lines))
    if stored_as != "csv":
        python(lab, "-c", TO_STRINGS, stored_as)
    options = ["--list", "code:|"] if is_list else ["--categorical", "code"]
    data = "night.csv" if stored_as == "csv" else "night.parquet"
    train(lab, data, "--features", "code", "--epochs", "2", *options)
    write_night(lab.folder / "next.csv", ["5", "2.5"], 1)
    for night in range(2):
        model = test_serving.nightjar.load(lab.folder / "model")
        for number in *RARE.values(), 999_999:
            with pytest.raises(test_serving.nightjar.Error, match="code:number"):
                model.predict({"code": [[number] if is_list else number]})
        for number in 5, 2.5, 2000, -3, 9, 4.2, 54321:  # The one 05 is a slip, in both epochs.
            model.predict({"code": [[number] if is_list else number]})
        if night == 0:
            train(lab, "next.csv", "--features", "code", *options)


@in_process
def test_rare_spellings_are_found_among_long_ids(lab):
    codes = [str(10**15 + row % 5000) for row in range(400_000)]
    rare = {"000000012345": 12345, "12345678.250": 12345678.25, "4.10": 4.1}
    rare["12345678901.5000000000"] = 12345678901.5
    codes[108_000:108_008] = [*rare, *rare]
    write_semicolons(lab.folder / "night.csv", codes)
    train(lab, "night.csv", "--categorical", "code")
    model = test_serving.nightjar.load(lab.folder / "model")
    model.predict({"code": [10**15, 54321]})
    for number in rare.values():
        with pytest.raises(test_serving.nightjar.Error, match="code:number"):
            model.predict({"code": [number]})


def write_semicolons(path, codes):
    rows = (f"{int(row % 7 == 0)};{code}\n" for row, code in enumerate(codes))
    path.write_text("click;code\n" + "".join(rows))


def test_a_column_of_numbers_refuses_points_beside_decimal_commas(lab):
    cause = "may group thousands"
    for name, codes in {
        "commas": ["2,5", "1234", "7"] * 1000,
        "points": ["2.5", "1.234", "7"] * 1000,
        "both": ["2,5", "1.234", "7"] * 1000,
        "whole": ["1.234", "7"] * 1000,
        "rare": ["2,5", "1234"] * 270_000 + ["1.234"] + ["2,5", "1234"] * 730_000,
    }.items():
        write_semicolons(lab.folder / f"{name}.csv", codes)
    for options in [], ["--list", "code:|"]:
        done = train(lab, "both.csv", "--categorical", "code:number", *options, check=False)
        assert done.returncode == 2 and cause in done.stderr, done.stderr
    train(lab, "commas.csv", "--categorical", "code:number")
    for name in "both", "whole", "rare":
        assert cause in refusal(lab, "predict", f"{name}.csv")
    assert predict(lab, "points.csv")[0] == predict(lab, "commas.csv")[0]
    train(lab, "points.csv")
    assert cause in refusal(lab, "predict", "both.csv")


@pytest.mark.parametrize("as_list", [False, True])
@pytest.mark.parametrize("suffix", ["csv", "parquet"])
def test_a_point_beside_decimal_commas_is_refused_beyond_the_sample(lab, suffix, as_list):
    usual = ["2,5|7", "7|1234"] if as_list else ["2,5", "1234"]
    write_semicolons(lab.folder / "commas.csv", usual * 1000)
    codes = usual * 270_000 + [usual[1].replace("1234", "1.234")] + usual * 730_000
    (lab.folder / "rare.csv").write_text("click,code\n" + "".join(f'0,"{c}"\n' for c in codes))
    if suffix == "parquet":
        python(lab, "-c", TO_PARQUET, "rare", "String")
    train(lab, "commas.csv", "--categorical", "code:number", *["--list", "code:|"] * as_list)
    assert "may group thousands" in refusal(lab, "predict", f"rare.{suffix}")


@in_process
@pytest.mark.parametrize("as_list", [False, True])
def test_a_request_may_have_a_typed_fraction_beside_decimal_commas_but_not_its_text(lab, as_list):
    wrap = (lambda code: [code]) if as_list else (lambda code: code)
    codes = ["1,234", "2,5", "1234", "8", "8", "8", "8"]  # Only the first of seven is clicked.
    codes = [f"{code}|7" if as_list else code for code in codes]
    write_semicolons(lab.folder / "commas.csv", codes * 500)
    train(lab, "commas.csv", "--categorical", "code:number", *["--list", "code:|"] * as_list)
    model = test_serving.nightjar.load(lab.folder / "model")
    typed, written, whole = (model.predict({"code": [wrap(c)]})[0] for c in (1.234, "1,234", 1234))
    assert typed == written > 2 * whole
    with pytest.raises(test_serving.nightjar.Error, match="may group thousands"):
        model.predict({"code": [wrap("1.234")]})
    service = serve(lab)
    assert service.infer([tensor("code", [1.234], "FP64")])[1] == pytest.approx([typed])
    status, reply = service.call(f"{service.path}/infer", {"inputs": [tensor("code", ["1.234"])]})
    assert status == 400 and "may group thousands" in reply["error"], reply


@pytest.mark.parametrize("model_kind", ["lr", "deep"])
@pytest.mark.parametrize(
    ("nights", "held_out", "learnt_as"),
    [
        ([["2000", "3000", "4000"]], ["2.000", "3.000", "4.000"], "2000"),
        ([["2000", "3000"], ["8000", "9000"]], ["2.000", "3.000"], "2000"),
        ([["2", "3", "4"]], ["2.000", "3.000", "4.000"], None),
        ([["10001", "94110"], ["02134", "10001"]], ["2134", "10001"], "02134"),
        ([["10001", "94110"], ["02134", "10001"], ["10001", "94110"]], ["2134", "10001"], "02134"),
        ([["2134", "10001"], ["02134", "10001"]], ["2134", "10001"], None),
    ],
)
def test_held_out_files_are_refused_for_a_reading_that_the_model_will_lack(
    lab, model_kind, nights, held_out, learnt_as
):
    write_night(lab.folder / "held_out.csv", held_out, 9)
    for night, codes in enumerate(nights):
        write_night(lab.folder / f"{night}.csv", codes, night)
        words = ["--eval", "held_out.csv"] if night == len(nights) - 1 else []
        options = ["--categorical", "code", "--model", model_kind, *words]
        done = train(lab, f"{night}.csv", *options, check=not (words and learnt_as))
    if learnt_as:
        assert done.returncode == 2 and f"learnt them like '{learnt_as}'" in done.stderr


@pytest.mark.parametrize("kind", ["Int128", "UInt128"])
def test_integers_of_128_bits_are_their_digits(lab, kind):
    codes = LONG_IDS if kind == "Int128" else [str(2**128 - 1), str(2**127), "1"]
    write_night(lab.folder / "night.csv", codes, 0)
    to_parquet(lab, "night", kind)
    train(lab, "night.parquet", "--categorical", "code")
    scores = predict(lab, "night.csv")
    assert len(set(scores)) == 3
    np.testing.assert_array_equal(predict(lab, "night.parquet"), scores)


@pytest.mark.parametrize("series", ["zeros", "bytes"])
def test_a_series_of_0_5_0_scores_as_it_did_and_goes_on(lab, series):
    with tarfile.open(ROOT / "tests/released/0.5.0-spellings.tar.xz") as archive:
        archive.extractall(lab.folder)
    (lab.folder / series).rename(lab.folder / "model")
    before = np.array((lab.folder / f"{series}.scores").read_text().split(), np.float32)
    np.testing.assert_array_equal(predict(lab, f"{series}.parquet"), before)
    codes = LONG_IDS if series == "bytes" else ["02134", "5", "007", "4.10"]
    write_night(lab.folder / "next.csv", codes, 5)
    to_parquet(lab, "next", "Int128" if series == "bytes" else "Float64")
    train(lab, "next.parquet", "--categorical", "code")
    np.testing.assert_allclose(predict(lab, f"{series}.parquet"), before, atol=0.05)
    if series == "bytes":
        assert "as the bytes themselves" in refusal(lab, "predict", "next.csv")
    else:
        np.testing.assert_array_equal(predict(lab, "next.csv"), predict(lab, "next.parquet"))


MODULE = """
import sys, torch, nightjar
import nightjar.torch as nt

class Clicks(torch.nn.Module):
    def __init__(self):
        super().__init__()
        self.code = nt.Embedding("code", 4)
        self.output = torch.nn.Linear(4, 1)

    def forward(self, batch):
        return self.output(self.code(batch, "code")) + batch.base_odds

if len(sys.argv) == 1:
    nt.train(Clicks)
else:
    scorer = nt.load("model", Clicks)
    for data in eval(sys.argv[1]):
        try:
            print(scorer.predict(data).ravel()[0])
        except nightjar.Error as error:
            print(error)
"""


@pytest.mark.skipif(test_torch.pytestmark.args[0], reason="needs PyTorch")
@pytest.mark.parametrize("stored_as", ["csv", "parquet"])
def test_a_module_reads_numbers_as_the_built_in_models_do(lab, stored_as):
    lab.env["PYTHONPATH"] = str(BUILD / "python")
    (lab.folder / "clicks.py").write_text(MODULE)
    program = [test_torch.PYTHON, "clicks.py"]
    (lab.folder / "job.toml").write_text('format = "csv"\nlabel = "click"\n')
    options = ["job.toml", "--workers=1", "--out=model", "--init=model"]
    nights = [["0.00001", "2.5"]] if stored_as == "parquet" else [["10001", "5"], ["02134", "5"]]
    for night, codes in enumerate(nights):
        write_night(lab.folder / f"{night}.csv", codes, night)
        to_parquet(lab, str(night), "Float64")
        lab.run("run", *options, "--accept=all", f"--data={night}.{stored_as}", "--", *program)
    values = [1e-5, "0.00001", "1e-5", 2.5] if stored_as == "parquet" else [2134, "02134", 5]
    write_asked(lab, ["2134"] if stored_as == "csv" else ["1.0E-5"])
    scoring = lab.start(*program, repr(["asked.csv", *({"code": [value]} for value in values)]))
    assert scoring.wait() == 0, scoring.output
    of_file, *lines = scoring.output.splitlines()[-1 - len(values) :]
    if stored_as == "parquet":
        assert float(of_file) == float(lines[0]) == float(lines[1]) == float(lines[2])
        assert float(lines[0]) > float(lines[3])
    else:
        assert "learnt them like '02134'" in of_file and "code:number" in lines[0]
        assert float(lines[1]) > float(lines[2])
