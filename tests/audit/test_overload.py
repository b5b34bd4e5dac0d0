"""Runs the scenarios of overload.py."""

import pytest
from test_promises import pytestmark, run  # noqa: F401

import overload  # isort: skip


@pytest.mark.parametrize("name", overload.SCENARIOS)
def test_overload(name, tmp_path):
    run("overload.py", [name], tmp_path, name in overload.NEED_ROOT)
