#include "store/master_log.h"

#include <absl/strings/str_cat.h>

#include <map>

namespace nightjar {
namespace {

absl::Status DamagedState() { return DamagedInStore("the master's state"); }

}  // namespace

absl::StatusOr<MasterLog> MasterLog::Read(std::shared_ptr<Store> store, std::string job) {
  MasterLog log(std::move(store), std::move(job));
  NJ_ASSIGN_OR_RETURN(std::vector<StoreEntry> listed, log.store_->List(log.KeyOf(0)));
  std::map<std::string, StoreEntry> entries;
  for (StoreEntry& entry : listed) entries[entry.key] = entry;

  for (size_t slot = 0; slot < kSlots; ++slot) {
    NJ_ASSIGN_OR_RETURN(const auto stored,
                        DecodeRecord<pb::MasterRecord>(entries[log.KeyOf(slot)]));
    log.versions_[slot] = stored.version;
    const uint64_t sequence = stored.record.sequence();
    if (!stored.exists() || (slot > 0 && sequence <= log.sequence_)) continue;  // An earlier lap's.
    if (slot != log.next_slot_ || (slot > 0 && sequence != log.sequence_ + 1))
      return DamagedState();
    NJ_RETURN_IF_ERROR(log.Replay(stored.record));
  }
  return log;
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
  StoreVersion& version = versions_[next_slot_];
  NJ_ASSIGN_OR_RETURN(
      version, SwapOnce(*store_, KeyOf(next_slot_), version, EncodeRecord(std::move(record))));
  state_ = std::move(state);
  attempt_ = attempt;
  ++sequence_;
  next_slot_ = (next_slot_ + 1) % kSlots;
  return absl::OkStatus();
}

}  // namespace nightjar
