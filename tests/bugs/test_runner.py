"""Checks the marks of the scripts, and how their ends are judged. Needs no build."""

import os
import re

import pytest
import runner


def test_open_scripts_are_those_that_the_known_issues_link_to():
    page = (runner.ROOT / "docs/known-issues.md").read_text()
    linked = {runner.HERE / path for path in re.findall(r"\(\.\./tests/bugs/([^)]+)\)", page)}
    scripts = runner.SCRIPTS.values()
    assert {s for s in scripts if runner.SHOWS_BUG in runner.expected_verdicts(s)} == linked


def test_no_two_scripts_share_a_name():
    assert {path for path in runner.HERE.glob("*/*.py") if path.parent.name != "rig"} == set(
        runner.SCRIPTS.values()
    )


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
@pytest.mark.parametrize(
    "code, verdict",
    [
        ("import rig; rig.end(0, 'right')", runner.HOLDS),
        ("import rig; rig.end(1, 'wrong')", runner.SHOWS_BUG),
        ("import rig; rig.main(lambda: (True, 'wrong'))", runner.SHOWS_BUG),
        ("import rig; print('BUG: ' + 1)", "cannot judge"),
        ("import rig; rig.must('train', program='false')", "cannot judge"),
        ("import rig, time; rig.begin(1); time.sleep(60)", "cannot judge"),
        ("import sys; print('so far'); sys.exit('a message')", "crashed"),
        ("from rig import nothing_of_the_kind", "cannot judge"),
        ("not Python", "crashed"),
    ],
)
def test_only_a_verdict_counts_as_the_bug(code, verdict):
    assert runner.run("/usr/bin/python3", "-c", code)[0] == verdict


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
def test_a_script_that_hangs_is_ended(monkeypatch):
    monkeypatch.setattr(runner, "LIMIT_SECONDS", 0.5)
    assert runner.run("sleep", "600")[0] == "timed out"
