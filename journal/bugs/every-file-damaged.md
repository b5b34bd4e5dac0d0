# A damaged list of inputs let a first night replace its series

**Found by** the model that fixed the related bugs, with the general test of damaged files. A copy of a series' first night was trained without `--init`. If the current model's list of inputs was zeroed, cut or removed while that job ran, it replaced the model, and the later nights were lost. Before the fixes 4 of the test's 132 trials failed: these three, and zeroed tallies.

**Cause.** `train` verified that list, but the master read it again without its checksum, and took any failure for an empty list.

**Fix.** Both call `ReadHistoryToReplace`. The master's verdict on repeats is sealed too; `train` falls back on the job's outcome if it is damaged.

**Cost.** One more reading of `report.json` in a job that replaces a model.

**Test.** `tests/bugs/files/every-file-damaged.py`. It finds the files by watching a night's requests. Its one flipped bit in an extract changes no verdict, so that bug keeps its own script.
