# Compacted files were refused for ever

**Found by** a model that listed the known limits. Under `--only-new`, a file that joined trained ones was refused as a repeat, along with the new files.

**Cause.** Only whole files and whole jobs had digests to compare.

**Fix.** Each file's number of rows is recorded, so digests add up. Refused files count as trained if they equal a run of trained files in the order of their names.

**Test.** `test_compacted_files_count_as_trained_only_if_they_have_no_other_rows`.

**Cost.** One refused job, and one more reading. Files that an earlier build trained have no count, and are still refused, by themselves.
