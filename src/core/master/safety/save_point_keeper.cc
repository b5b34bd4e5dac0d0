#include "core/master/safety/save_point_keeper.h"

#include <spdlog/spdlog.h>

namespace nightjar {

void SavePointKeeper::Review(uint32_t underway) {
  // A fallback may go on until this job has opened, and its base is unknown here.
  const bool may_fall_back = cluster_.continuation.has_fallback && !cluster_.saved().opened();
  if (!sweeping_ && cluster_.StoreIsTrusted() && !may_fall_back) RemoveDropped(underway);
  if (cluster_.observed.search.is_wanted && !looking_ && cluster_.clock.now() >= next_look_) {
    LookForNewest();
  }
}

// No later master can name a cut that the saved state has numbered and does not list. So this is
// safe even in a master that was deposed long ago. The base stays to the end, because a replica
// that has no checkpoint yet reads it again when it restarts.
void SavePointKeeper::RemoveDropped(uint32_t underway) {
  SavePointSweep sweep{.through = cluster_.saved().cuts()};
  if (sweep.through == underway && underway > 0) --sweep.through;
  if (cluster_.job.has_base()) sweep.kept.insert(cluster_.job.base().number());
  for (const pb::MasterState* state : {&cluster_.saved(), &cluster_.draft}) {
    for (const pb::SavePoint& kept : state->summary().save_points()) {
      sweep.kept.insert(kept.number());
    }
  }
  if (sweep == swept_) return;
  swept_ = sweep;
  sweeping_ = true;
  host_.RemoveSavePoints(sweep, [this] { sweeping_ = false; });
}

void SavePointKeeper::LookForNewest() {
  const pb::SavePoint* newest = NewestSavePoint(cluster_.draft.summary());
  if (newest == nullptr) return;
  SavePointSearch& search = state_.search();
  search.unanswered_since = search.unanswered_since.value_or(cluster_.clock.now());
  looking_ = true;
  host_.FindSavePoint(
      *newest, [this, &search, number = newest->number()](const absl::Status& status) {
        looking_ = search.is_wanted = false;
        if (!status.ok() && !absl::IsDataLoss(status)) {
          next_look_ = cluster_.clock.now() + kSurveyInterval;
          return;
        }
        search = {.found = status.ok() ? number : 0, .found_at = cluster_.clock.now()};
        state_.RequestReview();
        if (status.ok()) return;
        spdlog::warn("save point {} cannot be used: {}", number, std::string(status.message()));
        state_.DropSavePoint(number);
      });
}

}  // namespace nightjar
