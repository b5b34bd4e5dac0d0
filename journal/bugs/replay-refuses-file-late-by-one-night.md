# replay refused a file that came between a window's two nights

**Found by** a model acting as a tester of [an earlier fix](replay-refuses-late-file-in-window.md).

**Cause.** A file counted as late only if neither night had read it.

**Fix.** One that only the later night read is late too, if it lies under a path that both nights name, and in which the earlier night had files. Without that condition, `--data logs` on Monday would double Tuesday's `--data logs/tue`.

**Cost.** An inbox that grows, and that two nights name beside other paths, leaves the same history. Both replayed nights then train all of it, as `--accept overlap` allows. Two different globs for one folder are still refused.

**Test.** `tests/bugs/storage/replay-refuses-file-late-by-one-night.py`, which failed before. `replay-takes-next-night-for-late.py` beside it checks the condition.
