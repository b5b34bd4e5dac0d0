"""What swaps leave in a model's folder on a web server."""

from storage_servers import start_nginx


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
