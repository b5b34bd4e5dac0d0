/*
 * One shard with three replicas, one task, and a master that restarts.
 *
 * Each action is atomic, and any enabled one may come next. A message that is late or lost is an
 * action that is taken late or never, so a replica that has not yet learnt the newest configuration
 * is also a paused or partitioned one. With RECOVERY, the lost disk loses only its last entry, and the
 * master, which then never restarts, may give up every replica and start again from their disks.
 *
 * Pacing and back-pressure only delay actions, so they are not modelled. Commits may start to wait
 * for a joiner at any moment, which covers every rule for when it is near enough. Likewise the master
 * may make a joiner of a live backup at any moment, which covers every rule for when it has stalled
 * or is put on probation.
 * A silent server that is set aside is such a joiner too, or a primary that is removed alive, to which
 * nothing is sent for a while.
 *
 * A holder that is given up may also run on, as one does that is withdrawn ahead of its end. It
 * may then lead without a second disk. The master may end it, or release a set that is on hold, at
 * any moment, which covers every rule for when that is wise.
 *
 * With UNSYNCED, a primary syncs its entries some time after it appends them, and a crash loses the
 * others. With UNSYNCED=2, so does a backup.
 *
 * With DELTAS, a replica that is behind may also skip committed entries by taking a delta. `log` then
 * stands for all that its disk holds, as entries or in checkpoints.
 *
 * Defining one of these breaks the rule that it names, and the check must then fail:
 *   NO_FENCE  NO_DUPLICATE_CHECK  LAUNCH_BEFORE_FENCE  REUSE_ATTEMPT  ANNOUNCE_BEFORE_SAVE
 *   FOLLOW_OLD_TERM  COMMIT_ALONE  IGNORE_JOINERS  JOIN_IN_ANY_EPOCH  SERVE_INHERITED_TAIL
 *   LONE_DISK_LEADS  CEILING_IN_ANY_EPOCH  COMMIT_ON_TWO_OF_THREE  LEAD_ON_HEARSAY
 *   CHECKPOINT_BEFORE_CUT  DELTA_BEYOND_CHECKPOINT  COMMIT_ON_HOLD  CEILING_FROM_MEMORY
 *   CEILING_LESS_UNSYNCED_OPENING  WORD_FROM_DISK
 */
#ifndef EPOCHS
#define EPOCHS 3
#endif
#ifndef ENTRIES
#define ENTRIES 2
#endif
#ifndef ATTEMPTS
#define ATTEMPTS 2
#endif
#ifndef IN_SYNC  /* The replicas that begin in sync, one bit each. */
#define IN_SYNC 3
#endif
#define REPLICAS 3
#define bit_of(s) (1 << (s))
#define has(set, s) (((set) >> (s)) & 1)

/* An entry is one byte. The task has one step, which any of its attempts may push. */
#define OPEN 0
#define FENCE 1
#define STEP 2
#define SPOILT 3  /* A checkpoint claims the entry, but its rows are not what the entry left. */
#define entry(term, kind, attempt) ((term) * 16 + (kind) * 4 + (attempt))
#define term_of(e) ((e) / 16)
#define kind_of(e) ((e) / 4 % 4)
#define attempt_of(e) ((e) % 4)

/* A replica that is not in sync is joining. */
typedef Config { byte epoch = 1; byte term = 1; byte primary = 0; byte in_sync = IN_SYNC; bit on_hold }

typedef Replica {
  Config view;
  byte log[ENTRIES];
  byte length;
  byte unsynced;  /* How many of its last entries are only in memory. */
  byte checkpoint;  /* How many entries its checkpoints cover. */
  byte term = 1;  /* The highest that it has heard of. */
  byte born = 1;   /* The first epoch that names this process; 0 while it is dead. */
  /* As a primary: */
  byte synced[REPLICAS];
  byte awaited;      /* Joiners that commits wait for. */
  byte join_index[REPLICAS];
  bool serving = true;
  byte applied
}
Replica replica[REPLICAS];

