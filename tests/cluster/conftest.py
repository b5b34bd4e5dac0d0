import ctypes
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest

pytest.register_assert_rewrite("audit", "harness")

from audit import CountedInput  # noqa: E402
from browser import Tab  # noqa: E402
from harness import ROOT, Brake, Etcd, Lab  # noqa: E402

CLONE_NEWNET = 0x40000000


@pytest.fixture
def lab(tmp_path: Path) -> Iterator[Lab]:
    """A folder to work in. Whatever the test started is killed afterwards."""
    lab = Lab(tmp_path)
    yield lab
    lab.close()
    for store in tmp_path.glob("etcd-[0-9]"):  # Each reserves over 100 MB.
        shutil.rmtree(store)


@pytest.fixture(scope="session")
def brake_library(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """Built without any sanitizer, since nginx and Python load it too."""
    library = tmp_path_factory.mktemp("brake") / "libbrake.so"
    source = ROOT / "tests/brake.c"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    return library


@pytest.fixture
def brake(lab: Lab, brake_library: Path) -> Brake:
    """For any test that acts on a running job. It must come before fixtures that start agents."""
    lab.env |= {
        "ASAN_OPTIONS": lab.env.get("ASAN_OPTIONS", "") + ":verify_asan_link_order=0",
        "LD_PRELOAD": str(brake_library),
        "NIGHTJAR_TEST_BRAKE": str(lab.brake.file),
    }
    lab.brake.apply()
    return lab.brake


@pytest.fixture
def own_network() -> Iterator[None]:
    """Moves the test into a network namespace that holds nothing but loopback."""
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as outer:
        if libc.unshare(CLONE_NEWNET) != 0:
            pytest.skip("network namespaces need root")
        try:
            subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
            yield
        finally:
            assert libc.setns(outer.fileno(), CLONE_NEWNET) == 0


@pytest.fixture
def tab(tmp_path: Path) -> Iterator[Tab]:
    """Leaves a picture of what it showed last in the test's folder."""
    tab = Tab()
    try:
        yield tab
        tab.photograph(tmp_path / "page.png")
    finally:
        tab.close()


@pytest.fixture
def etcd(lab: Lab) -> Etcd:
    return Etcd(lab)


@pytest.fixture(scope="session")
def counted(tmp_path_factory: pytest.TempPathFactory) -> CountedInput:
    return CountedInput(tmp_path_factory.mktemp("counted") / "input", rows=45_000)


@pytest.fixture(scope="session")
def clicks(tmp_path_factory: pytest.TempPathFactory) -> dict[str, object]:
    """Options of `train` for a small click model with held-out data."""
    folder = tmp_path_factory.mktemp("clicks")
    Lab(folder).run("generate", "clicks", "--out", "logs", "--rows", 20_000, "--test-rows", 5_000)
    return {"data": folder / "logs/train", "eval": folder / "logs/test", "format": "criteo"}
