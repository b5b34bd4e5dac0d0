"""Checks the marks of the scripts, and how their ends are judged. Needs no build."""

import re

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
