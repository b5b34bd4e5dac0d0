# A crashed writer's file waited for ever

**Found by** a model that listed the known limits. A file with a `.tmp` name, or beside `_temporary`, was never trained, and each run exited 0.

**Cause.** Only a missing Parquet footer could expire.

**Fix.** A writer's marks expire after a day too. The run then exits 2 and names the file.

**Test.** `test_a_file_whose_writer_has_crashed_is_reported`.

**Cost.** None.
