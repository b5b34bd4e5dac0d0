// What has gone wrong lately with one role, server or worker, on one machine.
#pragma once

#include <optional>

#include "core/master/state/listening.h"

namespace nightjar {

// A failure starts two periods, which both grow fourfold with each failure in a row:
//
//   failures in a row    1      2       3       more
//   it rests for         15 s   60 s    240 s   300 s    No healthy work moves there.
//   it is in trouble for 60 s   240 s   300 s   300 s    Work without a machine prefers any other.
class Health {
 public:
  // A launch or a disk does not mend with time, so those two causes stay until Mend is called.
  enum class Cause : uint8_t { kOther, kDisk, kLaunch };

  void NoteFailure(Moment now, Cause cause);
  // A launch, or the disk, has been seen to work.
  void Mend(Cause cause);

  bool IsResting(Moment now) const;
  bool IsInTrouble(Moment now) const;
  bool HasBadDisk() const { return cause_ == Cause::kDisk; }
  bool CannotLaunch() const { return cause_ == Cause::kLaunch; }
  std::optional<Moment> last_failure() const { return last_failure_; }

 private:
  std::optional<Moment> last_failure_;
  int failures_ = 0;  // In a row.
  Cause cause_ = Cause::kOther;
};

}  // namespace nightjar
