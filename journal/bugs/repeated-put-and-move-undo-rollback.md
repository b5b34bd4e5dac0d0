# A proxy that repeated a swap's requests undid a rollback

**Found by** a model, by reasoning, as what [an earlier fix](late-put-and-move-undo-rollback.md) left. Repeating all of a swap's requests did it even after the job had ended.

**Cause.** A web server obeys no conditions. Whatever one writer's requests have built from nothing, the same requests build again, so no choice of names or further renames can help. Only an obstacle that stays can.

**Fix.** A draft is uploaded to a folder of its own. Once it has been moved out, the writer replaces that folder with an empty file, and only then lists the drafts and reads the file that it swaps. A repeated PUT finds no folder, so a repeated MOVE finds no source. A later swap removes seals that are a week old.

A folder in the place of a removed draft would also stop nginx, but another server might move that folder over `report.json`.

**Cost.** Two more requests for each swap on a web server, and an empty file in `.drafts/` and in `versions/.drafts/` for each of the last week's publications. A server that refuses to delete folders, with 403, [404](seal-refuses-server-that-keeps-folders.md), 405, 409 or 501, works without the seal. One that always answers 500 no longer works: that looks like a passing fault, which must not cost the seal.

**Test.** `tests/bugs/versions/repeated-put-and-move-undo-rollback.py` now repeats every request, during the job and after it. All four cases failed before. `tests/cluster/test_web_drafts.py` has the removal of seals.
