# Answering a parked read hid that the worker had stopped

**Found by** the simulator's `trial_verdicts`, in CI at 3aead47. A worker that was paused with its agent was replaced after 2.75 s, where 2.5 s is the limit.

**Cause.** A primary that answered a parked read noted the task as heard, since it had not been quiet by choice. The check of pulses took that for a sign of life, and so raised its alarm late, although a worker sends pulses while it waits.

**Fix.** An answer no longer counts as a pulse.

**Cost.** None known. Over 20 seeds the longest such verdict fell from 2.8 s to 2.3 s.

**Test.** `trial_verdicts`, which fails without the fix.
