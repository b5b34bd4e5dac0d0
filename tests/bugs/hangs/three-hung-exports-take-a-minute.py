#!/usr/bin/python3
"""One call to --out hangs in each of three servers as the export begins. The job must end within 30 s."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "export-hang-never-judged.py")
os.execv(script, [script, "--promptly", *sys.argv[1:]])
