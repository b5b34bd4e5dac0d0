#!/usr/bin/python3
"""One of three machines loses power just before a job is submitted, so its connections stay open and it
is still listed. The job must train on the other two."""

import os
import sys

script = os.path.join(os.path.dirname(__file__), "machine-lost-before-start.py")
os.execv(script, [script, "--silently", *sys.argv[1:]])
