/* A task computes on each shard's latest reply, without waiting for the answers to its newest read.
 * See src/core/session/stand_ins.h.
 *
 * Each shard is one reliable ledger here, which shard.pml shows it to be. The other tasks appear
 * only as the lowest clock that each shard has committed, which join.pml shows never to fall.
 * Replies may be lost, and may overtake each other. Promise 3 must hold for every step.
 *
 * Each of these switches must break it:
 *   ANY_REPLY          Any earlier reply may stand in.
 *   SPARE_OF_ARRIVED   A reply's spare ticks count steps that the shard has not committed.
 *   SPARE_OF_OTHER     The spare ticks of one shard's reply serve for the other's.
 *   COUNT_OWN_STEPS    A reply's age leaves out the empty steps with which the task caught up.
 */
#define SHARDS 2
#define BOUND 1
#define LAST_CLOCK 3
#define OPEN 2

/* `saw` is the lowest clock of the other tasks in the weights. The worker cannot know it. */
typedef Reply { bit here; byte spare; byte saw }
typedef Read { bit open; byte clock; byte steps; Reply from[SHARDS] }
Read read[OPEN];  /* The newest comes first. */
byte arrived[SHARDS], committed[SHARDS];
byte clock, steps;

#ifdef SPARE_OF_ARRIVED
#define LOWEST(s) arrived[s]
#else
#define LOWEST(s) committed[s]
#endif

#if defined(ANY_REPLY)
#define IS_RECENT(s) true
#elif defined(SPARE_OF_OTHER)
#define IS_RECENT(s) (clock <= read[1].clock + read[1].from[1 - s].spare)
#elif defined(COUNT_OWN_STEPS)
#define IS_RECENT(s) (steps <= read[1].steps + read[1].from[s].spare)
#else
#define IS_RECENT(s) (clock <= read[1].clock + read[1].from[s].spare)
#endif

#define SERVED(s) (read[0].from[s].here || (read[1].from[s].here && IS_RECENT(s)))
#define SAW(s) (read[0].from[s].here -> read[0].from[s].saw : read[1].from[s].saw)
#define HAS_PULLED (read[0].open && read[0].clock == clock)
#define MAY_ANSWER(r, s) (read[r].open && !read[r].from[s].here && committed[s] + BOUND >= read[r].clock)

inline answer(r, s) {
  read[r].from[s].here = 1;
  read[r].from[s].spare = LOWEST(s) + BOUND - read[r].clock;
  read[r].from[s].saw = committed[s]
}

inline move(s) {
  read[1].from[s].here = read[0].from[s].here; read[0].from[s].here = 0;
  read[1].from[s].spare = read[0].from[s].spare; read[0].from[s].spare = 0;
  read[1].from[s].saw = read[0].from[s].saw; read[0].from[s].saw = 0
}

inline pull() {
  read[1].open = read[0].open; read[1].clock = read[0].clock; read[1].steps = read[0].steps;
  move(0); move(1);
  read[0].open = 1; read[0].clock = clock; read[0].steps = steps
}

active [SHARDS] proctype Shard() {
end:
  do
  :: d_step { arrived[_pid] < LAST_CLOCK -> arrived[_pid]++ }
  :: d_step { committed[_pid] < arrived[_pid] -> committed[_pid]++ }
  :: d_step { MAY_ANSWER(0, _pid) -> answer(0, _pid) }
  :: d_step { MAY_ANSWER(1, _pid) -> answer(1, _pid) }
  od
}

active proctype Task() {
  do
  :: d_step { clock < LAST_CLOCK && !HAS_PULLED -> pull() }
  :: d_step { clock < LAST_CLOCK && HAS_PULLED && SERVED(0) && SERVED(1) ->
      assert(SAW(0) + BOUND >= clock && SAW(1) + BOUND >= clock);
      clock++; steps++ }
  :: d_step { clock < LAST_CLOCK -> clock++ }  /* An empty step. */
  /* A new attempt has no replies, and may have to redo a step. */
  :: d_step { read[0].open -> pull(); pull(); read[0].open = 0; read[1].open = 0;
      clock = (clock > 0 -> clock - 1 : 0); steps = clock }
  :: clock == LAST_CLOCK -> break
  od
}
