#!/usr/bin/python3
"""A thousand held-out rows are all among 2.5 million training rows. The gate must refuse them."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "held-out-sample-unnoticed.py")
os.execv(script, [script, "--few", *sys.argv[1:]])
