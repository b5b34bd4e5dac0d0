"""An input of one row holds for all rows, over HTTP, in Python and in C."""

import ctypes

import numpy as np
import pytest
import test_outputs
import test_serving
from test_serve import serve, tensor, texts
from test_serving import CSV, Library, Value, in_process, predict, train, write_log, write_rows

USER = {"tags": "c;a;d", "site": "the site, number 3", "price": 30}
CANDIDATE = ["ad", "device"]


def values(items):
    encoded = [str(item).encode() for item in items]
    return (Value * len(encoded))(*(Value(text, len(text)) for text in encoded))


def score_shared(library, shared, rows, outputs=1):
    out = (ctypes.c_float * (len(rows) * outputs))()
    own = values(value for row in rows for value in row)
    sizes = ctypes.c_size_t(len(shared)), ctypes.c_size_t(len(rows))
    arguments = library.scorer, values(shared), sizes[0], own, sizes[1], out
    return library.c.nightjar_score_shared(*arguments), np.array(out)


@pytest.mark.parametrize("kind", ["lr", "deep"])
def test_a_user_that_is_sent_once_scores_as_one_in_every_row(lab, kind):
    write_log(lab.folder / "night", 3000, 1)
    crosses = "--cross", "ad:tags", "--cross", "site:device"
    train(lab, *crosses, data="night", model=kind, **CSV)
    rows = [row | USER for row in write_log(lab.folder / "test", 300, 2)]
    write_rows(lab.folder / "test", rows)
    expected = predict(lab, "test").tolist()
    assert len(set(expected)) > 4

    service = serve(lab)
    tags, site, price = texts([USER])
    ad, device = texts(rows, *CANDIDATE)
    assert service.infer([tags, ad, site, device, price])[1] == expected
    typed = tensor("tags", [["c", "a", "d"]], shape=[1, 3]), tensor("price", [30], "INT64")
    assert service.infer_binary([ad, device, site, *typed])[1] == expected
    assert service.infer([tags, site, price, tensor("ad", []), tensor("device", [])])[1] == []
    many = tensor("ad", ["1"] * 100_000), tensor("device", ["tv"])
    for large in tensor("tags", [["a"] * 30]), tensor("tags", ["a;" * 500]):
        status, reply = service.call(
            f"{service.path}/infer", {"inputs": [large, site, price, *many]}
        )
        assert status == 413 and "repeated for all 100000 rows" in reply["error"]
    if test_serving.SANITIZED:
        return

    model = test_serving.nightjar.load(lab.folder / "model")
    columns = {name: [row[name] for row in rows] for name in CANDIDATE}
    user = {name: [value] for name, value in USER.items()}
    assert model.predict(user | columns).tolist() == expected
    assert model.predict(model.encode(columns | user)).tolist() == expected

    library = Library(lab.folder / "model", [*USER, *CANDIDATE])
    candidates = [[row[name] for name in CANDIDATE] for row in rows]
    misfits, scores = score_shared(library, USER.values(), candidates)
    assert (misfits, scores.tolist()) == (0, expected)
    assert library.score([[*USER.values(), *candidates[1]]]).tolist() == expected[1:2]
    misfits, scores = score_shared(library, (USER | {"price": "dear"}).values(), candidates)
    assert misfits == len(rows) and np.isnan(scores).all()
    assert score_shared(library, "abcdef", [[]])[0] == -1


@in_process
def test_lists_that_are_nearly_common_to_all_rows_score_as_they_do_alone(lab):
    write_log(lab.folder / "night", 3000, 1)
    train(lab, data="night", model="deep", **CSV)
    model = test_serving.nightjar.load(lab.folder / "model")
    rest = {name: [value] for name, value in (USER | {"ad": 0, "device": "tv"}).items()}
    others = ["a;b", "b;a", "a", "", "a;c", "a;b;c", "a;b;b", "a;b;a;b"]
    alone = {tags: model.predict(rest | {"tags": [tags]})[0] for tags in others}
    assert len(set(alone.values())) >= 6
    for other in others:
        for place in range(3):
            lists = [other if row == place else "a;b" for row in range(3)]
            assert model.predict(rest | {"tags": lists}).tolist() == [alone[x] for x in lists]


@in_process
def test_every_output_is_given_for_a_shared_row(lab):
    rows = test_outputs.generate(lab, 1, 10_000)
    test_outputs.start(lab, test_outputs.write(lab, "night.csv", rows), accept="all").finish()
    user = {name: rows[0][name] for name in ("time", "device")}
    rows = [row | user for row in rows[::50]]
    expected = test_outputs.predict(lab, test_outputs.write(lab, "scored.csv", rows))
    own = {name: [row[name] for row in rows] for name in ("advertiser", "topic")}

    model = test_serving.nightjar.load(lab.folder / "model")
    assert (model.predict(own | {name: [text] for name, text in user.items()}) == expected).all()
    library = Library(lab.folder / "model", [*user, *own])
    _, scores = score_shared(library, user.values(), list(zip(*own.values(), strict=True)), 3)
    assert (scores.reshape(-1, 3) == expected).all()
    service = serve(lab)
    inputs = [*texts([user]), *texts(rows, *own)]
    outputs = service.call(f"{service.path}/infer", {"inputs": inputs})[1]["outputs"]
    assert (np.array([each["data"] for each in outputs], np.float32).T == expected).all()
