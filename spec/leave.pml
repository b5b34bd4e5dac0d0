/* A task leaves a job, and the splits that it has not begun go to others. See TakeBackSplits.
 *
 * Each split is one span, of a fast step and a slow step: see lanes.pml. The task's lost attempt
 * may still be running, so its steps reach a shard until that shard has committed the fence.
 *
 * Each of these switches must break it:
 *   BEFORE_THE_FENCE   The master asks a shard what was begun, and fences it later.
 *   ON_ONE_ANSWER      It does not wait for every shard's answer.
 *   BY_THE_CURSOR      A shard counts no split whose span is still open.
 *   WITHOUT_SUCCESSOR  The task is retired at once, with no attempt to finish what was begun.
 */
#define SHARDS 2
#define SPLITS 3

byte steps[SHARDS];
bool fenced[SHARDS], answered[SHARDS];
byte begun;  /* The highest answer. */

#ifdef BY_THE_CURSOR
#define BEGUN (steps[_pid] / 2)
#else
#define BEGUN ((steps[_pid] + 1) / 2)
#endif
#ifdef BEFORE_THE_FENCE
#define MAY_ANSWER true
#else
#define MAY_ANSWER fenced[_pid]
#endif

active [SHARDS] proctype Primary() {
end:
  do
  :: d_step { !fenced[_pid] && steps[_pid] < 2 * SPLITS -> steps[_pid]++ }
  :: d_step { !fenced[_pid] -> fenced[_pid] = true }
  :: d_step { MAY_ANSWER && !answered[_pid] ->
      answered[_pid] = true; begun = (BEGUN > begun -> BEGUN : begun) }
  od
}

active proctype Master() {
  byte kept, s;
#ifdef ON_ONE_ANSWER
  d_step { answered[0] || answered[1] -> kept = begun }
#else
  d_step { answered[0] && answered[1] -> kept = begun }
#endif
  fenced[0] && fenced[1];
  for (s : 0 .. SHARDS - 1) {
#ifndef WITHOUT_SUCCESSOR
    steps[s] = (steps[s] < 2 * kept -> 2 * kept : steps[s]);
#endif
    /* Other tasks train the splits from `kept` on, so this one must have trained just the rest. */
    assert(steps[s] == 2 * kept)
  }
}
