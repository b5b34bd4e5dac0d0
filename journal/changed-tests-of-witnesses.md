# Changed tests of marks, releases and the master's seat

[A second reader](second-reading-of-the-first-cures.md) has checked these.

| Test | Before | Now | Why |
| --- | --- | --- | --- |
| `old-agents-crash-on-two-labels`, `old-agents-let-night-be-trained-twice` | They needed a build of a77cfe63. They held if no worker crashed, or if no night was trained twice, and any refusal passed. | Without `NIGHTJAR_PREVIOUS`, the agents are a copy of the program with its record version lowered by one. The job must be refused with every agent's name, and publish nothing. | CI has no old build. The copy would run the job correctly, so the old verdicts would have held for no reason. The new one implies both. The controls are unchanged. |
| `MasterSeatTest.RefusesARecordOfAnUnknownVersion` | The unknown version was 3. | It is 99. | Version 3 is now known. |
| `new-secret-leaks-replicas` | After the change of secret, it trained without `--fresh`. | It gives `--fresh`, and nothing else has changed. | The store lists a cancelled job, and `other-secret-discards-resumable-job` demands a refusal in just that case. |
