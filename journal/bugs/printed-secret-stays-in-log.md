# A secret that a worker printed stayed in its log

**Found by** a model acting as an independent tester.

**How it showed.** A PyTorch module printed its `--secret`. The command showed it in the clear, since the run that describes the module shared the command's errors. Every worker's log file held it too. `logs` hid it only while it was the job's secret: once the job had been resumed with a new one, `logs` showed the old one.

**Cause.** Secrets were hidden when a log was read, and not when it was written.

| Option | Result |
| --- | --- |
| Make the files private | `logs` still shows an old secret, and log collectors run as root. |
| Rewrite a log when its worker ends | The secret is on disk meanwhile, and stays there if the agent is killed. |
| Filter whole lines | It splits a secret of several lines, and hides a hung worker's last words. |
| **Filter a pipe, holding back only what may start a secret** | Chosen. |

**Fix.** In a job with secrets, the user's program prints into a pipe, and a thread copies that to the log without them. Other jobs write to their files as before.

**Left.** [Only some parts and encodings](../stored-fields.md#what-stays-visible) of a secret are recognized. If the agent is killed, the output that was still in the pipe is lost.

**Tests.** `tests/bugs/security/printed-secret-stays-in-log.py` and the module's case in `test_passwords.py`, which failed without the fix.
