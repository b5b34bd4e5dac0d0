#!/usr/bin/python3
"""Like own-parser-change-missed.py, with a file of 300 MB."""

import runpy
from pathlib import Path

runpy.run_path(str(Path(__file__).with_name("own-parser-change-missed.py")), {"PADDING": 15000})
