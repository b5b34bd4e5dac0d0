"""Python gives the same scores for the same values in any container, or refuses them."""

import subprocess

import pytest
from harness import BUILD, ROOT, SANITIZED, flags

TORCH_PYTHON = ROOT / ".tools/torch/bin/python"
pytestmark = pytest.mark.skipif(
    SANITIZED or not TORCH_PYTHON.exists(), reason="needs PyTorch, and a module that it can load"
)

CALLER = """
import array, collections, enum, fractions, numpy as np, torch, nightjar

model = nightjar.load("model")
ads, prices, histories = [3, 7, 11], [0.5, 2.25, 8.0], [[1, 2], [3, 4], [5, 6]]


def score(**columns):
    return model.predict({"ad": ads, "price": prices, "history": histories} | columns).tolist()


def containers(values):
    for convert in np.array, np.ma.array, torch.tensor:
        yield convert(values)
        yield [convert(value) for value in values]
        yield list(convert(values))
    yield tuple(values)
    yield collections.deque(values)


expected = score()
assert len(set(expected + score(ad=[901, 902, 903]) + score(history=[[], [], []]))) == 9
for name, values in ("ad", ads), ("price", prices), ("history", histories):
    for container in containers(values):
        assert score(**{name: container}) == expected, (name, container)
assert score(history=np.matrix(histories)) == expected
assert score(ad=array.array("q", ads)) == expected
assert score(price=torch.tensor(prices, requires_grad=True)) == expected
assert score(ad=list(enum.IntEnum("Ad", {f"A{ad}": ad for ad in ads}))) == expected

named = enum.Enum("Ad", {"A": 3}, type=int).A  # It prints as Ad.A.
unreadable = torch.tensor(3, dtype=torch.bfloat16)
endless = []
endless.append(endless)
plain = enum.Enum("Ad", "A").A
for value in object(), plain, named, unreadable, fractions.Fraction(1, 2), 3j, len, endless:
    for name in "ad", "history":
        try:
            score(**{name: [value] * 3})
        except nightjar.Error as error:
            assert name in str(error), error
        else:
            raise AssertionError(f"{name} took {value!r}")
for nested in np.array(histories)[:, :, None], torch.tensor(histories)[:, None], [histories] * 3:
    try:
        score(history=nested)
    except nightjar.Error as error:
        assert "lists within lists" in str(error), error
    else:
        raise AssertionError(f"history took {nested!r}")

one = {"ad": ads[:1], "price": prices[:1], "history": histories[:1]}
assert score(**one, slot=np.arange(4)) == expected[:1] * 4
assert score(**one, note="a text", number=5, tags=[]) == expected[:1]
"""


def test_every_container_gives_the_scores_of_a_list(lab):
    lines = [
        f"{n % 20 % 3 == 0 or n % 7 == 0:d},{n % 20},{n % 40 / 4},{n % 7}|{n % 11}\n"
        for n in range(5000)
    ]
    (lab.folder / "night.csv").write_text("click,ad,price,history\n" + "".join(lines))
    schema = {"format": "csv", "label": "click", "categorical": "ad", "list": "history:|"}
    lab.run("train", *flags(**schema, data="night.csv", out="model", workers=1, accept="all"))
    env = lab.env | {"PYTHONPATH": str(BUILD / "python")}
    subprocess.run([TORCH_PYTHON, "-c", CALLER], cwd=lab.folder, env=env, check=True)
