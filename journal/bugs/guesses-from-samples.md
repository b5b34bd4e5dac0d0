# Wrong guesses about ordinary input

**Found by** collecting inputs that 71d9c1c trained or scored wrongly with exit code 0, refused for no reason, or explained badly.

**Cause.** Types, order and layout were guessed from a sample or a name, and never checked. Python spelt values in its own way, and the gate saw only totals.

**Fix.** Already fixed by the work for 0.3.0: see [the schema](../schema.md), [one encoder](../one-encoder.md), [the level](../level.md), [managed folders](../managed-folders.md) and [slices](../gate.md#slices).
A model acting as an independent tester ran those inputs at 9f74fe1, and each gave the right result.

**Cost.** Some input that gave a wrong model is now refused. The changelog lists it.

**Tests.** They make inputs of their own. The Python files are in `tests/cluster`, and `Schema` is in `src/input/plan/survey_test.cc`.

| Case | Now | Test |
| --- | --- | --- |
| A Delta Lake or Iceberg table, or a part of one | Refused | `test_folders.py::test_tables_and_unfinished_output` |
| `_temporary/` without `_SUCCESS` | Refused | `test_folders.py::test_tables_and_unfinished_output` |
| `._COPYING_` files, and `_hour=1/` | Left out, and read | `test_folders.py::test_tables_and_unfinished_output` |
| A small day in order of time | Calibrated to all of it | `test_guesses.py::test_a_small_parquet_day_in_order_of_time_is_calibrated_to_all_of_it`, `test_learning.py::test_any_order_is_calibrated_to_the_whole_night` |
| A day that lacks its latest clicks | Not taken for drift | `test_learning.py::test_a_daily_cycle_is_calibrated_to_the_whole_day` |
| Files grouped by a column | As if shuffled | `test_learning.py::test_a_column_that_groups_the_files_is_learnt` |
| Frames with padded strings, list items with commas, `Float32` or Polars' categories | The file's scores | `test_one_encoder.py` |
| A frame with durations | The file's scores, or an error that names the column | `test_one_encoder.py` |
| NumPy's lists in CSV | Read as lists | `test_one_encoder.py`, `Schema.AFewListsAreListsToo` |
| pandas reads `hour=07` as 7 | The file's scores | `test_guesses.py::test_an_hours_folder_scores_alike_as_the_number_that_pandas_makes_of_it` |
| A column that is empty on the first night | Typed later | `Schema.AColumnWithoutValuesHasNoTypeYet` |
| Ratings whose ids lost their zeros | Read as before | `Schema.RatingsIdsKeepTheirSpelling` |
| Ratings behind a row number | Refused, naming `--columns` | `test_layouts.py::test_ratings_with_a_row_number_in_front` |
| Ids rounded to 32-bit floats | Refused | `Schema.IdsThatFloatsHaveRoundedAreRefused` |
| A Criteo header sorted by name, or of numbers | Refused, and skipped | `test_layouts.py::test_criteo_under_the_headers_of_data_frames` |
| Times that name their zone | An hour and a weekday | `Schema.TimestampsGiveTheHourAndTheWeekday` |
| A sorting column named `ad_load` or `tz_offset` | Learnt | `Schema.AColumnIsTreatedAlikeUnderAnyName` |
| A label that equals its column's name | Trained | `Schema.ALabelMayEqualItsColumnsName` |
| `--label 0` without a header | Refused, naming `--columns` | `test_layouts.py::test_a_row_is_not_taken_for_a_header` |
| `--ignore` on a later night | Passes `repeats` | `test_gate_slices.py::test_rows_do_not_repeat_for_losing_a_column` |
| `--ignore` of a column that has gone | Trained | `Schema.AColumnThatHasGoneMayBeIgnoredButATypoMayNot` |
| A missing or empty folder | Named | `test_train_errors.py::test_bad_option`, and `test_a_folder_without_data_is_called_empty` |
| `gs://`, `hdfs://` or `file://` | Refused | `test_train_errors.py::test_bad_option` |
| Damage under several epochs | Counted once, with exit code 2 | `test_layouts.py::test_too_much_damage_is_counted_once_and_not_worth_another_try` |
| LIBFFM given as `libsvm` | Named | `test_layouts.py::test_other_formats_are_named` |
| Another `--rank` on a warm start | Names `--rank` | `test_guesses.py::test_another_rank_is_refused_by_the_options_name` |
| New rows under a header of over 16 KiB | Trained | `test_repeated_rows.py::test_new_rows_under_the_same_wide_header_and_name_are_trained` |
| A day written again in another order | Not trained twice | `test_repeated_rows.py::test_a_day_written_again_in_another_order_leaves_the_folder_as_it_was` |
| A device, site or hour without clicks, a bot, or a shifted position | Refused, naming the slice | `test_gate_slices.py::test_the_refusal_names_the_slice` |
| Weights of 8 for 10 | Refused | `test_gate_slices.py::test_weights_must_change_with_the_sampling` |
| The loss shown with `--weight` | The weighted mean | `test_gate_slices.py::test_the_loss_shown_is_the_weighted_mean` |
| A Python server meets a version with a new column | Keeps its version | `test_serving.py::test_python_keeps_its_version_until_it_is_given_a_new_column` |
| A custom worker's column is added or moved | Columns keep their places | `Schema.ACustomWorkersColumnsKeepTheirPlaces` |
| `fm` whose table grows | Trained | [fm-second-night](fm-second-night.md) |
| GCC's spilled mask | Right sums | [gcc-mask-spill](gcc-mask-spill.md) |
