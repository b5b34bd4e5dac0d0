"""Runs each script as a test. An open bug's script is expected to fail, and only by its bug."""

import os

import pytest
import runner


@pytest.mark.skipif(os.geteuid() != 0, reason="namespaces need root")
@pytest.mark.parametrize("name", runner.SCRIPTS)
def test_bug(name):
    script = runner.SCRIPTS[name]
    verdict, said = runner.run(script)
    if verdict == runner.TOO_LARGE:
        pytest.skip(f"{verdict}: {said}")
    expected = runner.expected_verdicts(script)
    if verdict not in expected:
        pytest.fail(f"{verdict}, but is marked as one that {min(expected)}: {said}", pytrace=False)
    if verdict == runner.SHOWS_BUG:
        pytest.xfail("a known issue")
