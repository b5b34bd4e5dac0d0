#!/usr/bin/python3
"""A Python of conda's has its own, newer libcurl. With keys in the environment it must load a model from S3.
--control uses Debian's Python."""

import os

import rig
from rig import CONTROL, S3, CannotJudge, main, night

PYTHON = "/usr/bin/python3" if CONTROL else rig.PYARROW_PYTHON


def case():
    if not os.path.exists(PYTHON):
        raise CannotJudge("there is no " + PYTHON)
    S3()
    rig.must(*night(rig.nights(1)[0], "s3://models/m"))
    load = "import nightjar; print('loaded version', nightjar.load('s3://models/m').version)"
    code, text = rig.finish(rig.spawn([PYTHON, "-c", load]))
    return code != 0, text.strip().splitlines()[-1]


main(case)
