"""`nightjar serve`, as a client of the Open Inference Protocol sees it."""

import http.client
import json
import random
import re
import signal
import struct
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing, contextmanager
from urllib.parse import quote

import numpy as np
import pytest
from harness import NIGHTJAR, PATIENCE, wait_until
from prometheus_client.parser import text_string_to_metric_families
from test_alerts import firing
from test_serving import CSV, predict, train, write_log, write_rows

JSON_LENGTH = "Inference-Header-Content-Length"
PLAIN = {"format": "csv", "label": "click", "features": "site,ad"}


class Service:
    def __init__(self, process):
        def announced():
            assert process.running(), process.output
            return re.search(r"http://\S+:(\d+)(/v2/models/.+)\n", process.output)

        port, path = wait_until(announced, "the service").groups()
        self.process, self.port, self.path = process, int(port), quote(path)

    def connect(self):
        return closing(http.client.HTTPConnection("127.0.0.1", self.port, timeout=PATIENCE))

    def call(self, path, body=None, headers=None, over=None):
        """The status and the reply, with any binary output as its data."""
        with self.connect() as own:
            connection = over or own
            body = json.dumps(body).encode() if isinstance(body, dict) else body
            connection.request("GET" if body is None else "POST", path, body, headers or {})
            response = connection.getresponse()
            text = response.read()
        if path == "/metrics":
            return response.status, text.decode()
        cut = int(response.getheader(JSON_LENGTH, len(text)))
        reply = json.loads(text[:cut])
        if text[cut:]:
            assert reply["outputs"][0]["parameters"] == {"binary_data_size": len(text) - cut}
            reply["outputs"][0]["data"] = np.frombuffer(text[cut:], np.float32)
        return response.status, reply

    def infer(self, inputs, over=None):
        """The version and its scores."""
        return scored(*self.call(f"{self.path}/infer", {"inputs": inputs}, over=over))

    def infer_binary(self, inputs, **more):
        parts = [packed(each) for each in inputs]
        heads = [
            {key: each[key] for key in ("name", "datatype", "shape")}
            | {"parameters": {"binary_data_size": len(part)}}
            for each, part in zip(inputs, parts, strict=True)
        ]
        more = more or {"parameters": {"binary_data_output": True}}
        head = json.dumps({"inputs": heads} | more).encode()
        body = head + b"".join(parts)
        status, reply = self.call(f"{self.path}/infer", body, {JSON_LENGTH.lower(): len(head)})
        assert status == 200 and "parameters" in reply["outputs"][0], reply
        return scored(status, reply)

    def metrics(self):
        families = text_string_to_metric_families(self.call("/metrics")[1])
        return {
            sample.name.removeprefix("nightjar_serve_")
            + sample.labels.get("code", ""): sample.value
            for family in families
            for sample in family.samples
        }


def serve(lab, model="model"):
    # With a thread for each client of a test, a busy machine makes none of them wait and be shed.
    return Service(lab.start(NIGHTJAR, "serve", model, "--listen", "127.0.0.1:0", "--threads", 8))


def scored(status, reply):
    assert status == 200, reply
    (output,) = reply["outputs"]
    assert (output["name"], output["datatype"]) == ("prediction", "FP32")
    assert output["shape"] == [len(output["data"])]
    return int(reply["model_version"]), np.array(output["data"], np.float32).tolist()


def tensor(name, data, datatype="BYTES", shape=None):
    return {"name": name, "datatype": datatype, "shape": shape or [len(data)], "data": data}


def padded(name, lists, filler, datatype="BYTES"):
    width = max(map(len, lists))
    data = [[*items, *[filler] * (width - len(items))] for items in lists]
    return tensor(name, data, datatype, [len(lists), width])


def texts(rows, *names):
    return [tensor(name, [str(row[name]) for row in rows]) for name in names or rows[0]]


def packed(tensor):
    if tensor["datatype"] != "BYTES":
        return np.array(tensor["data"], tensor["datatype"].lower().replace("fp", "float")).tobytes()
    values = [text.encode() for text in np.ravel(tensor["data"])]
    return b"".join(struct.pack("<I", len(value)) + value for value in values)


