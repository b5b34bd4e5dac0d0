/*
 * Two tasks, their relay, and a shard that keeps what shard.pml proves: a failover loses only
 * entries that were not committed.
 *
 * A worker may send any unsaved step directly or to the relay, at any time. A sealed batch may reach
 * the shard late, often or never, which covers a relay that is killed, or pauses and wakes. Task 0
 * is replaced at any moment, and its first attempt runs on.
 *
 * Defining one of these breaks the rule that it names, and the check must then fail:
 *   PARTLY_REFUSED  BATCH_PASSES_FENCE  RELAY_ACKNOWLEDGES  SAVES_OF_ANY_ATTEMPT
 */
#define TASKS 2
#define STEPS 2
#define WORKERS 3 /* Task 0, task 1, and task 0's second attempt. */
#define NONE 255
#define task_of(w) ((w) % 2)
#define attempt_of(w) ((w) / 2 + 1)
#define push(t, n) ((t) * STEPS + (n))

typedef Shard {
  byte steps[TASKS];
  byte attempt[TASKS] = 1;
  byte added[TASKS * STEPS];  /* How often the weights have each push, */
  byte author[TASKS * STEPS]  /* and from which attempt. */
}
Shard tip, committed;

typedef Batch { byte worker[TASKS] = NONE; byte number[TASKS] }
Batch open, sealed;

byte saved[WORKERS];  /* What each worker believes. */
bool launched;
byte reply_steps[TASKS], reply_attempt[TASKS];  /* On its way from the shard, through the relay. */
hidden byte i, t, sender, step, told;

inline copy(to, from) {
  for (i : 0 .. TASKS - 1) { to.steps[i] = from.steps[i]; to.attempt[i] = from.attempt[i] }
  for (i : 0 .. TASKS * STEPS - 1) { to.added[i] = from.added[i]; to.author[i] = from.author[i] }
}

inline clear(batch) { for (i : 0 .. TASKS - 1) { batch.worker[i] = NONE; batch.number[i] = 0 } }

inline apply(w, n) {
  tip.added[push(task_of(w), n)]++;
  tip.author[push(task_of(w), n)] = attempt_of(w);
  assert(tip.added[push(task_of(w), n)] == 1);  /* Exactly once. */
  assert(w != 0 || !launched)                   /* Nothing lands after a successor has started. */
}

inline believe(w, count) {
  told = count;
  if
  :: told > saved[w] ->
     saved[w] = told;
     assert(committed.added[push(task_of(w), told - 1)] == 1);
     assert(committed.author[push(task_of(w), told - 1)] <= attempt_of(w))
  :: else
  fi
}

#define is_next(w, n) (tip.steps[task_of(w)] == (n))
#define is_current(w) (tip.attempt[task_of(w)] == attempt_of(w))
#ifdef BATCH_PASSES_FENCE
#define fits(t) (sealed.worker[t] == NONE || is_next(sealed.worker[t], sealed.number[t]))
#else
#define fits(t) (sealed.worker[t] == NONE || \
                 (is_next(sealed.worker[t], sealed.number[t]) && is_current(sealed.worker[t])))
#endif
#ifdef PARTLY_REFUSED
#define accepted (fits(0) || fits(1))
#else
#define accepted (fits(0) && fits(1))
#endif
#ifdef SAVES_OF_ANY_ATTEMPT
#define meant_for(w) true
#else
#define meant_for(w) (reply_attempt[task_of(w)] == attempt_of(w))
#endif

#define runs(w) ((w) < 2 || launched)
#define sends(w, n) \
  :: d_step { runs(w) && saved[w] <= n && is_next(w, n) && is_current(w) -> \
              apply(w, n); tip.steps[task_of(w)]++ } \
  :: d_step { runs(w) && saved[w] <= n -> open.worker[task_of(w)] = w; open.number[task_of(w)] = n }

active [WORKERS] proctype member() {
end:
  do
  sends(_pid, 0)
  sends(_pid, 1)
  :: d_step { runs(_pid) && meant_for(_pid) -> believe(_pid, reply_steps[task_of(_pid)]) }
#ifdef RELAY_ACKNOWLEDGES
  :: d_step { sealed.worker[task_of(_pid)] == _pid -> believe(_pid, sealed.number[task_of(_pid)] + 1) }
#endif
  od
}

active proctype relay() {
end:
  do
  :: d_step { for (t : 0 .. TASKS - 1) { sealed.worker[t] = open.worker[t]; sealed.number[t] = open.number[t] }
              clear(open); skip }
  :: d_step { clear(open); skip }
  od
}

active proctype shard() {
end:
  do
  :: d_step { accepted ->
              for (t : 0 .. TASKS - 1) {
                if
                :: sealed.worker[t] != NONE ->  /* The sum has every member's push. */
                   sender = sealed.worker[t]; step = sealed.number[t]; apply(sender, step);
                   if :: fits(t) -> tip.steps[t]++ :: else fi
                :: else
                fi
              }; skip }
  :: d_step { copy(committed, tip); skip }
  :: d_step { copy(tip, committed); skip }  /* A failover. */
  :: d_step { for (t : 0 .. TASKS - 1) { reply_steps[t] = committed.steps[t]; reply_attempt[t] = committed.attempt[t] }; skip }
  :: tip.attempt[0] = 2
  :: d_step { committed.attempt[0] == 2 && !launched -> launched = true; saved[2] = committed.steps[0] }
  od
}
