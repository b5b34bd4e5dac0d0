// The master's durable state, and the saves that carry it to the store.
#pragma once

#include "core/master/master.h"

namespace nightjar {

// The value of MasterState.pause under notice. A resize uses the number of its cut.
constexpr uint32_t kPauseForNotice = UINT32_MAX;

constexpr uint32_t kMasterStateVersion = 2;
// Only the tasks beyond this many make the master space out its saves and reviews.
constexpr int kTasksWithoutGap = 64;

// The state that a new master starts from: the stored one, checked, or that of a new job.
absl::StatusOr<pb::MasterState> StartingState(const MasterSetup& setup);

// The state that the store has confirmed. Only a StateStore can make one, so code that is given
// nothing else cannot reveal a decision that a crash might undo.
class SavedState {
 public:
  const pb::MasterState& operator*() const { return *state_; }
  const pb::MasterState* operator->() const { return state_; }

 private:
  friend class StateStore;
  explicit SavedState(const pb::MasterState& state) : state_(&state) {}

  const pb::MasterState* state_;
};

// Decisions go into the draft, which becomes the saved state when a save of it succeeds.
class StateStore {
 public:
  StateStore(pb::MasterState state, MasterHost& host);

  pb::MasterState& draft() { return draft_; }
  // Follows later saves.
  SavedState saved() const { return SavedState(saved_); }

  // Someone is waiting for the draft. Other changes go with the next regular save.
  void SaveSoon() { wanted_ = true; }
  Time NextSaveTime() const;
  void StartSave(Time now);
  // True once for each save that has succeeded.
  bool TakeCompletion() { return std::exchange(completed_, false); }

  bool ever_saved() const { return ever_saved_; }
  bool deposed() const { return deposed_; }
  // How long the save in flight has taken so far.
  Duration Waiting(Time now) const { return in_flight_ ? now - started_ : Duration{}; }

 private:
  MasterHost& host_;
  pb::MasterState draft_;
  pb::MasterState saving_;
  pb::MasterState saved_;
  Time started_;
  bool wanted_ = true;
  bool in_flight_ = false;
  bool completed_ = false;
  bool ever_saved_ = false;
  bool deposed_ = false;
};

}  // namespace nightjar
