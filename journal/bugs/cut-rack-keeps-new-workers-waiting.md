# New workers in a cut rack were not judged for over 30 s

- **Found by:** The simulator, with `--weather lasting`.
- **How it showed:** Several workers moved into a rack whose links had just broken. One stayed there for 28 s.
- **Cause:** A busy primary was excused for 10 s, and each other worker's replacement began the wait anew.
- **Fix:** [Surveys](../link-surveys.md) show the cut, and then nothing excuses it.
- **Cost:** Not measured.
- **Test:** The sweep of that weather. Seeds 301221 and 302111 of `--damage cut-rack` failed before the fix, and passed after it. No test pins the case.
