#include "cli/roles/master_seat.h"

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include <thread>

#include "io/os/open_file_limit.h"

#include "cluster/agent/heartbeat.h"
#include "cluster/records/continuations.h"
#include "job/shape.h"
#include "learn/models/finishing.h"

namespace nightjar {
namespace {

const absl::Status& StatusOf(const absl::Status& status) { return status; }
template <typename T>
const absl::Status& StatusOf(const absl::StatusOr<T>& result) {
  return result.status();
}

// Nightjar cannot tell whether a custom worker may do its steps twice, so the user has to say so.
ContinuationPolicy PolicyOf(const pb::CurrentJob& job, const pb::JobSpec& spec) {
  const uint32_t after_ms = job.give_up_after_ms();
  if (after_ms == kNeverGiveUp || (after_ms == 0 && spec.model() == pb::JobSpec::CUSTOM)) {
    return {.advice =
                "If their files can return, the same command resumes the job. Otherwise start over "
                "with --fresh. With --give-up-after 60s, a job starts over by itself"};
  }
  if (!MayBeContinued(job)) {
    return {.advice = absl::StrCat(
                job.publishing()
                    ? "It had begun to publish"
                    : absl::StrCat("It has had ", kMostContinuations, " continuations"),
                ", so no continuation takes over. The same command tries again")};
  }
  return {.allowed = true, .after = after_ms == 0 ? std::optional<Duration>() : after_ms * 1ms};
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
  setup.job.set_id(job_);
  setup.description = job_record_.spec().SerializeAsString();
  setup.plan = PlanWork(job_record_.spec(), plan_);
  setup.attempt = attempt_;
  const auto current = Retry([&] { return store_.ReadCurrent(); });
  if (const pb::CurrentJob* own = current.ok() ? FindJobRecord(current->record, job_) : nullptr) {
    setup.job.set_step_timeout_ms(own->step_timeout_ms());
    setup.job.set_start_timeout_ms(own->start_timeout_ms());
    setup.agents = own->agents();
    setup.run = own->run();
    setup.continuation = PolicyOf(*own, job_record_.spec());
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
  return UnderClaim([&](pb::CurrentJob& /*current*/, pb::CurrentJob& own) { change(own); });
}

// A master that dies before the swap leaves a record that no job uses, and that a later job
// removes. Its successor finds the decision in the saved state, and begins again here.
absl::Status MasterSeat::Continue(const pb::Continuation& continuation,
                                  const std::function<void(pb::CurrentJob&)>& end) const {
  for (bool has_ended = false; !has_ended;) {
    NJ_ASSIGN_OR_RETURN(const auto seen, Retry([&] { return beats_.ReadCurrent(); }));
    const std::string next = NewJobId(std::max(NewestJob(seen.record), job_));
    NJ_RETURN_IF_ERROR(
        Retry([&] { return beats_.WriteContinuation(job_record_, next, continuation); }));
    NJ_RETURN_IF_ERROR(UnderClaim([&](pb::CurrentJob& current, pb::CurrentJob& own) {
      // A job that has started meanwhile with a higher id may have removed the new record.
      has_ended = next > NewestJob(current);
      if (!has_ended) return;
      end(own);
      if (MayBeContinued(own)) StartContinuation(current, job_, next, continuation.agents());
    }));
  }
  return absl::OkStatus();
}

absl::Status MasterSeat::UnderClaim(
    const std::function<void(pb::CurrentJob& current, pb::CurrentJob& own)>& change) const {
  const std::lock_guard lock(mutex_);
  return Retry([&] {
    bool deleted = false;
    absl::Status status = beats_.UpdateCurrent([&](pb::CurrentJob& current) {
      deleted = current.job().empty();
      pb::CurrentJob* own = RenewClaim(current, job_, attempt_);
      if (own == nullptr) return false;
      last_beat_ = current;
      change(current, *own);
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
