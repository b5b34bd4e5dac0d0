# Replacing the secret leaves unfinished jobs' replicas on disk (open)

- **Found by:** A model acting as an independent tester, at 3aead47.
- **How it shows:** A job is cancelled, and the secret is replaced. Neither the next job for its `--out` nor `cancel --discard` frees its replicas.
- **Cause:** The record of the current job can no longer be verified. The next job replaces it and gives the cluster a new name, and agents remove only the files of jobs under the present name.
- **Why it is open:** Both ways to mend it were rejected without being built.
  - To take the old name from the record would delete files on the word of whoever can write to etcd.
  - To remove the jobs of any other name would delete the only state of a resumable job when an agent is started with the wrong secret or prefix.
- **Test:** `tests/bugs/replicas/new-secret-leaks-replicas.py`, which is expected to fail.