#define FENCING 0
#define LAUNCHING 1
typedef Plan { Config config; byte attempt = 1; bit phase = LAUNCHING }
Plan saved;
Plan memory;
bool unsaved, may_launch, releasing;
byte vouched[REPLICAS];  /* The last epoch in which a primary reported this joiner as caught up. */
byte fenced = 1;       /* The committed attempt, as a primary last reported it. */

#define UNKNOWN 255
/* All saved. The ceiling is the commit bound: the rank of an entry. */
byte holders = IN_SYNC, shared_epoch = 1, shared_term = 1, ceiling = UNKNOWN, down_epoch;

/* What the outside world has been told. */
byte history[ENTRIES];
byte committed = 0;
byte launched = bit_of(1);
bool disk_lost;

hidden byte i, s, common, highest, steps;

#ifdef ANNOUNCE_BEFORE_SAVE
#define announced memory.config
#else
#define announced saved.config
#endif
#define durable(c) (replica[c].length - replica[c].unsynced)
#define leads(p) (replica[p].born && replica[p].view.primary == p && replica[p].view.term == replica[p].term)

inline assign_config(to, from) {
  to.epoch = from.epoch; to.term = from.term; to.primary = from.primary; to.in_sync = from.in_sync;
  to.on_hold = from.on_hold
}

inline assign_plan(to, from) {
  assign_config(to.config, from.config); to.attempt = from.attempt; to.phase = from.phase
}

inline forget_joiners(c) {
  replica[c].awaited = 0;
  for (i : 0 .. REPLICAS - 1) { replica[c].join_index[i] = 0 }
}

inline step_down(c) {
  forget_joiners(c);
  for (i : 0 .. REPLICAS - 1) { replica[c].synced[i] = 0 }
  replica[c].serving = false;
  replica[c].applied = 0
}

inline append(c, kind, who) {
  replica[c].log[replica[c].length] = entry(replica[c].term, kind, who);
#ifdef UNSYNCED
  replica[c].unsynced++;
#endif
  replica[c].length++
}

/* Sets `highest` to the fenced attempt in a log's first entries, and `steps` to their steps. */
inline read_ledger(c, count) {
  highest = 1; steps = 0;
  for (i : 0 .. count - 1) {
    if
    :: kind_of(replica[c].log[i]) == FENCE && attempt_of(replica[c].log[i]) > highest ->
       highest = attempt_of(replica[c].log[i])
    :: kind_of(replica[c].log[i]) == STEP -> steps++
    :: else
    fi
  }
}

/* Acknowledges a log's first entries, and lets reads see them. Most of the checks are here. */
inline reveal(c, count) {
  for (i : 0 .. count - 1) {
    if
    :: i < committed -> assert(history[i] == replica[c].log[i])  /* Nothing shown is ever lost. */
    :: else ->
       history[i] = replica[c].log[i];
       committed++;
       /* No push lands after a later attempt has started. */
       assert(kind_of(history[i]) != STEP || launched < bit_of(attempt_of(history[i]) + 1))
    fi
  }
  read_ledger(c, count);
  assert(steps <= 1);  /* Exactly once. */
  fenced = (highest > fenced -> highest : fenced);
#if defined(RECOVERY) || defined(DELTAS)
  replica[c].applied = (count > replica[c].applied -> count : replica[c].applied);
#endif
  replica[c].serving = true
}

inline learn(c) {
  if :: announced.term != replica[c].view.term -> step_down(c) :: else -> forget_joiners(c) fi;
  for (s : 0 .. REPLICAS - 1) {  /* A restarted replica is a new process. */
    if :: replica[s].born > replica[c].view.epoch -> replica[c].synced[s] = 0 :: else fi
  }
  assign_config(replica[c].view, announced);
  if
  :: announced.term > replica[c].term ->
     replica[c].term = announced.term;
     if
     :: leads(c) && replica[c].length < ENTRIES ->
#ifdef SERVE_INHERITED_TAIL
        if :: replica[c].length > 0 -> reveal(c, replica[c].length) :: else fi;
#endif
        append(c, OPEN, 0)
     :: else
     fi
  :: else
  fi
}

