# Machines without the input were tried without a pause for minutes

- **Found by:** The simulator, with `--weather lasting`.
- **How it showed:** With ten such machines, healthy workers were moved and crashed 30 times in 150 s.
- **Cause:** Each machine had its own delay between tries, and ten of them filled all the time.
- **Fix:** Once a machine on which no worker has trained fails a second try, none like it is tried again for a minute.
- **Cost:** A machine that gets its mount late may stay idle for longer.
- **Test:** The sweep of that weather. Seeds 223806, 224651 and 234149 failed before the fix, and passed after it. No test pins the case.
