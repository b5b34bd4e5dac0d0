# Workers behind one cut link left it too slowly

- **Found by:** The simulator, in 1 of 20,000 seeds with lasting damage.
- **How it showed:** Five workers shared a machine that lost its link to one server. They were replaced one by one, the last after 27.6 s, and its task stood still for 30 s.
- **Cause:** Each worker had to prove the cut anew. Those that had already moved kept the primary busy, which excuses its silence for 10 s more.
- **Fix:** That excuse does not hold if the machine has already lost a worker for this server, and its agent has not reached the server since. The last worker now goes after 16.7 s, and the job recovers in 18.5 s.
- **Cost:** Not measured.
- **Test:** `simulation_workers_behind_one_cut`, which is `simulate --weather lasting --seed 1016979`.
