# Two rebooted machines got each other's servers

- **Found by:** A model acting as an independent tester.
- **How it showed:** Both came back with their disks whole, and the job stood still for 80 s while every shard was sent again.
- **Cause:** A shard claimed its servers' disks only while it had no primary. With one replica it cannot commit either, but the first free machine went to the lowest server.
- **Fix:** A shard with one replica claims a listed disk whose machine has returned since its server was last placed. That keeps peers off the machine. A machine that is in trouble, draining or full is not claimed, and no move is undone, so a server goes back at most once for each return.
- **Cost:** None measured.
- **Test:** `tests/bugs/placement/returning-servers-swap-disks.py`, and `simulate --weather lasting --damage slow-copies`.
