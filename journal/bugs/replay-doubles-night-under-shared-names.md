# A replay doubled a night whose paths partly agreed with another's

- **Found by:** A model acting as an independent tester.
- **How it showed:** `replay` exited 0, with Monday's rows gone and Tuesday's held twice.
- **Cause:** It compared whole lists of paths, and passed on `--accept overlap`, which turned off the other check.
- **Fix:** After each such night, `replay` exits 2 if it shares more files with an earlier replayed night than it first did.
- **Cost:** The refusal comes after that night has trained, and its candidate stays.
- **Test:** `tests/bugs/replay/replay-doubles-night-under-shared-names.py`, which fails without the fix.
