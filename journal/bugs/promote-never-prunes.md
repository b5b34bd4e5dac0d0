# Promotions never removed a version

- **Found by:** A model acting as an independent tester.
- **How it showed:** With `--keep 2`, 11 promoted nights left 10 earlier versions.
- **Cause:** See [promoted-keep-forgotten](promoted-keep-forgotten.md).
- **Fix:** A promotion drops old versions and removes their files. It spares the candidates made since the last publication. The promotion that ends a replay drops nothing, so that the replay can be repeated.
- **Cost:** A promotion checks the sizes of the kept versions' parts, as a publication does.
- **Test:** `tests/bugs/versions/promote-never-prunes.py`, which fails without the fix. `tests/cluster/test_candidates.py` has a test of the parts and the spared candidates.
