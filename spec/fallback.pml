/* A job is resized, and keeps its replicas until the new job opens to its workers. If the new job
 * cannot load, the old one goes on. See cluster/records/continuations.h.
 *
 * The new job's masters may be paused at any point, and agents may elect another at any time. Each
 * saves by compare-and-swap, and beats only under its claim. The save point may be damaged at any
 * time, and the new replicas may restart at any time.
 *
 * The model checks that the chain always has its acknowledged steps in a place that it can still
 * use, and that the two jobs never both acknowledge steps.
 *
 * Each of these switches must break it:
 *   DISCARD_AT_ONCE        The old replicas go when the old job ends.
 *   OPEN_BEFORE_SNAPSHOTS  The new job opens while its replicas still need the save point.
 *   GREET_BEFORE_SAVE      Workers learn of the servers from an unsaved state.
 *   FALL_BACK_ONCE_OPEN    A master falls back although the job has opened.
 */
#define MASTERS 3
#define ME (_pid + 1)
#define HOLDS_CLAIM (claim == ME && !ended)

/* The cluster's record. */
byte elected, claim;
bool ended, old_job_runs;
#ifdef DISCARD_AT_ONCE
bool fallback = false;
#else
bool fallback = true;
#endif

/* The new job's saved state, and the master that may save it. */
bool saved_opened, saved_gave_up;
byte saver;

bool base_is_sound = true, old_replicas = true;
bool loaded, has_snapshots, greeted, acknowledged;

active [MASTERS] proctype Master() {
  bool opened, gave_up, had_fallback;
end_unelected:
  d_step { elected == _pid && !ended -> elected++; claim = ME }
end_overtaken:
  d_step {
    saver < ME -> saver = ME; opened = saved_opened; gave_up = saved_gave_up; had_fallback = fallback
  }
end_deposed:
  do
#ifdef OPEN_BEFORE_SNAPSHOTS
  :: d_step { !gave_up && loaded -> opened = true }
#else
  :: d_step { !gave_up && has_snapshots -> opened = true }
#endif
  /* A master may give up for any reason, such as servers that keep crashing. */
#ifdef FALL_BACK_ONCE_OPEN
  :: d_step { had_fallback -> gave_up = true }
#else
  :: d_step { had_fallback && !opened -> gave_up = true }
#endif
  :: d_step { saver == ME -> saved_opened = opened; saved_gave_up = gave_up }
#ifdef GREET_BEFORE_SAVE
  :: d_step { opened -> greeted = true }
#else
  :: d_step { opened && saved_opened -> greeted = true }
#endif
  :: d_step { opened && saved_opened && HOLDS_CLAIM -> fallback = false }
  :: d_step { gave_up && saved_gave_up && HOLDS_CLAIM -> ended = true; old_job_runs = fallback;
              assert(old_job_runs) }
  od
}

active proctype World() {
end:
  do
  :: d_step { base_is_sound -> base_is_sound = false }
  :: d_step { !loaded && (base_is_sound || has_snapshots) -> loaded = true }
  :: d_step { loaded -> has_snapshots = true }
  :: d_step { loaded -> loaded = false }
  :: d_step { loaded && greeted -> acknowledged = true }
  :: d_step { !fallback && !old_job_runs -> old_replicas = false }
  :: d_step {
       assert(!(acknowledged && old_job_runs));
       assert(!old_job_runs || old_replicas);
       assert(has_snapshots || loaded || base_is_sound || (old_replicas && !acknowledged))
     }
  od
}
