# Agents stayed connected to etcd

**Found by** one failure of `test_a_crowd_asks_little_of_a_starved_etcd_and_then_leaves_it_alone`, at a load above 100. Its logs were lost and 42 reruns passed, so we listed each way to keep a connection, and forced them.

**Cause.** An agent closed its connection once, when it stopped reading the delegates' record. Other lanes share that client, and nothing closed what they opened later. The connection was idle, so no job was harmed.

| Way | Forced at 965e26b4 by | Possible in that test |
| --- | --- | --- |
| A check-in that began while the agent was seated renews the delegates' lease after it has left. It first writes two files, so a slow disk is enough. | A FIFO in place of one file, while a pause cost the agent its seat. It stayed in 3 runs of 3, and with the fix in none. | Yes |
| A login is in flight, so `Disconnect` does nothing. | A proxy that holds the login until the agent hears a delegate | Yes, if timeouts have cost the agent its token |
| A challenger's last read of the jobs comes after it has left. | Not forced. Pausing the delegates of 40 agents for 4, 5 and 9 s did not do it. | Yes |
| Each lookup is followed by a read of the jobs, just as the agent leaves. This needs no load. | Replacing the only delegate after a job | No: it runs no job |
| `--adopt-unsigned`, a handover or a fetch of code asks the store itself. | `--adopt-unsigned` on an agent that remembers its delegate | No |

Which of the first three it was, we cannot know. We had also suspected the scheduler and the report of a master's crash, but both only follow a read of the jobs, and need a job.

**Fix.** An agent that has left the store leaves it again every 5 s, which costs nothing without a connection. `Disconnect` first takes the answer to a login, which only a later call used to do.

| Other option | Why not |
| --- | --- |
| Leave once all lanes are idle | Each new caller must remember to take part, and a login still outlasts its call. |
| Close after each call, once the agent has left | A handshake for each chunk of code, and the login is still missed. |

**Cost.** A handover or fetch that reaches no delegate connects anew every 5 s, and drops a request that has outlasted its call.

**Tests.** `tests/cluster/test_leaving_etcd.py` has the second, fourth and fifth ways. The fifth stands for the first, as both call on the check-in's lane, and under load an agent may rightly win its seat back.