#ifdef FOLLOW_OLD_TERM
#define follows(f, p) true
#else
#define follows(f, p) (replica[f].term <= replica[p].term)
#endif
/* A stream names the process that it is meant for. */
#define reaches(p, f) (leads(p) && replica[f].born && replica[f].born <= replica[p].view.epoch && follows(f, p))

/* Sets `common` to the number of entries that both logs hold, judging by their terms alone. */
inline follow(p, f) {
  step_down(f);
  replica[f].term = replica[p].term;
  common = 0;
  for (i : 0 .. ENTRIES - 1) {
    if
    :: i == common && i < replica[f].length && term_of(replica[f].log[i]) == term_of(replica[p].log[i]) -> common++
    :: else
    fi
  }
}

inline receive(p, f) {
  follow(p, f);
  for (i : common .. ENTRIES - 1) { replica[f].log[i] = replica[p].log[i] }
  replica[f].unsynced = replica[p].length - (common < durable(f) -> common : durable(f));
  replica[f].length = replica[p].length
}

inline replicate(p, f) {
  receive(p, f);
  replica[f].unsynced = 0;
  replica[p].synced[f] = replica[p].length
}

/* The backup drops the entries that the primary lacks, and makes a checkpoint of the others. */
inline prepare_for_delta(p, f) {
  follow(p, f);
  if
  :: common < replica[p].applied ->
#ifndef CHECKPOINT_BEFORE_CUT
     for (i : common .. ENTRIES - 1) { replica[f].log[i] = 0 }
     replica[f].length = common;
#endif
     replica[f].checkpoint = replica[f].length
  :: else
  fi
}

/* The delta holds the rows that entries from `common` on changed. It replaces the backup's log, so
   what lay only there is lost. Nor can it undo an entry that the primary never had. */
inline take_delta(p, f) {
  follow(p, f);
  if
#ifdef DELTA_BEYOND_CHECKPOINT
  :: common < replica[p].applied && replica[f].length == common ->
#else
  :: common < replica[p].applied && replica[f].checkpoint == replica[f].length ->
#endif
     for (i : 0 .. replica[p].applied - 1) {
       if
       :: (i < common -> i >= replica[f].checkpoint : i < replica[f].checkpoint) ->
          replica[f].log[i] = entry(term_of(replica[p].log[i]), SPOILT, 0)
       :: i >= common && i >= replica[f].checkpoint -> replica[f].log[i] = replica[p].log[i]
       :: else
       fi
     }
     replica[f].length = replica[p].applied;
     replica[f].checkpoint = replica[p].applied
  :: else
  fi
}

inline commit(p) {
  common = durable(p);
  for (s : 0 .. REPLICAS - 1) {
    if
#ifdef IGNORE_JOINERS
    :: s != p && has(replica[p].view.in_sync, s) && replica[p].synced[s] < common ->
#else
    :: s != p && has(replica[p].view.in_sync | replica[p].awaited, s) && replica[p].synced[s] < common ->
#endif
       common = replica[p].synced[s]
    :: else
    fi
  }
#ifdef COMMIT_ON_TWO_OF_THREE  /* The primary leaves a stalled backup behind without the master. */
  if :: replica[p].view.in_sync == 7 -> common = replica[p].synced[(p + 1) % REPLICAS] :: else fi;
#endif
  if
  :: common > 0 && term_of(replica[p].log[common - 1]) == replica[p].term -> reveal(p, common)
  :: else
  fi
}

inline admit(p, attempt) {
  read_ledger(p, replica[p].length);
#ifdef NO_FENCE
  highest = attempt;
#endif
#ifdef NO_DUPLICATE_CHECK
  steps = 0;
#endif
  if :: attempt == highest && steps == 0 -> append(p, STEP, attempt) :: else fi
}

