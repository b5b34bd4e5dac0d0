/* A job gives up, and one swap of the cluster's record starts its continuation. See
 * MasterSeat::Continue and cluster/records/continuations.h.
 *
 * Any master may be paused at any point, and agents may elect another at any time. A paused
 * master's write to --out lands however late. A user may end the job without its master, as a
 * deadline does, and may resume it once. Resuming a failed job reopens its saved state, so a job
 * that has tried to publish can still give up.
 *
 * The model checks that a chain makes at most one version, that a job has at most one continuation,
 * and that a job which its user has ended gets none. A job that has been continued does not publish
 * either, with one exception: a master was paused inside its write, a second master failed the job,
 * and the user resumed it. The version's name then keeps the chain to one version.
 *
 * Each of these switches must break it:
 *   SWAP_WITHOUT_CLAIM     A master starts the continuation although it has lost its claim.
 *   PUBLISH_WITHOUT_CLAIM  A master publishes on the word of its saved state alone.
 *   SWAP_WHILE_PUBLISHING  The swap ignores the record's note that a master was let publish.
 *   START_BEFORE_THE_END   One swap starts the continuation, and a later one ends the job.
 *   VERSION_BY_OWN_ID      A continuation names its version after itself, and not after JobSpec.id.
 */
#define MASTERS 4
#define JOBS 3

mtype = { TRAINING, PUBLISHING, GAVE_UP, FAILED };

/* The cluster's record of each job. */
byte jobs = 1, elected;
byte claim[JOBS];
bool ended[JOBS], abandoned[JOBS], publishing[JOBS], continued[JOBS];
bool forgot_publishing[JOBS];

/* Each job's saved state, the last master to take it over, and the one that may save it. */
mtype state[JOBS] = TRAINING;
byte fence[JOBS], saver[JOBS];

bool has_version[JOBS];

#define HOLDS_CLAIM (claim[job] == ME && !ended[job])
#define ME (_pid + 1)
#ifdef SWAP_WITHOUT_CLAIM
#define MAY_SWAP true
#else
#define MAY_SWAP HOLDS_CLAIM
#endif
#ifdef PUBLISH_WITHOUT_CLAIM
#define MAY_PUBLISH true
#else
#define MAY_PUBLISH HOLDS_CLAIM
#endif
#ifdef SWAP_WHILE_PUBLISHING
#define MAY_BE_CONTINUED (jobs < JOBS)
#else
#define MAY_BE_CONTINUED (jobs < JOBS && !publishing[job])
#endif
#ifdef VERSION_BY_OWN_ID
#define NAME job
#else
#define NAME 0
#endif

active [MASTERS] proctype Master() {
  byte job;
  mtype saved;
end_unelected:
  if
  :: d_step { elected == _pid && !ended[0] -> job = 0; elected++; claim[job] = ME }
  :: d_step { elected == _pid && jobs > 1 && !ended[1] -> job = 1; elected++; claim[job] = ME }
  :: d_step { elected == _pid && jobs > 2 && !ended[2] -> job = 2; elected++; claim[job] = ME }
  fi;
end_overtaken:
  d_step { fence[job] < ME -> fence[job] = ME; saver[job] = ME; saved = state[job] }
end_deposed:
  do
  :: d_step { saved == TRAINING && saver[job] == ME -> state[job] = PUBLISHING; saved = PUBLISHING }
  :: d_step { saved == TRAINING && saver[job] == ME -> state[job] = GAVE_UP; saved = GAVE_UP }
  /* The last look at the input fails. */
  :: d_step { saved == PUBLISHING && saver[job] == ME -> state[job] = FAILED; saved = FAILED }
  :: d_step { saved == PUBLISHING && MAY_PUBLISH -> publishing[job] = true }
     if
     :: d_step {
          assert(!continued[job] || forgot_publishing[job]);
          has_version[NAME] = true;
          assert(has_version[0] + has_version[1] + has_version[2] == 1)
        }
        break
     :: d_step { saver[job] == ME -> state[job] = FAILED; saved = FAILED }  /* Storage refuses. */
     fi
  :: d_step { saved == FAILED && HOLDS_CLAIM -> ended[job] = true }
     break
  :: d_step { saved == GAVE_UP && MAY_SWAP ->
       if
       :: MAY_BE_CONTINUED -> assert(!continued[job] && !abandoned[job]); continued[job] = true; jobs++
       :: else
       fi;
#ifndef START_BEFORE_THE_END
       ended[job] = true
#endif
     }
#ifdef START_BEFORE_THE_END
     ended[job] = true;
#endif
     break
  od
}

/* The user acts on the last job of the chain. See Submitter::Resume and NextRun. */
active proctype User() {
  byte job;
  if
  :: d_step { !ended[jobs - 1] -> job = jobs - 1; ended[job] = true; abandoned[job] = true }
  :: d_step { ended[jobs - 1] -> job = jobs - 1 }
  fi;
  d_step {
    if
    :: state[job] == GAVE_UP || state[job] == FAILED -> state[job] = TRAINING; saver[job] = 0
    :: else
    fi
  }
  d_step {
    if
    :: !abandoned[job] && publishing[job] -> publishing[job] = false; forgot_publishing[job] = true
    :: else
    fi;
    ended[job] = false; abandoned[job] = false; claim[job] = 0
  }
}
