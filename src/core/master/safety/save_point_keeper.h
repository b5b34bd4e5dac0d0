// Looks after the save points that are in storage: see cuts.h. It has the files of dropped ones
// removed, and finds the one from which a continuation can start.
#pragma once

#include <set>

#include "core/master/state/state_editor.h"

namespace nightjar {

class SavePointKeeper {
 public:
  SavePointKeeper(StateEditor& state, MasterHost& host) : state_(state), host_(host) {}

  // `underway` is the number of a cut that may still become a save point, or 0.
  void Review(uint32_t underway);

 private:
  void RemoveDropped(uint32_t underway);
  void LookForNewest();

  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  MasterHost& host_;
  SavePointSweep swept_;
  bool sweeping_ = false;
  bool looking_ = false;
  Moment next_look_{};
};

}  // namespace nightjar
