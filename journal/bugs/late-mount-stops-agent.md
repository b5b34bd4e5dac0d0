# A mount that came late kept an agent away for good

- **Found by:** The journal, by reasoning.
- **How it showed:** An agent whose worker program or CA file was not there yet exited 2, and the systemd unit did not restart after that code.
- **Cause:** The unit took exit code 2 for a mistake in the options, which no restart would mend. A missing file gives the same code.
- **Fix:** The unit restarts the agent after every exit, as Kubernetes does.
- **Cost:** With a wrong option, the unit tries again every 2 s and logs the error each time. It no longer shows as failed.
- **Test:** `tests/bugs/deployment/late-mount-stops-agent.py`, which failed with the old unit. It applies the unit's restart settings itself, to a real agent, and does not run systemd.
