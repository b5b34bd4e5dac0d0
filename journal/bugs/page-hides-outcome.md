# The page hid how a job ended

**Found by** earlier testing. It showed "88% running" after the end, showed checks that had not run as passed, and died when a paused master kept the port. After a local job, `status` said that there was none.

**Cause.** The page lived only as long as one master, and knew only the checks that had failed.

**Fix.** Already fixed by the work for 0.3.0: the page outlives masters, and shows the outcome and which checks have not run. `status --state` reads an ended job from the store.

**Cost.** None.

**Test.** In `test_watch.py`, `test_an_open_tab_outlives_a_paused_master_and_sees_the_cancel` and `test_the_page_shows_the_gates_verdict_even_in_a_hidden_tab`. For `status`, `test_queue.py::test_a_local_job_has_logs_and_a_status_when_it_has_ended`, which fails at 71d9c1c.
