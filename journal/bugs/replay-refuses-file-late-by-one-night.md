# replay refuses a file that came between a window's two nights

**Found by** a model acting as a tester of [an earlier fix](replay-refuses-late-file-in-window.md).

**Cause.** A file counts as late only if neither night has read it.

**Tried.** One that only the later night read was taken for late too, if it lay under a path that both nights name, and in which the earlier night had files.
But an inbox that simply grows leaves the same history, and [`replay` then doubled its rows](replay-doubles-growing-inbox.md) with exit code 0. The two cannot be told apart, so the refusal came back.

**Fix.** Only the user knows which of the two it is. The refusal now names `--late-files JOB` wherever that would explain the shared files, and with it such a file counts as late. A night that has overwritten an earlier night's files is still refused, with or without the option.

**Test.** `tests/bugs/replay/replay-refuses-file-late-by-one-night.py`, beside `replay-doubles-growing-inbox.py`.