@contextmanager
def traffic(service, inputs):
    """Clients that ask again and again. Gives each distinct answer, and fails if a request does."""
    answers, done = set(), threading.Event()

    def ask():
        with service.connect() as connection:
            while not done.wait(0.002):
                version, scores = service.infer(inputs, connection)
                answers.add((version, tuple(scores)))

    with ThreadPoolExecutor() as pool:
        clients = [pool.submit(ask) for _ in range(3)]
        try:
            yield answers
        finally:
            done.set()
            for client in clients:
                client.result()


@pytest.mark.parametrize("kind", ["lr", "fm", "deep"])
def test_texts_typed_values_and_lists_score_as_in_a_file(lab, kind):
    write_log(lab.folder / "night", 3000, 1)
    rows = write_log(lab.folder / "test", 150, 2)
    network = {"layers": "16,8"} if kind == "deep" else {}
    train(lab, "--cross", "site:device", data="night", model=kind, **CSV, **network)
    expected = 1, predict(lab, "test").tolist()
    assert len(set(expected[1])) > 50
    service = serve(lab)
    assert service.infer(texts(rows)) == expected
    assert service.infer_binary(texts(rows)[::-1]) == expected
    assert service.infer([each | {"shape": [150, 1]} for each in texts(rows)]) == expected
    respelt = json.dumps({"inputs": texts(rows), "outputs": None}, indent=1, sort_keys=True)
    for body in respelt, respelt.replace("phone", r"ph\u006fne"):
        assert scored(*service.call(f"{service.path}/infer", body.encode())) == expected
    assert service.infer(texts(rows[:1])) == (1, expected[1][:1])
    assert service.infer(texts([], *rows[0])) == (1, [])

    tags = [row["tags"].split(";") if row["tags"] else [] for row in rows]
    typed = [
        *texts(rows, "site"),
        tensor("device", [row["device"] or None for row in rows]),
        tensor("ad", [row["ad"] for row in rows], "INT32"),
        tensor("price", [row["price"] or None for row in rows], "FP32"),
    ]
    ragged = tensor("tags", tags), tensor("tags", [items or None for items in tags])
    for lists in *ragged, padded("tags", tags, None):
        assert service.infer([*typed, lists]) == expected
    wanted = [{"name": "prediction", "parameters": {"binary_data": True}}]
    for whole, real in ("INT64", "FP64"), ("UINT32", "FP32"), ("FP64", "FP32"):
        typed = [
            *texts(rows, "site", "device"),
            tensor("ad", [row["ad"] for row in rows], whole),
            tensor("price", [row["price"] or np.nan for row in rows], real),
            padded("tags", tags, ""),
        ]
        assert service.infer_binary(typed, outputs=wanted) == expected
        # pandas has NaN for a missing text too, and json.dumps writes it so.
        typed[1] = tensor("device", [row["device"] or np.nan for row in rows])
        assert service.infer(typed) == expected


def test_typed_values_are_spelt_as_a_headerless_file_had_them(lab):
    rows = [(row % 7, row % 2 == 0, row % 5 - 2) for row in range(1000)]
    lines = [f"{int(code + new + step > 3)},{code:05},{new},{step}\n" for code, new, step in rows]
    (lab.folder / "night").write_text("".join(lines))
    columns = "click,zip,new,step"
    train(lab, data="night", format="csv", columns=columns, label="click", categorical="zip,step")
    expected = 1, predict(lab, "night", "--columns", columns).tolist()
    codes, news, steps = zip(*rows, strict=True)
    inputs = [
        tensor("zip", codes, "UINT8"),
        tensor("new", news, "BOOL"),
        tensor("step", steps, "INT8"),
    ]
    service = serve(lab)
    assert service.infer(inputs) == service.infer_binary(inputs) == expected