inline crash(c) {
  for (i : durable(c) .. ENTRIES - 1) { replica[c].log[i] = 0 }
  replica[c].length = durable(c); replica[c].unsynced = 0;
  step_down(c);
  replica[c].born = 0;
  replica[c].term = 0;
  replica[c].view.epoch = 0; replica[c].view.term = 0; replica[c].view.in_sync = 0;
  replica[c].view.primary = REPLICAS
}

#define joiner(p, f) (leads(p) && !has(replica[p].view.in_sync, f))
#define with_backup(p, f) \
  :: d_step { reaches(p, f) && replica[p].synced[f] < replica[p].length -> replicate(p, f) } \
  :: d_step { joiner(p, f) && !has(replica[p].awaited, f) -> \
              replica[p].awaited = replica[p].awaited | bit_of(f); replica[p].join_index[f] = replica[p].length } \
  :: d_step { joiner(p, f) && has(replica[p].awaited, f) && replica[p].synced[f] >= replica[p].join_index[f] -> \
              vouched[f] = replica[p].view.epoch }
#define with_slow_disk(p, f) \
  :: d_step { reaches(p, f) && replica[p].synced[f] < replica[p].length -> receive(p, f) }
#define is_behind(p, f) (reaches(p, f) && replica[p].synced[f] < replica[p].applied)
#define with_deltas(p, f) \
  :: d_step { is_behind(p, f) -> prepare_for_delta(p, f) } \
  :: d_step { is_behind(p, f) -> take_delta(p, f) }

#ifdef COMMIT_ALONE
#define has_company(p) true
#else
#define has_company(p) (replica[p].view.in_sync != bit_of(p))
#endif
#ifdef COMMIT_ON_HOLD  /* The master forgets a disk only after commits without it have begun. */
#define is_released(p) true
#else
#define is_released(p) (!replica[p].view.on_hold)
#endif
#define can_append(p) (leads(p) && replica[p].length < ENTRIES)

active [REPLICAS] proctype server() {
end:
  do
  :: d_step { replica[_pid].born && replica[_pid].born <= announced.epoch &&
              replica[_pid].view.epoch < announced.epoch -> learn(_pid) }
  with_backup(_pid, (_pid + 1) % REPLICAS)
  with_backup(_pid, (_pid + 2) % REPLICAS)
#ifdef DELTAS
  with_deltas(_pid, (_pid + 1) % REPLICAS)
  with_deltas(_pid, (_pid + 2) % REPLICAS)
#endif
#ifdef UNSYNCED
  :: d_step { replica[_pid].unsynced -> replica[_pid].unsynced = 0 }
#endif
#if UNSYNCED == 2
  with_slow_disk(_pid, (_pid + 1) % REPLICAS)
  with_slow_disk(_pid, (_pid + 2) % REPLICAS)
#endif
  :: d_step { leads(_pid) && has_company(_pid) && is_released(_pid) -> commit(_pid) }
  :: d_step { can_append(_pid) && replica[_pid].serving -> admit(_pid, 1) }
  :: d_step { can_append(_pid) && replica[_pid].serving && has(launched, 2) -> admit(_pid, 2) }
  :: d_step { can_append(_pid) && saved.phase == FENCING -> append(_pid, FENCE, saved.attempt) }
#ifdef RECOVERY
  :: d_step { !disk_lost && durable(_pid) > 0 ->
              replica[_pid].unsynced++; replica[_pid].checkpoint = 0; disk_lost = true; crash(_pid) }
#else
  :: d_step { replica[_pid].born && !disk_lost ->
              for (i : 0 .. ENTRIES - 1) { replica[_pid].log[i] = 0 }
              replica[_pid].length = 0; replica[_pid].checkpoint = 0; disk_lost = true; crash(_pid) }
#endif
  od
}

#define next memory.config
#ifdef RECOVERY  /* The last two epochs are for going down and coming back. */
#define can_change (!unsaved && next.in_sync && next.epoch < EPOCHS - 2)
#else
#define can_change (!unsaved && next.epoch < EPOCHS)
#endif
#ifdef JOIN_IN_ANY_EPOCH
#define may_add(c) (vouched[c] && replica[c].born && vouched[c] >= replica[c].born)
#else
#define may_add(c) (vouched[c] == next.epoch)
#endif

