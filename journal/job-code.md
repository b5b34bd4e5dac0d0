# A job brings its program

## The problem

A custom worker was named on each agent's command line. Trying another model meant copying files to every machine and restarting every agent, and one cluster could serve only one program. When a worker failed, its submitter saw 600 bytes of the log, and only if the job failed too.

## Where the code lives

These were weighed by reasoning. Only the last was built.

| Place | Verdict |
| --- | --- |
| The submitter serves it | A job outlives its submitter. |
| In each `Launch` | It would pass through the one-core master once for each attempt. |
| Beside the model, in `--out` | No limit on size. But agents would need that storage's credentials and client, and the folder's sweeping would need a new kind of file. |
| In the store, in chunks of 1 MB | It lasts exactly as long as the job, and locally it is the same path. It needs a limit: 32 MiB, half of what Nightjar leaves free of etcd's quota. |

Only delegates use the store, so other agents ask one of them, which reads each chunk once. The keys are under `code/` and not `jobs/`, since every submission lists `jobs/` with its values. The next submission removes the code of jobs that cannot be resumed.

An agent fetches and unpacks whenever it joins a job, and removes the copy when it leaves or starts. So it never has to judge whether an old copy is whole. Workers that are due wait in its queue meanwhile. An outage of the store is waited out. Any other failure costs a worker its attempt, so that the master tries another machine.

## Trust

The hash is in the current record, which is signed. The archive holds the command too, so one hash covers all that runs, and the master's `Launch` has no say in it. Unsigned records that name code are never adopted.

## What makes it the same job

The hash stands in for `--code` among the job's options, so the usual rule decides between resuming, refusing and starting anew. Resuming with the stored code after an edit was rejected: whoever mends a traceback and repeats the command would get the same traceback.

So the hash must not change by itself. That is why the archive has no times, and leaves out what a run creates: caches, the model, the state folder, and the file to which the command's output goes. It has no empty folders either, or `--out runs/model` would add `runs` after the first start. `.gitignore` is not read: it often lists generated files that the program needs.

## Tracebacks

An agent sends 4,000 bytes of a custom worker's log. The master keeps the latest crash whole, and the command prints each different one that it sees, also when the job survives. The timeline keeps a crash's last line, where it kept `Traceback (most recent call last)`.

Not measured: hundreds of agents that fetch 32 MiB at once.

## What is not sent

The folder may hold up to 32 MiB in up to 10,000 files, and no link that leads out of it. These are not sent:

- Hidden files and folders, such as `.git`, unless a link leads to them.
- `__pycache__`, Python environments and empty folders.
- Models and state folders.
- The command's own input, secret file and log.

If a file has the store's URL with its password, the password is taken out of the copy.

## What counts as the program

The version of a **C++ worker** is the bytes of the executable that calls `Join`, and of the shared libraries that it has loaded by then. Nightjar's own library does not count, and neither do those under `/lib`, `/lib64`, `/usr/lib` and `/usr/lib64`.

The version of a **Python worker** is the bytes of these:

- The script, or the code that `-m`, `-c` or `runpy` runs. A script that comes from a pipe also needs the same version of Python everywhere.
- Every module of your own that is loaded when the worker calls `join`, or that a PyTorch module's constructor imports.
- Every loaded package in `site-packages` or `dist-packages` that your code imports by name, and those that it imports in turn. Such a package counts by the size and the first MiB of each `.py` and `.so` file.

The standard library, NumPy and PyTorch do not count. Neither do paths, arguments, the environment, wrapper scripts, the interpreter, or files that the program reads.
