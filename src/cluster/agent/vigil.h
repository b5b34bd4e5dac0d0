// Times how long another process has failed to write a record that this agent keeps reading.
//
// A slow or failing store holds up that writer too, so it slows this count. It must not keep
// setting it back, or nobody would be replaced for as long as the store's trouble lasts.
#pragma once

#include <algorithm>

#include "base/time.h"

namespace nightjar {

class Vigil {
 public:
  // The record is still unchanged. The read was asked `rest` after the last one ended.
  void OnRead(Duration rest, Duration read_time) {
    lasted_ += std::min(rest + std::min(read_time, kMostOfRead), kLongestGap);
    has_outlived_outage_ = has_failed_;
  }

  // The writer takes a while to notice that the store is back, so one outage starts the count over.
  void OnStoreFailed() {
    has_failed_ = true;
    if (!has_outlived_outage_) lasted_ = {};
  }

  Duration lasted() const { return lasted_; }

 private:
  // So a few seconds always take more reads than the writer needs calls, however slow each is.
  static constexpr Duration kMostOfRead = 200ms;
  static constexpr Duration kLongestGap = 1500ms;  // Beyond it, this agent was paused.

  Duration lasted_{};
  bool has_failed_ = false;
  bool has_outlived_outage_ = false;
};

}  // namespace nightjar
