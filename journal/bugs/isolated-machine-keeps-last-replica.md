# The sound end of a broken link was replaced

- **Found by:** A model, with the simulator's lasting damage.
- **How it showed:** With two replicas, a machine was cut from all other servers. Its peer was replaced, which left the only live replica behind the cut, and no successor could catch up.
- **Cause:** Each end had one broken link, and the lower number went.
- **Fix:** Broken links count by machine, and both ends try a third server. **A limit remains:** where nothing tells the ends apart, as in a job of two servers, the wrong one may go. The job then waits for the link.
- **Cost:** None measured.
- **Test:** `simulate --weather lasting --damage cuts`.
