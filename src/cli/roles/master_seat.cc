#include "cli/roles/master_seat.h"

#include <spdlog/spdlog.h>

#include <thread>

#include "io/os/open_file_limit.h"

#include "cluster/agent/heartbeat.h"
#include "cluster/records/earlier_jobs.h"
#include "job/shape.h"
#include "learn/models/finishing.h"

namespace nightjar {
namespace {

const absl::Status& StatusOf(const absl::Status& status) { return status; }
template <typename T>
const absl::Status& StatusOf(const absl::StatusOr<T>& result) {
  return result.status();
}

}  // namespace

template <typename Call>
auto MasterSeat::Retry(Call call) const {
  // Its agent's credentials have worked, so they may be in the middle of a rotation. If not, the
  // job must fail with the refusal, which takes several masters that end before they are replaced.
  const Time refusals_end = Time::clock::now() + 8s;
  while (true) {
    auto result = call();
    const bool may_pass =
        absl::IsUnavailable(StatusOf(result)) ||
        (absl::IsPermissionDenied(StatusOf(result)) && Time::clock::now() < refusals_end);
    if (!may_pass || leaving_) return result;
    spdlog::warn("waiting for the store: {}", StatusOf(result).ToString());
    std::this_thread::sleep_for(200ms);
  }
}

absl::StatusOr<MasterSetup> MasterSeat::TakeOver() {
  MasterSetup setup;
  NJ_ASSIGN_OR_RETURN(job_record_, Retry([&] { return store_.ReadJob(job_); }));
  NJ_RETURN_IF_ERROR(
      CheckOpenFileLimit(ShapeOf(job_record_.spec())));  // This agent may have joined late.
  NJ_ASSIGN_OR_RETURN(plan_, Retry([&] { return store_.ReadPlan(job_record_); }));
  NJ_RETURN_IF_ERROR(Fence());
  NJ_ASSIGN_OR_RETURN(setup.saved, log_->State());
  if (setup.saved) AdoptStoredCalibration(*setup.saved);
  setup.job = ShapeOf(job_record_.spec());
  setup.description = job_record_.spec().SerializeAsString();
  setup.plan = PlanWork(job_record_.spec(), plan_);
  setup.attempt = attempt_;
  const auto current = Retry([&] { return store_.ReadCurrent(); });
  if (const pb::CurrentJob* own = current.ok() ? FindJobRecord(current->record, job_) : nullptr) {
    setup.job.set_step_timeout_ms(own->step_timeout_ms());
    setup.job.set_start_timeout_ms(own->start_timeout_ms());
    setup.agents = own->agents();
    setup.run = own->run();
  }
  // The wall clock may have been set back since.
  const double saved_seconds = setup.saved ? setup.saved->summary().seconds() : 0;
  setup.job_age = std::max(UnixMillis() - job_record_.submitted_unix_ms(),
                           static_cast<int64_t>(saved_seconds * 1000)) *
                  1ms;
  return setup;
}

absl::Status MasterSeat::Fence() {
  while (true) {
    NJ_ASSIGN_OR_RETURN(MasterLog log, Retry([&] { return store_.ReadMaster(job_); }));
    if (log.attempt() >= attempt_) return absl::AbortedError("a later master has saved");
    const absl::Status fresh =
        local_ ? local_->CheckStoreIsNotOlder(job_, log.sequence()) : absl::OkStatus();
    if (!fresh.ok()) {
      // The previous master may just have saved, and marked the servers, since our read.
      NJ_ASSIGN_OR_RETURN(const MasterLog again, Retry([&] { return store_.ReadMaster(job_); }));
      if (again.sequence() == log.sequence()) return fresh;
      continue;
    }
    log_ = std::move(log);
    absl::Status fenced = Written(Retry([&] { return log_->Fence(attempt_); }));
    if (!absl::IsAborted(fenced)) return fenced;
  }
}

absl::Status MasterSeat::Save(const pb::MasterState& state) {
  return Written(Retry([&] { return log_->Save(attempt_, state); }));
}

absl::Status MasterSeat::Written(const absl::Status& status) const {
  if (status.ok() && local_) {
    local_->NoteStoreSequence(job_, job_record_.spec().servers(), log_->sequence());
  }
  return status;
}

absl::Status MasterSeat::Beat(const std::function<void(pb::CurrentJob&)>& change) const {
  const std::lock_guard lock(mutex_);
  return Retry([&] {
    bool deleted = false;
    absl::Status status = beats_.UpdateCurrent([&](pb::CurrentJob& current) {
      deleted = current.job().empty();
      pb::CurrentJob* own = RenewClaim(current, job_, attempt_);
      if (own == nullptr) return false;
      last_beat_ = current;
      change(*own);
      return true;
    });
    const bool tampered = deleted || absl::IsUnauthenticated(status);
    return tampered && !last_beat_.job().empty() ? RestoreCurrent() : status;
  });
}

// Someone without the secret has replaced the current record, which must not end the job. Returns
// Unavailable when the beat should be tried again.
absl::Status MasterSeat::RestoreCurrent() const {
  NJ_ASSIGN_OR_RETURN(const MasterLog log, store_.ReadMaster(job_));
  if (log.attempt() != attempt_) return absl::AbortedError("this master no longer leads");
  const absl::Status restored = store_.RestoreCurrent(last_beat_);
  if (!absl::IsAborted(restored)) NJ_RETURN_IF_ERROR(restored);
  return absl::UnavailableError("someone without the secret changed the current job; undoing that");
}

}  // namespace nightjar
