# Work moved to a worse place, and never back

**Found by** earlier testing. A one-core machine that joined three took every worker. A machine that once lost a link never got its workers back.

**Cause.** Workers preferred any machine without a server, and the mark of a lost link never expired.

**Fix.** Already fixed by the work for 0.3.0: [healthy work moves only to a better place](../placement.md#the-rules-of-030-in-full), and a machine is used again once its agent reaches the server.

**Cost.** None.

**Test.** `Rebalance.AMachineThatJoinsGetsNoMoreWorkersThanTheOthersHad`, `Rebalance.NothingMovesToAMachineOnWhichItWouldBeSlower` and `Rebalance.AMachineThatLostALinkGetsItsWorkerBack`.
