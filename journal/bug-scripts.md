# One rig for the bug scripts

At b86985e the 500 scripts lay in ten folders, named for who had found them, on ten helper modules of
2,300 lines. Those had six ways to run a command, four to wait, and five to start etcd. Two modules
were the same file. An open bug was one that the README linked to, and any failure of its script
counted as expected, so `alike-columns-unsettle-training` had stopped showing its bug unnoticed.

## Options

| Option | Result |
| --- | --- |
| Turn the scripts into pytest functions on `tests/cluster/harness.py` | Not tried. Each would be rewritten by hand, with no way to see that none got weaker. Many need namespaces of their own, or hang the interpreter on purpose. |
| Keep each module's names, on shared insides | Not tried. `must`, `until`, `finish` and `run` each meant two or more things. |
| One package, with the calls rewritten by a program | Chosen. The runner owns the folder, the environment and the namespaces, so the rig needs no code to clean up. |

A traceback exits 1, as a bug does. Looking for "Traceback" in the messages came first, but a script
may print a worker's. Now the rig prints `BUG:` with that verdict, and the runner demands the line.

The modules gave a command 90, 120, 150 or 170 s. The rig gives 90, and a script that was seen to
run for 30 s or more keeps its old limit by `allow_commands`.

## How it was checked

All 500 ran against the program of b86985e. The 451 of fixed bugs held, and 48 open ones showed their
bug. `alike-columns-unsettle-training` could not judge, as before. For 220, the ends of the old and
the new output were compared too, and differed only in progress lines and in where lines were cut.

The rewrite broke about a dozen scripts, all loudly: a variable named `end`, a log that was read by its
file's name, a path relative to the checkout. `status-empties-restored-store` found its job's processes
by a variable that the script now had too, and so paused itself.

No open script was seen to hold, in two runs of most, so none is marked as resting on timing.

## Open bugs

The script of a fixed bug must exit 0, and [journal/bugs](bugs) has the bug's cause and fix. The script of an open bug says so in its second line:

- With `# Open: see docs/known-issues.md.`, it must exit 1.
- With `# Open in some runs: WHY`, it may exit 1.

The [known issues](../docs/known-issues.md) must link to every open script. An open bug may instead have a pytest case with a strict `xfail`, or a disabled C++ case that `add_open_test` runs and expects to fail.
