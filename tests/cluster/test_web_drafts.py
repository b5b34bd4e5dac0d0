"""What swaps leave in a model's folder on a web server."""

import pytest
from storage_servers import Proxy, start_nginx


def test_seals_go_after_a_week_and_other_files_stay(lab, counted):
    out = start_nginx(lab, lab.folder / "www") + "/model"
    drafts = lab.folder / "www/model/.drafts"
    assert lab.train(**counted.options(), out=out).process.wait() == 0
    seals = list(drafts.parent.glob("**/.drafts/*"))
    assert len(seals) == 2 and all(seal.is_file() and not seal.stat().st_size for seal in seals)

    old, abandoned = drafts / "of-9.json-1-2.1000.upload", drafts / "of-9.json-3-4.1000.upload"
    old.touch()
    abandoned.mkdir()
    (abandoned / "draft").touch()
    (drafts / "notes.1000.upload").touch()
    assert lab.train(**counted.options(), out=out, fresh=True).process.wait() == 0
    assert not old.exists() and not abandoned.exists()
    assert all(seal.exists() for seal in seals) and (drafts / "notes.1000.upload").exists()
    assert not any("probe" in path.name for path in drafts.iterdir())


@pytest.mark.parametrize("code", [403, 404, 405, 409, 501])
def test_a_server_that_deletes_no_folders_can_be_used(lab, counted, code):
    def intercept(request, forward):
        return code if request.command == "DELETE" and request.path.endswith("/") else forward()

    with Proxy(start_nginx(lab, lab.folder / "www"), intercept) as proxy:
        for _ in range(2):
            job = lab.train(**counted.options(), out=proxy.url + "/model", fresh=True)
            assert job.process.wait() == 0
    assert (lab.folder / "www/model/versions/2.json").exists()


def test_a_repeated_delete_and_a_repeated_put_do_not_prevent_the_seal(lab, counted):
    seen = set()

    def intercept(request, forward):
        if request.command != "DELETE" or not request.path.endswith("/") or request.path in seen:
            return forward()
        seen.add(request.path)
        forward().read()
        second = forward()
        (lab.folder / "www" / request.path[1:]).mkdir()  # As the repeated PUT would.
        return second

    with Proxy(start_nginx(lab, lab.folder / "www"), intercept) as proxy:
        assert lab.train(**counted.options(), out=proxy.url + "/model").process.wait() == 0
    seals = list(lab.folder.glob("www/model/**/.drafts/*"))
    assert seen and seals and all(seal.is_file() for seal in seals)
