// Where a process's time goes, by the wall clock, summed over its threads. Users see the totals of
// each role; no decision depends on them.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "base/time.h"

namespace nightjar {

// docs/reference/watching.md says what each one covers.
enum class Activity : uint8_t {
  kInput,
  kParsing,
  kNumbering,
  kAwaitingTurn,
  kAwaitingRead,
  kComputing,
  kAwaitingSave,
  kYielding,
  kNetwork,
  kServing,
  kReading,
  kMerging,
  kApplying,
  kDisk,
};

// Nothing is counted until this is called, so simulated processes never read the real clock.
void StartCountingTime();

// Gives the seconds of each activity that has had any, and of "elapsed" since counting began.
void VisitTimeSpent(absl::FunctionRef<void(const char* name, double seconds)> visit);

// By the calling thread.
Duration TimeSpentOn(Activity activity);

// Counts its own life towards an activity, apart from the lives of those nested in it. Costs two
// readings of the clock.
class Spending {
 public:
  explicit Spending(Activity activity);
  Spending(const Spending&) = delete;
  Spending& operator=(const Spending&) = delete;
  ~Spending();

 private:
  std::optional<Activity> outer_;
};

}  // namespace nightjar