@pytest.mark.parametrize("format", ["criteo", "ratings"])
def test_the_metadata_names_the_columns_of_a_fixed_format(lab, format):
    draw = random.Random(1)
    if format == "criteo":
        rows = [[draw.choice(["", "1", "20"]) for _ in range(39)] for _ in range(500)]
        lines = ["\t".join([str(draw.randrange(2)), *row]) + "\n" for row in rows]
        (lab.folder / "night").write_text("".join(lines))
    else:
        rows = [[str(draw.randrange(30)), str(draw.randrange(3))] for _ in range(500)]
        ratings = [
            {"userId": user, "movieId": item, "rating": 1 + int(item)} for user, item in rows
        ]
        write_rows(lab.folder / "night", ratings)
    train(lab, data="night", format=format)
    service = serve(lab)
    described = service.call(service.path)[1]["inputs"]
    columns = zip(described, zip(*rows, strict=True), strict=True)
    inputs = [each | {"shape": [500], "data": values} for each, values in columns]
    assert service.infer(inputs) == (1, predict(lab, "night").tolist())


def test_a_libsvm_model_takes_indices_and_values(lab):
    draw = random.Random(3)
    indices = [draw.sample([1, 2, 3, 4, 2**63 + 5], draw.randrange(1, 5)) for _ in range(500)]
    values = [[draw.choice([0.1, 1, 3]) for _ in row] for row in indices]
    lines = [
        " ".join([str(int(1 in row)), *map("{}:{}".format, row, own)])
        for row, own in zip(indices, values, strict=True)
    ]
    (lab.folder / "night").write_text("\n".join(lines))
    train(lab, data="night", format="libsvm")
    expected = 1, predict(lab, "night").tolist()
    service = serve(lab)
    assert [each["name"] for each in service.call(service.path)[1]["inputs"]] == [
        "indices",
        "values",
    ]
    ragged = [tensor("indices", indices, "UINT64"), tensor("values", values, "FP64")]
    assert service.infer(ragged) == expected
    even = [padded("indices", indices, 0, "UINT64"), padded("values", values, np.nan, "FP32")]
    assert service.infer_binary(even) == expected
    for cause, inputs in {
        "needs one input 'values'": ragged[:1],
        "the same shape": [even[0], ragged[1]],
        "integer indices": [tensor("indices", ["1"]), tensor("values", [1], "FP32")],
        "negative": [tensor("indices", [-1], "INT64"), tensor("values", [1], "FP32")],
    }.items():
        status, reply = service.call(f"{service.path}/infer", {"inputs": inputs})
        assert status == 400 and cause in reply["error"]


