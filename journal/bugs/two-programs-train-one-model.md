# Two versions of a program trained one model

**Found by** a model acting as a tester, at b86985e. One agent of three had a newer worker, as during any rolling deploy, and the job succeeded. A replaced attempt or a resume could mix versions on one machine too.

**Cause.** The program belonged to each agent, and nothing compared them.

**Options.**

| Who tells the version | Why not |
| --- | --- |
| The agent, from its command line | Paths differ between machines. It cannot tell a script from a log or a data file, see through a wrapper or `-m`, or see imports. |
| The worker, as one digest | An import that only some machines make would look like another version, and the error could name no file. |
| The worker, as a digest for each file | Chosen. Only two digests of one file conflict. |

**Fix.** A worker reports its digests until it has joined. The master saves the first of each file, and sends a worker the servers' addresses only once the saved state has all of its digests. So a master that is lost before that save has admitted nobody. A worker of another version counts as a failed launch: its task tries the other machines, and then fails the job, which can still be resumed.

Python reads the files at `join`, which may be seconds after it loaded them. So the script is compiled again and compared with the running code. Modules keep no code to compare. Their change times were considered, but a wrapper that copies the code before each start would then never pass.

An independent test still mixed two versions through `runpy.run_path`, and through a module loaded by its path, since neither is in `sys.modules`. The first is found on the stack, and the second by asking the collector for module specs. An audit hook would miss what ran before `import nightjar`. A script from standard input crashed `join`, and now counts by its compiled code.

**Cost.** A mended worker no longer resumes a failed job, and needs `--fresh`. Arguments do not count, since they may name a machine's device or folder. Installed packages [came later](two-programs-via-packages.md).

**Test.** `src/core/master/program_test.cc` and `tests/cluster/test_program.py`.
