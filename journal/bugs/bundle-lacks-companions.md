# A bundle of the installed program had no Parquet reader

**Found by** a model acting as an independent tester, at 99f2ece.

**Cause.** `deploy/bundle.sh` looked for the reader only beside its first argument, as in a build.

**Fix.** It looks in each folder above the program, as the program does, and takes all companions.

**Cost.** None.

**Test.** `test_a_bundle_of_an_installed_program_has_its_companions`, which fails without the fix.