def test_the_protocols_calls_and_its_refusals(lab):
    rows = write_log(lab.folder / "night", 2000, 1)[:2]
    train(lab, data="night", **CSV)
    name = 'our "best" módel'
    (lab.folder / "model").rename(lab.folder / name)
    service = serve(lab, f"{name}/")
    assert service.call("/v2")[1]["extensions"] == ["binary_tensor_data"]
    assert service.call("/v2/health/live") == (200, {"live": True})
    assert service.call("/v2/health/ready?from=probe")[1]["ready"]
    good = {"id": 'a "b"\n', "inputs": texts(rows)}
    for path in service.path, f"{service.path}/versions/1":
        assert service.call(f"{path}/ready") == (200, {"name": name, "ready": True})
        assert service.call(path)[1] == {
            "name": name,
            "versions": ["1"],
            "platform": "nightjar",
            "inputs": [
                {"name": column, "datatype": "BYTES", "shape": [-1]}
                for column in ("site", "device", "ad", "price", "tags")
            ],
            "outputs": [{"name": "prediction", "datatype": "FP32", "shape": [-1]}],
        }
        reply = service.call(f"{path}/infer", good)[1]
        assert (reply["model_name"], reply["model_version"], reply["id"]) == (name, "1", good["id"])

    def refused(status, cause, body=None, path=f"{service.path}/infer", headers=None):
        got, reply = service.call(path, body, headers)
        assert got == status and cause in reply["error"], reply

    def with_price(**changes):
        price = tensor("price", ["1", "2"]) | changes
        return {"inputs": [*texts(rows, "site", "device", "ad", "tags"), price]}

    refused(404, "nothing at '/v1'", path="/v1")
    refused(404, "no model 'other'", good, "/v2/models/other/infer")
    refused(404, "version '2' is not being served", good, f"{service.path}/versions/2/infer")
    refused(404, "version '2' is not being served", path=f"{service.path}/versions/2/ready")
    refused(405, "only POST")
    refused(413, "the body has over", b"", headers={"Content-Length": 2**40})
    refused(413, "over 2000000 values", with_price(shape=[2**63, 2]))
    refused(413, "over 2000000 values", with_price(shape=[2**40, 0], data=[]))
    refused(415, "'gzip'", good, headers={"Content-Encoding": "gzip"})
    refused(400, "the body has 2 bytes", b"{}", headers={JSON_LENGTH: 3})
    rounded = [row | {"ad": "1.23457E+17"} for row in rows]
    for cause, body in {
        "no JSON": b"",
        "not valid JSON": b'{"inputs": [',
        "too deep": b'{"other":' + b"[" * 5000 + b"]" * 5000 + b"}",
        "more follows its end": json.dumps(good).encode() + b"{}",
        "UTF-8": b'{"id": "\xff"}',
        "needs inputs": b"[]",
        "id must be a string": good | {"id": 1},
        "no output 'score'": good | {"outputs": [{"name": "score"}]},
        "binary_data_output cannot be '1'": good | {"parameters": {"binary_data_output": 1}},
        "the column device is missing": {"inputs": texts(rows, "site")},
        "'ad' twice": {"inputs": texts(rows) + texts(rows, "ad")},
        "lost digits": {"inputs": texts(rounded)},
        "needs a name": with_price(name=None),
        "row 1: in column price, 'cheap'": with_price(data=["1", "cheap"]),
        "'price': its datatype must be": with_price(datatype="FP16"),
        "'price': its shape must be": with_price(shape=[-1]),
        "2 values, but its shape says 3": with_price(shape=[3]),
        "a row has 2 values": with_price(shape=[2, 1], data=[["1", "2"], []]),
        "mixes arrays and values": with_price(data=[["1"], "2"]),
        "has 3 rows, but 'site' has 2": with_price(shape=[3], data=["1", "2", "3"]),
        "'1' is not of its datatype": with_price(data=[1, 2]),
        "'300' is not of its datatype": with_price(datatype="INT8", data=[1, 300]),
        "'price' takes one value for each row": with_price(data=[["1", "2"], []]),
        "either the array data": with_price(data=None),
    }.items():
        refused(400, cause, body)
    head = json.dumps(with_price(data=None, parameters={"binary_data_size": 8})).encode()
    for cause, rest in {
        "7 bytes are left": bytes(7),
        "belong to no input": bytes(9),
        "ends within a value": b"\xff" * 8,
    }.items():
        refused(400, cause, head + rest, headers={JSON_LENGTH: len(head)})

    text = service.call("/metrics")[1]
    subprocess.run(["promtool", "check", "metrics"], input=text, text=True, check=True)
    counted = {"rows_total": 4, "request_seconds_count": 2, "requests_total404": 4, "version": 1}
    assert service.metrics().items() >= counted.items()
    assert not any("Serv" in alert for alert in firing(lab, text))


