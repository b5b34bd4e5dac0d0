"""Headless Chromium, and plain requests that no proxy sees."""

import os
import re
import subprocess
import tempfile
import urllib.error
import urllib.request

from harness import PATIENCE

FLAGS = """--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking
--disable-component-update --disable-sync --no-proxy-server --hide-scrollbars
--virtual-time-budget=1500""".split()


def chromium(url: str, *flags: str) -> str:
    """Lets the page refresh twice."""
    as_root = ["--no-sandbox"] if os.geteuid() == 0 else []
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as profile:
        words = ["chromium", *FLAGS, *as_root, f"--user-data-dir={profile}", *flags, url]
        done = subprocess.run(words, capture_output=True, check=True, text=True, timeout=PATIENCE)
    return done.stdout


def render(url: str) -> str:
    """The markup of what the page shows, without its style and script."""
    return re.sub(r"<(script|style)>.*?</\1>", "", chromium(url, "--dump-dom"), flags=re.S)


def get(url: str, method: str = "GET", **headers: str) -> tuple[int, str]:
    direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    request = urllib.request.Request(url, headers=headers, method=method)
    try:
        with direct.open(request, timeout=PATIENCE) as reply:
            return reply.status, reply.read().decode()
    except urllib.error.HTTPError as refusal:
        return refusal.code, refusal.read().decode()
