# Tests that the cures for growing folders changed

| Test | Old form | New form | Why |
| --- | --- | --- | --- |
| `test_no_hour_may_have_the_rate_of_another` | Three bad hours are refused with "in the hours 9-11". | The refusals name each of the three hours. | Each is now judged by itself. |
| `test_a_changed_file_is_refused_until_it_is_replayed` | With a changed file, the run exits 2 and the model stays at version 2. | It exits 2 with the same words, and the model has exactly the new hour more. | A changed file no longer holds up others. The count of rows after the replay is as before. |
| `test_a_renamed_file_is_not_trained_again` | A renamed file of an ordinary night makes the run exit 2. | The run exits 0, the model has exactly the new hour more, and the next run finds nothing new. | The old form demanded the false refusal of the new hour. |
| `test_a_replay_counts_the_corrected_day_once` | With a night's only file gone, `replay` exits 1. | It exits 2, and names the file and `--fewer-files`. | The manual promises exit code 2. The current version must still stay. |