inline next_epoch() { next.epoch++; unsaved = true }

#define remove(c) next.in_sync = next.in_sync & ~bit_of(c)

#define is_several(set) ((set) & ((set) - 1))

/* A dead replica comes back as a new process, once a saved epoch names it as a joiner. */
inline save() {
  for (s : 0 .. REPLICAS - 1) {
    if
    :: !replica[s].born && !has(next.in_sync, s) && next.epoch > saved.config.epoch ->
       replica[s].born = next.epoch
    :: else
    fi
  }
#ifdef RECOVERY
  next.on_hold = is_several(next.in_sync) && next.in_sync != holders && !(next.in_sync & ~holders) && !releasing;
  releasing = false;
  if
  :: is_several(next.in_sync) && !next.on_hold ->
     holders = next.in_sync; shared_epoch = next.epoch; shared_term = next.term; ceiling = UNKNOWN
  :: !next.in_sync && saved.config.in_sync -> down_epoch = next.epoch
  :: else
  fi;
#endif
  assign_plan(saved, memory);
  unsaved = false
}

inline promote(c) { next.primary = c; next.term = next.epoch }

#define about(c) \
  :: d_step { can_change && c != next.primary && has(next.in_sync, c) -> \
              next_epoch(); promote(c) } \
  :: d_step { can_change && c != next.primary && has(next.in_sync, c) -> \
              next_epoch(); remove(next.primary); promote(c) } \
  :: d_step { can_change && c != next.primary -> next_epoch(); remove(c) } \
  :: d_step { can_change && !has(next.in_sync, c) && may_add(c) -> \
              next_epoch(); next.in_sync = next.in_sync | bit_of(c) }

#define term_at(c, n) ((n) -> term_of(replica[c].log[(n) - 1]) : 0)
#define rank_at(c, n) (term_at(c, n) * 16 + (n))
#define rank(c) rank_at(c, replica[c].length)
/* A holder that was given up runs on as a zombie until a new process reads its disk. */
#define zombie(c) (has(holders, c) && replica[c].born <= shared_epoch)
#define settled(c) (replica[c].born && !zombie(c) && replica[c].view.epoch >= down_epoch)
#define vouches(d, c) (has(holders, d) && settled(d) && rank(d) <= rank(c))
#define reaches_ceiling(c) (ceiling != UNKNOWN && rank(c) >= ceiling)
#ifdef LONE_DISK_LEADS
#define DISKS_NEEDED 1
#else
#define DISKS_NEEDED 2
#endif
#ifdef CEILING_IN_ANY_EPOCH
#define knows_it_is_alone(c) true
#else
#define knows_it_is_alone(c) (replica[c].view.epoch == next.epoch)
#endif

#define witness(c) (zombie(c) && replica[c].born && replica[c].view.epoch >= down_epoch)
#ifdef LEAD_ON_HEARSAY  /* The witness may still follow an earlier primary, after it has spoken. */
#define testifies(d, c) (witness(d) && rank(d) <= rank(c))
#define is_proven(c) (settled(c) && (testifies(0, c) || testifies(1, c) || testifies(2, c)))
#else
#define is_proven(c) witness(c)
#endif

#define refuses_earlier_terms(c) (replica[c].term >= next.term)
#define is_alone(c) (next.in_sync == bit_of(c) && leads(c) && knows_it_is_alone(c))
#define opening(c) (term_at(c, replica[c].length) > shared_term)

inline lower_ceiling(c, count) {
  highest = rank_at(c, count);
#if defined(CEILING_FROM_MEMORY)
  highest = shared_term * 16 + (replica[c].serving -> count : replica[c].length - opening(c));
#elif defined(CEILING_LESS_UNSYNCED_OPENING)
  highest = shared_term * 16 + (replica[c].serving -> count : durable(c) - (durable(c) && opening(c)));
#endif
  /* Its own disk meets its ceiling. */
  assert(!committed || rank_at(c, durable(c)) >= highest);
  ceiling = (highest < ceiling -> highest : ceiling)
}

