// Decides when a job tries to get another number of servers. A try is a cut, which cuts.h makes.
#pragma once

#include "core/master/state/state_editor.h"

namespace nightjar {

class Resizer {
 public:
  explicit Resizer(StateEditor& state);

  // As Master::RequestServers.
  void Request(uint32_t servers) { requested_ = servers == cluster_.job.servers() ? 0 : servers; }

  // While no cut is under way. The number of servers if a try should begin now, or else 0.
  uint32_t ChooseTry();
  // The rest are about the latest try.
  bool IsCalledOff() const { return requested_ != request_of_try_; }
  // Gives the try's save point the shape of the resized job.
  void Shape(pb::SavePoint& save_point) const;
  bool AllTasksHavePaused() const;
  // How long training may stand still while the try gets nowhere. It doubles with each one that has
  // failed after so long.
  Duration Patience() const;
  void OnFailed(const std::string& reason);
  // Why the job cannot be resized after all, now that its save point is written.
  std::optional<std::string> FindObstacle() const;
  // Ends the job, so that a continuation takes over from its newest save point.
  void Complete();

 private:
  StateEditor& state_;
  const Cluster& cluster_ = state_.view();
  uint32_t requested_ = 0;
  uint32_t request_of_try_ = 0;  // 0 if the job grows by itself.
  uint32_t servers_ = 0;
  uint32_t failed_tries_ = 0;
  uint32_t long_tries_ = 0;  // Those of them that outlasted their patience.
  Moment try_began_{};
  Moment next_look_{};
};

}  // namespace nightjar
