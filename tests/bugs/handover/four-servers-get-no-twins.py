#!/usr/bin/python3
"""The same as full-ring-gets-no-twins.py, with four servers on four machines."""

import os
import sys
from pathlib import Path

script = Path(__file__).with_name("full-ring-gets-no-twins.py")
os.execv(script, [script, "--four", *sys.argv[1:]])
