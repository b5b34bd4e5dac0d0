"""What the manual promises of versions and of `nightjar serve`, as checks of a record.

The record's events are:

answer   A client sent `request` to `service` at `since`, and got `status`, `version` and `scores`.
change   From `since`, the folder of `service` may have had `version`. Now the service names it.
version  What a new `version` holds, and what it should: see served.py.
kept     The `files` of each version that the folder lists, and the parts that are `strays`.

Scores, ids, bits and files are recorded as digests.
"""

from collections import defaultdict
from collections.abc import Iterator
from math import inf

from record import Event

Events = dict[str, list[Event]]  # By kind, in the order of time.


def no_request_fails(events: Events) -> Iterator[str]:
    for answer in events["answer"]:
        if answer["status"] != 200:
            yield f"{answer['service']} gave {answer['status']}: {answer.get('error')}"


def answers_equal_predict(events: Events) -> Iterator[str]:
    predicted = {version["version"]: version["scores"] for version in events["version"]}
    for answer in events["answer"]:
        scores = predicted.get(answer.get("version"))
        if answer["status"] == 200 and (scores and scores[answer["request"]]) != answer["scores"]:
            yield f"{answer['service']} did not give the scores of version {answer['version']}"


def answers_follow_the_folder(events: Events) -> Iterator[str]:
    """So none comes from a version that is withheld, damaged, or already replaced."""
    terms, ends = defaultdict(list), {}
    for change in reversed(events["change"]):
        service = change["service"]
        terms[service, change["version"]].append((change["since"], ends.get(service, inf)))
        ends[service] = change["t"]
    for answer in events["answer"]:
        own = terms[answer["service"], answer.get("version")]
        in_time = any(since <= answer["t"] and answer["since"] <= end for since, end in own)
        if answer["status"] == 200 and not in_time:
            yield f"{answer['service']} used version {answer['version']} at {answer['t']}"


def every_change_was_seen(events: Events) -> Iterator[str]:
    """Or a record without answers would pass."""
    seen = {(answer["service"], answer.get("version")) for answer in events["answer"]}
    for change in events["change"]:
        if (change["service"], change["version"]) not in seen:
            yield f"no client of {change['service']} got version {change['version']}"


def chains_equal_whole_models(events: Events) -> Iterator[str]:
    for version in events["version"]:
        for what, whole in (version["whole"] or {}).items():
            if version[what] != whole:
                yield f"version {version['version']} has other {what} than its whole twin"


def ids_equal_the_count(events: Events) -> Iterator[str]:
    for version in events["version"]:
        if version["ids"] != version["counted"]:
            yield f"version {version['version']} has {version['ids']}, not {version['counted']}"


def kept_versions_stay_whole(events: Events) -> Iterator[str]:
    written = {str(version["version"]): version["files"] for version in events["version"]}
    for kept in events["kept"]:
        for number, files in kept["files"].items():
            if files != written.get(number):
                yield f"a file of version {number} is gone or changed at {kept['t']}"


def unneeded_parts_go(events: Events) -> Iterator[str]:
    for kept in events["kept"]:
        yield from (f"{name} has outlasted a publication" for name in kept["strays"])


PROMISES = [
    no_request_fails,
    answers_equal_predict,
    answers_follow_the_folder,
    every_change_was_seen,
    chains_equal_whole_models,
    ids_equal_the_count,
    kept_versions_stay_whole,
    unneeded_parts_go,
]


def broken_promises(record: list[Event]) -> dict[str, str]:
    """The first violation of each."""
    events: Events = defaultdict(list)
    for event in sorted(record, key=lambda event: event["t"]):
        events[event["is"]].append(event)
    found = {promise.__name__: next(promise(events), None) for promise in PROMISES}
    return {name: violation for name, violation in found.items() if violation}