@pytest.mark.parametrize("options", [{}, {"model": "deep", "layers": "16,8"}], ids=["lr", "deep"])
def test_it_follows_the_folder_with_no_failed_request(lab, options):
    rows = write_log(lab.folder / "test", 200, 9)
    expected = {}

    def night(number, *words):
        log = write_log(lab.folder / f"night{number}", 2000, number, best_ad=number)
        if number == 1:  # Sites that do not come again make the third version a delta.
            more = [row | {"site": f"once {i % 1000}"} for i, row in enumerate(log * 4)]
            write_rows(lab.folder / "night1", log + more)
        train(lab, *words, data=f"night{number}", **PLAIN, **options)
        printed = lab.run("predict", f"model/versions/{number}.json", "--data", "test").stdout
        expected[number] = tuple(np.array(printed.split(), np.float32).tolist())

    def await_version(number):
        wait_until(lambda: service.infer(texts(rows))[0] == number, f"version {number}")
        wait_until(lambda: (number, expected[number]) in answers, "its answers")

    night(1)
    del expected[1]  # It only lets a chain begin after it.
    night(2, "--init", "model")
    service, pinned = serve(lab), serve(lab, "model/versions/2.json")
    with traffic(service, texts(rows)) as answers:
        await_version(2)
        night(3, "--init", "model")
        is_delta = "bases" in json.loads((lab.folder / "model/report.json").read_text())["model"]
        assert is_delta or not options
        await_version(3)
        assert (pinned.path, pinned.infer(texts(rows))[0]) == (service.path, 2)
        lab.run("rollback", "model")
        await_version(2)

        earlier = set(lab.folder.glob("model/parts/*.weights"))
        night(4, "--no-publish")
        part = min(set(lab.folder.glob("model/parts/*.weights")) - earlier)
        whole = part.read_bytes()
        damaged = bytearray(whole)
        damaged[len(whole) // 2] ^= 1
        part.write_bytes(damaged)
        # As when a version is copied to a serving machine.
        (lab.folder / "copy").write_bytes((lab.folder / "model/versions/4.json").read_bytes())
        (lab.folder / "copy").rename(lab.folder / "model/report.json")
        refusal = "cannot take up version 4, so version 2 stays in use"
        wait_until(lambda: refusal in service.process.output, "the refusal")
        assert service.infer(texts(rows)) == (2, list(expected[2]))
        assert service.call("/v2/health/ready")[0] == 200
        assert "NightjarServiceIsBehind" in firing(lab, service.call("/metrics")[1])

        part.write_bytes(whole)
        await_version(4)
        wait_until(lambda: service.metrics()["behind"] == 0, "the alert's end")
    assert answers == set(expected.items()) and len(set(expected.values())) == 3


def test_a_version_with_a_new_column_fails_no_client_that_lacks_it(lab):
    rows = write_log(lab.folder / "monday", 2000, 1)[:20]
    write_log(lab.folder / "tuesday", 2000, 2)
    train(lab, data="monday", **PLAIN)
    first = 1, predict(lab, "monday")[:20].tolist()
    service = serve(lab)
    short = texts(rows, "site", "ad")
    assert service.infer(short) == first
    train(lab, data="tuesday", **PLAIN | {"features": "site,ad,device"})
    wait_until(lambda: "the column device is missing" in service.process.output, "the warning")
    assert service.infer(short) == first
    second = 2, predict(lab, "monday")[:20].tolist()
    wait_until(lambda: service.infer(texts(rows)) == second, "the new version")
    assert (service.infer(short), service.infer(texts(rows))) == (first, second)


def test_sigterm_ends_it_although_a_client_stays_connected(lab):
    rows = write_log(lab.folder / "night", 2000, 1)[:2]
    train(lab, data="night", **PLAIN)
    service = serve(lab)
    taken = lab.run("serve", "model", "--listen", f"127.0.0.1:{service.port}", check=False)
    assert taken.returncode == 1 and "already in use" in taken.stderr
    with service.connect() as idle:
        service.infer(texts(rows), idle)
        service.process.signal(signal.SIGTERM)
        assert service.process.wait() == 0
    assert "Answering the last requests" in service.process.output


def test_it_starts_only_with_an_address_and_a_model_that_predicts(lab):
    assert "127.0.0.1:8000" in lab.run("serve", "--help").stdout
    for address in "8000", ":8000", "::1", "localhost:65536", "localhost:http":
        done = lab.run("serve", "model", "--listen", address, check=False)
        assert done.returncode == 2 and "--listen takes HOST:PORT" in done.stderr
    done = lab.run("serve", "absent", check=False)
    assert done.returncode != 0 and "absent" in done.stderr
    write_log(lab.folder / "night", 100, 1)
    train(lab, data="night", model="count", **PLAIN)
    done = lab.run("serve", "model", check=False)
    assert done.returncode == 2 and "models predict" in done.stderr
