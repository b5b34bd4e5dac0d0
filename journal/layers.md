# Layers and types

## The problem

`src/job` held options, defaults, the store's records, submission and the state folder, and formed a cycle with
`src/learn`. Nothing said which folder might use which, so each new feature added an edge. And `job.servers()` meant
the number of shards on some fifty lines, with every shard, server, task and attempt a plain `uint32_t`.

## Layers

| Option | Verdict |
| --- | --- |
| Leave it to the linker, through each library's declared dependencies | No: all folders share one include path, and a header-only use never reaches the linker. |
| A separate include path for each folder | It works, but needs a second level of folders, or a tree of links. |
| A script that reads the `#include` lines, run by every build | **Chosen.** Thirty lines, with the layers in one list, and a new folder without a layer fails too. |

## Types

Shard, server, task, attempt and clock are distinct types that convert to and from integers, but never to one another.
Explicit conversions would have put a cast on every protobuf accessor and array index, and the mistake that we wanted
to stop was passing a server where a shard is meant, not passing a number.

One thing went wrong. `std::numeric_limits` of a class type is valid and returns zero, so every "lowest clock so far"
began at zero. The simulator's fingerprint moved, which is how we saw it. `base/ids.h` specializes it.

## Showing that nothing moved

`simulate --seeds 300` hashes every frame of every run. Its fingerprint was 6a5aac535e6784c2 at 692b20d, after the move
of folders (1b34fbb), after the types (053725b) and after the renaming of the replication code (8a0b82e). Putting the
real agent into the simulator then changed it, as it must; see `master-election.md`.

## Checks that could not fail

- "A stopped job says why" took a failed job for one that still moved. With the master's explanation blanked, the new
  check fails seeds 3, 9, 11 and 14 of `--weather beyond`.
- "Nobody healthy was replaced" was off under server and disk faults. The audit now notes which processes, machines and
  disks each fault has touched, and any other replacement fails. Switched on, it failed 7 of 4,000 seeds.
