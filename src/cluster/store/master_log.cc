#include "cluster/store/master_log.h"

#include <absl/strings/str_cat.h>

#include <map>

#include "core/protocol/outdated.h"

namespace nightjar {
namespace {

absl::Status DamagedState() { return DamagedInStore("the master's state"); }

}  // namespace

absl::StatusOr<MasterLog> MasterLog::Read(std::shared_ptr<Store> store, std::string job) {
  MasterLog log(std::move(store), std::move(job));
  NJ_ASSIGN_OR_RETURN(std::vector<StoreEntry> listed, log.store_->List(log.KeyOf(0)));
  std::map<std::string, StoreEntry> entries;
  for (StoreEntry& entry : listed) entries[entry.key] = entry;

  std::optional<uint64_t> beyond_gap;  // The highest sequence there.
  for (size_t slot = 0; slot < kSlots; ++slot) {
    NJ_ASSIGN_OR_RETURN(const auto stored,
                        DecodeRecord<pb::MasterRecord>(entries[log.KeyOf(slot)]));
    log.versions_[slot] = stored.version;
    const uint64_t sequence = stored.record.sequence();
    if (!stored.exists() || (slot > 0 && sequence <= log.sequence_)) continue;  // An earlier lap's.
    if (slot != log.next_slot_ || (slot > 0 && sequence != log.sequence_ + 1)) {
      beyond_gap = std::max(beyond_gap.value_or(0), sequence);
    } else {
      NJ_RETURN_IF_ERROR(log.Replay(stored.record));
    }
  }
  if (beyond_gap) NJ_RETURN_IF_ERROR(log.FailForGap(*beyond_gap));
  return log;
}

// The next save is a whole state with a sequence above all others, which mends the record.
absl::Status MasterLog::FailForGap(uint64_t last_sequence) {
  const std::string cause = OutdatedBecause("some of the master's saves are missing");
  NJ_ASSIGN_OR_RETURN(std::optional<pb::MasterState> state, State());
  if (!state) return absl::DataLossError(cause);
  state->set_outdated(true);
  state->clear_publishing();
  state->mutable_summary()->set_state(pb::JobStatus::FAILED);
  state->mutable_summary()->set_explanation(cause);
  state_ = state->SerializeAsString();
  sequence_ = std::max(sequence_, last_sequence);
  next_slot_ = 0;
  return absl::OkStatus();
}

// The look must not come before the write, since a restore could fall between the two.
absl::Status MasterLog::CheckSlotBefore(Glance before) const {
  if (!before.version) {
    NJ_ASSIGN_OR_RETURN(const StoreEntry entry, store_->Get(before.key));
    before.version = entry.version;
  }
  if (before.version == versions_[next_slot_ - 1]) return absl::OkStatus();
  return absl::AbortedError("the store no longer holds this master's last save");
}

std::string MasterLog::KeyOf(size_t slot) const {
  return JobKey(job_, slot == 0 ? "master" : absl::StrCat("master/", slot));
}

std::string_view MasterLog::BaseOfNextSlot() const {
  return next_slot_ == 0 ? std::string_view() : state_;
}

absl::Status MasterLog::Replay(const pb::MasterRecord& record) {
  std::optional<std::string> state =
      record.state().empty() ? "" : Decompress(record.state(), BaseOfNextSlot());
  if (!state) return DamagedState();
  state_ = *std::move(state);
  attempt_ = record.attempt();
  sequence_ = record.sequence();
  // A program that writes version 1 knows only slot 0, so only a write there fences it.
  next_slot_ = record.version() == 1 ? 0 : (next_slot_ + 1) % kSlots;
  return absl::OkStatus();
}

absl::StatusOr<std::optional<pb::MasterState>> MasterLog::State() const {
  if (state_.empty()) return std::nullopt;
  pb::MasterState state;
  if (!state.ParseFromString(state_)) return DamagedState();
  return state;
}

absl::Status MasterLog::Save(uint32_t attempt, const pb::MasterState& state) {
  return Append(attempt, state.SerializeAsString());
}

absl::Status MasterLog::Append(uint32_t attempt, std::string state) {
  pb::MasterRecord record;
  record.set_attempt(attempt);
  record.set_sequence(sequence_ + 1);
  record.set_state(Compress(state, BaseOfNextSlot()));
  const bool follows = next_slot_ > 0;
  Glance before{follows ? KeyOf(next_slot_ - 1) : ""};
  NJ_ASSIGN_OR_RETURN(const StoreVersion version,
                      SwapOnce(*store_, KeyOf(next_slot_), versions_[next_slot_],
                               EncodeRecord(std::move(record)), follows ? &before : nullptr));
  if (follows) NJ_RETURN_IF_ERROR(CheckSlotBefore(std::move(before)));
  versions_[next_slot_] = version;
  state_ = std::move(state);
  attempt_ = attempt;
  ++sequence_;
  next_slot_ = (next_slot_ + 1) % kSlots;
  return absl::OkStatus();
}

}  // namespace nightjar
