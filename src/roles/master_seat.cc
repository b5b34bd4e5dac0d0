#include "roles/master_seat.h"

#include <spdlog/spdlog.h>

#include <thread>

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
  while (true) {
    auto result = call();
    if (!absl::IsUnavailable(StatusOf(result)) || leaving_) return result;
    spdlog::warn("waiting for the store: {}", StatusOf(result).ToString());
    std::this_thread::sleep_for(200ms);
  }
}

absl::StatusOr<MasterSetup> MasterSeat::TakeOver() {
  MasterSetup setup;
  NJ_ASSIGN_OR_RETURN(job_record_, Retry([&] { return store_.ReadJob(job_); }));
  NJ_ASSIGN_OR_RETURN(setup.plan, Retry([&] { return store_.ReadPlan(job_record_); }));
  NJ_RETURN_IF_ERROR(Fence());
  NJ_ASSIGN_OR_RETURN(setup.saved, UnpackState(saved_.record));
  setup.job = job_record_.spec();
  setup.attempt = attempt_;
  setup.job_age = std::max<int64_t>(0, UnixMillis() - job_record_.submitted_unix_ms()) * 1ms;
  return setup;
}

absl::Status MasterSeat::Fence() {
  while (true) {
    NJ_ASSIGN_OR_RETURN(saved_, Retry([&] { return store_.ReadMaster(job_); }));
    if (saved_.record.attempt() >= attempt_) return absl::AbortedError("a later master has saved");
    const absl::Status fresh =
        local_ ? local_->CheckStoreIsNotOlder(job_, saved_.record.sequence()) : absl::OkStatus();
    if (!fresh.ok()) {
      // The previous master may just have saved, and marked the servers, since our read.
      NJ_ASSIGN_OR_RETURN(const auto again, Retry([&] { return store_.ReadMaster(job_); }));
      if (again.version == saved_.version) return fresh;
      continue;
    }
    if (absl::Status written = Write(); !absl::IsAborted(written)) return written;
  }
}

absl::Status MasterSeat::Save(const pb::MasterState& state) {
  PackState(state, saved_.record);
  return Write();
}

absl::Status MasterSeat::Write() {
  saved_.record.set_attempt(attempt_);
  saved_.record.set_sequence(saved_.record.sequence() + 1);
  NJ_ASSIGN_OR_RETURN(saved_.version, Retry([&] {
                        return store_.SwapMaster(job_, saved_.version, saved_.record);
                      }));
  if (local_) {
    local_->NoteStoreSequence(job_, job_record_.spec().servers(), saved_.record.sequence());
  }
  return absl::OkStatus();
}

absl::Status MasterSeat::Beat(const std::function<void(pb::CurrentJob&)>& change) const {
  return Retry([&] {
    return store_.UpdateCurrent([&](pb::CurrentJob& current) {
      const bool mine = current.job() == job_ && current.attempt() == attempt_;
      if (!mine || current.ended() || current.agent().empty()) return false;
      current.set_beats(current.beats() + 1);
      change(current);
      return true;
    });
  });
}

}  // namespace nightjar
