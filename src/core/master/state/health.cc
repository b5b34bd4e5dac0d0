#include "core/master/state/health.h"

#include <algorithm>

#include "core/master/state/timeouts.h"

namespace nightjar {
namespace {

Duration RestAfter(int failures) {
  return std::min(kFirstBackoff * (1 << 2 * std::min(failures - 1, 4)), kLongestBackoff);
}

}  // namespace

// Attempts that fail together, or that restart in place while the machine rests, count as one
// failure. One that comes long after the machine's trouble was over starts a new row.
void Health::NoteFailure(Moment now, Cause cause) {
  if (!IsInTrouble(now - kTroubleLasts)) {
    failures_ = 1;
  } else if (!IsResting(now)) {
    ++failures_;
  }
  last_failure_ = now;
  cause_ = std::max(cause_, cause);
}

void Health::Mend(Cause cause) {
  if (cause_ == cause) cause_ = Cause::kOther;
}

bool Health::IsResting(Moment now) const {
  return last_failure_ && now - *last_failure_ < RestAfter(failures_);
}

bool Health::IsInTrouble(Moment now) const {
  return last_failure_ && now - *last_failure_ < RestAfter(failures_ + 1);
}

}  // namespace nightjar
