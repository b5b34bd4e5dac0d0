# The status page misled its reader

**"Slowest" named healthy tasks.** It ranked by work a step, and a slow trainer shrinks its steps. With one of three workers stopped for 40 ms of every 50, all three settled near 230 ms a step, while their rows a second were 0.23, 2.1 and 2.1 million. Plain rows a second would not do either: tasks in lockstep with equal steps have the same. So it ranks by rows for each second of work, and named that worker in 22 of 22 looks in Chromium.

**A page stayed on "Cancelled", or missed the outcome.** It stopped asking at any end, and a new master that finished within a second did not know that anyone watched. The page now asks until the job succeeds, and a master that takes over serves its page for at least 2 s. A "watched" mark in the store would spare unwatched jobs that wait, but would miss a page opened just before the crash. A master on another machine is still not followed, and the page says so.

**A dead server was "catching up".** The page listed joiners. It now shows the sentence that `status` gives.

**An overruled check was "passed".** The list of versions lacked the report's accepted objections.

**A healthy server was blamed.** Nine pauses before the last of these fixes, and six under 0.3.0, never blamed another server, so most causes come from reading. The first lagging backup was named, though it may only wait for the one that forwards to it; now the one whose own disk or report is latest is. A primary that has just woken names nobody. No pace setter is shown while another server is silent. One case did show: for a second, the healthy successor of a paused server was named as the pace setter.

**A paused master left a green page** until the request timed out. The page now turns grey once an answer is 1.5 s late.

**Time left swung,** as it followed a rate of 3 s. The whole job's mean would never follow a lasting change, and any fixed window suits one length of job. So it looks as many rows back as are left, but not to before this master. The choice of whether to move a slow server keeps the present rate.

**Damaged lines grew with each epoch.** Dividing by the job's epochs would hide most of them in the first. The master divides by the epochs that it has dealt out, and keeps the highest result, which is never too high and ends exact.

**`mf`'s loss** is shown as an RMSE, like its held-out loss.

**Tests.** `test_watch.py` and `master_test.cc`.
