"""A job whose write of report.json is on its way to remote storage, and arrives when it is told to."""

import signal
import threading
import time

from .processes import finish, outcome, start, until


def _publishes(request):
    target = request.headers.get("Destination", request.path)
    return request.command in ("PUT", "MOVE") and target.endswith("/report.json")


class HeldPublication:
    """Runs the command `night` until `server` has its write, and then kills it."""

    def __init__(self, server, night):
        self.server, self.night = server, night
        sent, self.go, self.done = (threading.Event() for _ in range(3))

        def hold(request, serve):
            if not _publishes(request):
                return serve()
            sent.set()
            self.go.wait()
            reply = serve()
            self.done.set()
            return reply

        server.hook = hold
        job = start(*night)
        until(sent.is_set, 60, "the write of report.json")
        job.send_signal(signal.SIGKILL)
        finish(job)

    def pass_deadline(self, outage=False):
        """Resumes the job with a deadline, before which nothing can write report.json. With `outage`,
        storage answers nothing from then on. Returns the command's exit code and output."""
        deadline = time.time() + 6

        def hold(request, serve):
            is_late = time.time() >= deadline
            if outage if is_late else _publishes(request):
                self.go.wait()
                return None
            return serve()

        self.server.hook = hold
        return outcome(*self.night, "--deadline=6s")

    def land(self):
        self.server.hook = lambda request, serve: serve()
        self.go.set()
        until(self.done.is_set, 30, "the late write")
