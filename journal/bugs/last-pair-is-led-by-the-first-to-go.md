# The replica that went first led the last pair

**Found by** a tester, which is a model.

**How it showed.** A job's two machines for servers got notice 30 s apart. It paused, made no save point, and started over.

**Cause.** The lead went to the higher server number. A replica that takes over alone has committed nothing as the primary, and can make no part.

**Fix.** The replica whose notice ends last leads, also among three if it outlasts the primary by 5 s. The planner moves the one whose notice ends first, where it used to move the lowest number, and so could end the longest-lived source of the copy.

**Test.** `tests/bugs/notices/last-pair-is-led-by-the-first-to-go.py`, and `simulate --damage uneven-notice`.
