/* One task trains its rows in two lanes, while its attempts die. See src/core/protocol/span.h.
 *
 * Each shard is one reliable ledger here, which shard.pml shows it to be. A step reaches the shards
 * one at a time, and a shard that holds it already skips it. A fence drops all that is on its way.
 *
 * Which ids are frequent follows from a span's bounds. So a row reaches each id once if, on every
 * shard, it reaches each lane once, and in both as part of the same span.
 *
 * Each of these switches must break it:
 *   FORGET_SPAN_END     A new attempt ends the open span where it likes.
 *   FORGET_SPAN_ROWS    It gives the fast lane all of the open span again.
 *   ROWS_OF_LONGEST     It takes the open span's rows from the longest ledger.
 *   END_OF_SHORTEST     It takes the open span's end from the shortest.
 *   CUT_ANEW            It chooses the rows of a fast step that it redoes.
 */
#define ROWS 4
#define SHARDS 2
#define ATTEMPTS 3
#define STEPS (2 * ROWS)
#define UNSAVED 3

/* A fast step has `rows` from `first` on. The slow step has none, and moves the cursor to `end`. */
typedef Step { byte begin; byte end; byte first; byte rows }
typedef Shard {
  byte steps; Step saved[STEPS];
  byte cursor; byte span_end; byte span_rows;
  byte fast[ROWS]; byte slow[ROWS]  /* The span as part of which the row came, or 0. */
}
Shard shard[SHARDS];
Step sent[STEPS];
byte next, cursor, end, done, attempt = 1;
byte redo_below, longest, last_end;
hidden byte i, shortest;

#define SAVED (shard[0].steps < shard[1].steps -> shard[0].steps : shard[1].steps)
#define STEP sent[shard[s].steps]
#define SPAN (STEP.begin * ROWS + STEP.end)
#define REDO shard[longest].saved

inline deliver(s) {
  if
  :: STEP.rows > 0 ->
    for (i : STEP.first .. STEP.first + STEP.rows - 1) {
      assert(shard[s].fast[i] == 0);
      shard[s].fast[i] = SPAN
    }
    shard[s].span_end = STEP.end;
    shard[s].span_rows = shard[s].span_rows + STEP.rows
  :: else ->
    for (i : STEP.begin .. STEP.end - 1) {
      assert(shard[s].slow[i] == 0 && shard[s].fast[i] == SPAN);
      shard[s].slow[i] = SPAN
    }
    shard[s].cursor = STEP.end; shard[s].span_end = 0; shard[s].span_rows = 0
  fi;
  /* A ledger remembers only a step's rows, and where it left the cursor. */
  shard[s].saved[shard[s].steps].rows = STEP.rows;
  shard[s].saved[shard[s].steps].end = shard[s].cursor;
  shard[s].steps++
}

inline resume() {
  shortest = (shard[1].steps < shard[0].steps); longest = 1 - shortest;
  next = shard[shortest].steps; redo_below = shard[longest].steps;
  cursor = shard[shortest].cursor; end = 0;
#if defined(FORGET_SPAN_ROWS)
  done = 0;
#elif defined(ROWS_OF_LONGEST)
  done = shard[longest].span_rows;
#else
  done = shard[shortest].span_rows;
#endif
#if defined(FORGET_SPAN_END)
  last_end = 0;
#elif defined(END_OF_SHORTEST)
  last_end = shard[shortest].span_end;
#else
  last_end = shard[longest].span_end;
#endif
  for (i : 0 .. STEPS - 1) { sent[i].begin = 0; sent[i].end = 0; sent[i].first = 0; sent[i].rows = 0 }
}

/* Leaves `end` at 0 if no earlier attempt began a span at the cursor. */
inline recall_end() {
  end = (last_end > cursor -> last_end : 0);
  i = redo_below;
  do
  :: i > next -> i--; end = (REDO[i].end > cursor -> REDO[i].end : end)
  :: else -> break
  od;
  skip
}

inline commit(count) {
  sent[next].begin = cursor; sent[next].end = end; sent[next].first = cursor + done;
  sent[next].rows = count;
  if
  :: count > 0 -> done = done + count; assert(cursor + done <= end)
  :: else -> cursor = end; end = 0; done = 0
  fi;
  next++
}

active proctype Task() {
  byte rows;
  do
  :: d_step { shard[0].steps < next -> deliver(0) }
  :: d_step { shard[1].steps < next -> deliver(1) }
  :: d_step { attempt < ATTEMPTS -> attempt++; resume(); skip }
  :: atomic { end == 0 && cursor < ROWS ->
      d_step { recall_end() }
      if
      :: end == 0 -> select(end : cursor + 1 .. ROWS)
      :: else
      fi }
  :: atomic { end > 0 && next - SAVED < UNSAVED ->
      if
#ifndef CUT_ANEW
      :: next < redo_below -> rows = REDO[next].rows
#endif
      :: else ->
        if
        :: cursor + done < end -> select(rows : 1 .. end - cursor - done)
        :: else
        fi
      fi;
      commit(rows); rows = 0 }
  :: cursor == ROWS && SAVED == next -> break
  od;
  atomic {
    for (i : 0 .. ROWS - 1) { assert(shard[0].slow[i] > 0 && shard[0].slow[i] == shard[1].slow[i]) }
    skip
  }
}
