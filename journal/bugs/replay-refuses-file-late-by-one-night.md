# replay refuses a file that came between a window's two nights

**Found by** a model acting as a tester of [an earlier fix](replay-refuses-late-file-in-window.md). **Still open.**

**Cause.** A file counts as late only if neither night has read it.

**Tried.** One that only the later night read was taken for late too, if it lay under a path that both nights name, and in which the earlier night had files.
But an inbox that simply grows leaves the same history, and [`replay` then doubled its rows](replay-doubles-growing-inbox.md) with exit code 0. The two cannot be told apart, so the refusal is back. It loses nothing, and names the way on.

**Test.** `tests/bugs/replay/replay-refuses-file-late-by-one-night.py`, which is expected to fail.
