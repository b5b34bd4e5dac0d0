/* A task joins a job that has begun, while masters die. See src/core/master/safety/fences.h.
 *
 * Each shard is one reliable ledger here, which shard.pml shows it to be. The model has one matrix,
 * since each matrix's clocks are held and aligned by themselves. The old task pushes without
 * reading, so it may be any number of ticks further on one shard than on another. An order may be
 * lost or come late, and a master that dies forgets the answers that it had.
 *
 * The read bound holds against the new task if no read ever needed a clock beyond the one at which
 * that task starts. It holds for the new task since its reads pass the same gate.
 *
 * Each of these switches must break it:
 *   NO_HOLD             A shard tells its lowest clock, and lets reads go on beyond it.
 *   HOLD_AT_ZERO        It holds the new task at clock 0.
 *   ALIGN_TO_LOWEST     The master takes the lowest answer.
 *   ALIGN_ON_ONE_ANSWER It does not wait for every shard's.
 *   GREET_EARLY         It lets the worker in before every shard has its first clock.
 *   RETIRE_WITHOUT_COUNT  An order to retire a task does not say how many tasks there are.
 *   NUMBER_AFTER_THE_END  The master adds a task once all others are done.
 *   NOBODY_LEFT_TOO_SOON  A shard whose other tasks have retired allows any read.
 */
#define SHARDS 2
#define TICKS 3
#define NEVER 99

#define UNKNOWN 0
#define NUMBERED 1
#define HELD 2
#define ALIGNING 3
#define JOINED 4

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

typedef Shard {
  byte old_clock; bool old_retired;
  byte stage; byte clock;  /* Of the new task. */
  byte needed;             /* The highest clock that an answered read has needed. */
  bool complete            /* Every task had retired, so it may have been exported. */
}
Shard shard[SHARDS];

/* The master's saved state, */
bool old_done;
byte stage, start;
/* the orders that it has sent, */
bool retire_sent[2];  /* By whether the new task had been numbered. */
/* and what it has heard. */
byte answered[SHARDS], held_at[SHARDS];

#define S shard[s]
#ifdef NO_HOLD
#define COUNTS (S.stage == JOINED)
#else
#define COUNTS (S.stage >= HELD)
#endif
#ifdef NOBODY_LEFT_TOO_SOON
#define WITHOUT_TASKS NEVER
#else
#define WITHOUT_TASKS (S.stage == UNKNOWN -> NEVER : S.old_clock)
#endif
#define LOWEST (S.old_retired -> (COUNTS -> S.clock : WITHOUT_TASKS) \
                              : (COUNTS -> MIN(S.clock, S.old_clock) : S.old_clock))

inline number() {
  assert(!S.complete);
  S.stage = MAX(S.stage, NUMBERED)
}

active [SHARDS] proctype Primary() {
  byte s = _pid;
end:
  do
  :: d_step { S.old_clock < TICKS && !old_done -> S.old_clock++ }
  :: d_step { S.needed < LOWEST -> S.needed = LOWEST }
  :: d_step { retire_sent[0] -> S.old_retired = true; S.complete = (S.stage == UNKNOWN) }
  :: d_step { retire_sent[1] -> number(); S.old_retired = true }
  :: d_step { stage >= HELD ->
      number();
#ifndef HOLD_AT_ZERO
      S.clock = (S.stage == NUMBERED -> LOWEST : S.clock);
#endif
      S.stage = MAX(S.stage, HELD) }
  :: d_step { stage >= ALIGNING && S.stage < JOINED ->
      number(); S.clock = MAX(S.clock, start); S.stage = JOINED }
  :: d_step { answered[s] < S.stage -> answered[s] = S.stage; held_at[s] = S.clock }
  od
}

#define BOTH(wanted) (answered[0] >= wanted && answered[1] >= wanted)
#define EITHER(wanted) (answered[0] >= wanted || answered[1] >= wanted)

active proctype Master() {
  do
  :: d_step { answered[0] = 0; answered[1] = 0; held_at[0] = 0; held_at[1] = 0 }
  :: d_step { shard[0].old_clock == shard[1].old_clock -> old_done = true }
#ifdef RETIRE_WITHOUT_COUNT
  :: d_step { old_done -> retire_sent[0] = true }
#else
  :: d_step { old_done -> retire_sent[stage >= NUMBERED] = true }
#endif
#ifdef NUMBER_AFTER_THE_END
  :: d_step { stage == UNKNOWN -> stage = NUMBERED }
#else
  :: d_step { stage == UNKNOWN && !old_done -> stage = NUMBERED }
#endif
  :: d_step { stage == NUMBERED -> stage = HELD }
#if defined(ALIGN_ON_ONE_ANSWER)
  :: d_step { stage == HELD && EITHER(HELD) -> stage = ALIGNING; start = MAX(held_at[0], held_at[1]) }
#elif defined(ALIGN_TO_LOWEST)
  :: d_step { stage == HELD && BOTH(HELD) -> stage = ALIGNING; start = MIN(held_at[0], held_at[1]) }
#else
  :: d_step { stage == HELD && BOTH(HELD) -> stage = ALIGNING; start = MAX(held_at[0], held_at[1]) }
#endif
#ifdef GREET_EARLY
  :: stage == ALIGNING && EITHER(JOINED) -> break
#else
  :: stage == ALIGNING && BOTH(JOINED) -> break
#endif
  od;
  /* The worker's first step has one clock for all shards, and no read may have needed that step. */
  assert(shard[0].clock == shard[1].clock && shard[0].clock != NEVER &&
         shard[0].needed <= shard[0].clock && shard[1].needed <= shard[1].clock)
}
