# A link to a hidden file is sent without it

**Found by** a model acting as an independent tester. Every worker crashed with "No such file" when the code was a mounted ConfigMap, whose files are links into `..data`.

**Cause.** The packer checked that a link's target was inside the folder, and not that it was sent.

**Fix.** A link's target is sent even under a hidden name, but never if it is the secret, input, a log, a model, a state folder or a Python environment. The script no longer accepts a refusal.

**Cost.** None known.

**Tests.** `tests/bugs/security/code-link-to-hidden-file-dangles.py`.
