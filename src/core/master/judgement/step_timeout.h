// How long a custom worker may run by itself. A hang looks like a long step until that ends, so
// the user names the limits, and the master learns none from steps.
#pragma once

#include "core/master/judgement/stall.h"

namespace nightjar {

// So many timeouts without progress fail the job.
constexpr uint32_t kTimeoutsInARow = 5;

// Whether the user's own program does this, and not Nightjar's reader or a server.
bool IsUsersWork(const pb::JobShape& job, Slot slot, Stall::Activity activity);

// For a user's work. `witnessed` leaves out the time in which the worker's reports were late.
// `past_deadline` says that other faults may already have used up part of the promise.
std::optional<Verdict> JudgeByTimeout(const Cluster& cluster, TaskIndex task,
                                      Stall::Activity activity, Duration witnessed,
                                      bool past_deadline);

}  // namespace nightjar