inline hear_lone_primary(c) {
  common = 0;
  for (i : 0 .. durable(c) - 1) {
    if :: i < replica[c].applied || (!replica[c].serving && term_of(replica[c].log[i]) < replica[c].term) -> common++ :: else fi
  }
  lower_ceiling(c, common)
}

inline end_with_word(c) {
#ifdef WORD_FROM_DISK  /* Its successor reads the word from a disk that may have been rolled back. */
  if :: !disk_lost && durable(c) > 0 -> replica[c].unsynced++; disk_lost = true :: else fi;
#endif
  lower_ceiling(c, durable(c));
  crash(c)
}

/* A ceiling comes from a lone primary, from a witness in a term that has committed nothing, or from
   a replica that fails or ends, and so syncs no more. One that ends leaves its word in memory. */
#define recover(c) \
  :: d_step { !unsaved && !next.in_sync && is_proven(c) -> \
              next_epoch(); next.in_sync = bit_of(c); promote(c) } \
  :: d_step { !unsaved && !next.in_sync && zombie(c) -> crash(c); replica[c].born = down_epoch } \
  :: d_step { !unsaved && is_alone(c) -> hear_lone_primary(c) } \
  :: d_step { !unsaved && next.in_sync && is_alone(next.primary) && !replica[next.primary].serving && \
              zombie(c) && replica[c].born && refuses_earlier_terms(c) -> lower_ceiling(c, durable(c)) } \
  :: d_step { !unsaved && rank_at(c, durable(c)) < ceiling && replica[c].born && \
              (has(next.in_sync, c) || zombie(c)) -> end_with_word(c) } \
  :: d_step { !unsaved && !next.in_sync && settled(c) && \
              (vouches(0, c) + vouches(1, c) + vouches(2, c) >= DISKS_NEEDED || reaches_ceiling(c)) -> \
              next_epoch(); next.in_sync = bit_of(c); promote(c) }

#ifdef LAUNCH_BEFORE_FENCE
#define is_fenced true
#else
#define is_fenced (fenced >= memory.attempt)
#endif

active proctype master() {
end:
  do
  about(0)
  about(1)
  about(2)
#ifdef RECOVERY
  recover(0)
  recover(1)
  recover(2)
  :: d_step { can_change && next.on_hold -> next_epoch(); releasing = true }
  :: d_step { !unsaved && next.in_sync && next.epoch < EPOCHS - 1 ->
              next_epoch(); next.in_sync = 0; next.primary = REPLICAS }
#endif
  :: d_step { !unsaved && memory.attempt < ATTEMPTS ->
              memory.attempt++; memory.phase = FENCING; may_launch = false; unsaved = true }
  :: d_step { !unsaved && memory.phase == FENCING && is_fenced ->
              memory.phase = LAUNCHING; may_launch = true; unsaved = true }
  :: d_step { !unsaved && may_launch ->
              assert(!has(launched, memory.attempt));  /* One number names one process. */
              launched = launched | bit_of(memory.attempt); may_launch = false }
  :: d_step { unsaved -> save() }
#ifndef RECOVERY
  /* A restart, or a takeover: the old master's saves fail from here on. */
  :: d_step { assign_plan(memory, saved); unsaved = false;
#ifdef REUSE_ATTEMPT
              may_launch = memory.phase == LAUNCHING
#else
              may_launch = false
#endif
            }
#endif
  od
}

#define holds_history(c) \
  (replica[c].length >= committed && \
   (!committed || replica[c].log[0] == history[0] && replica[c].log[committed - 1] == history[committed - 1]))
#define sound(c) (!has(saved.config.in_sync, c) || !replica[c].born || holds_history(c))

/* Every live in-sync replica holds all that was shown, and some disk does. */
active proctype monitor() {
end:
  atomic {
    !(sound(0) && sound(1) && sound(2) && (holds_history(0) || holds_history(1) || holds_history(2))) ->
    assert(false)
  }
}
