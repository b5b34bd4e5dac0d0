#include "core/replica/changes.h"

#include <absl/strings/str_cat.h>

#include "core/protocol/packed_rows.h"
#include "core/protocol/worker_range.h"
#include "core/table/matrix_spec.h"

namespace nightjar {
namespace {

struct ChangeHeader {
  // A kStepAndSums holds a whole kStep change, and then what a kSums does.
  enum Kind : uint32_t {
    kStep = 1,
    kFence = 2,
    kSums = 3,
    kStepAndSums = 4,
    kRowSums = 5,
    kJoin = 12
  };
  uint32_t kind;
  uint32_t size;
};

// The clocks follow it.
struct JoinHeader {
  uint32_t task;
  int32_t stage;
};

std::optional<std::pair<uint32_t, ByteView>> TakeChange(ByteReader& reader) {
  const auto header = reader.Take<ChangeHeader>();
  const auto bytes = header ? reader.TakePadded(header->size) : std::nullopt;
  if (!bytes) return std::nullopt;
  return std::pair(header->kind, *bytes);
}

// Sums are sections with packed rows. Those of format version 1 do not say so in their headers.
bool ParseSums(const pb::JobShape& job, ByteView bytes, std::vector<Section>& sums) {
  sums.clear();
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
    if (!header || header->matrix >= job.matrices_size() ||
        !IsPacked(job.matrices(header->matrix)) || header->encoding != Encoding::kBfloat16) {
      return false;
    }
    const auto rows =
        reader.TakePadded(PackedRowsBytes(RegionsOf(job, header->matrix), header->count));
    const auto values = reader.TakePadded(ValuesSize(job, *header));
    if (!rows || !values) return false;
    sums.push_back({*header, {}, *values, *rows});
    sums.back().form = KeyForm::kPacked;
  }
  return true;
}

// Applies changes to a ledger or to weights, whichever is not null.
class Player {
 public:
  Player(const pb::JobShape& job, Ledger* ledger, Weights* weights, bool checked)
      : job_(job), ledger_(ledger), weights_(weights), checked_(checked) {}

  absl::Status PlayAll(ByteView entry) {
    for (ByteReader reader(BodyOf(entry)); !reader.done();) {
      const auto change = TakeChange(reader);
      if (!change || !Play(change->first, change->second)) {
        return absl::DataLossError(
            absl::StrCat("entry ", HeaderOf(entry).index, " does not follow from those before it"));
      }
    }
    return absl::OkStatus();
  }

 private:
  bool Play(uint32_t kind, ByteView bytes) {
    switch (kind) {
      case ChangeHeader::kStep:
        return PlayStep(bytes) && PlayPushes(step_.sections, WindowRowsOfStep());
      case ChangeHeader::kFence:
        return ledger_ == nullptr || PlayFence(bytes);
      case ChangeHeader::kJoin:
        return ledger_ == nullptr || PlayJoin(bytes);
      case ChangeHeader::kSums:
        return ParseSums(job_, bytes, sums_) && PlayPushes(sums_, 0);
      case ChangeHeader::kStepAndSums:
        return PlayStepAndSums(bytes);
      case ChangeHeader::kRowSums:
        return ParseSections(job_, SectionKind::kLoggedStep, bytes, sums_).ok() &&
               PlayPushes(sums_, 0);
      default:
        return false;
    }
  }

  bool PlayFence(ByteView bytes) {
    const auto fence = ByteReader(bytes).Take<TaskFence>();
    if (!fence || fence->task >= ledger_->tasks()) return false;
    ledger_->Record(*fence);
    return true;
  }

  bool PlayJoin(ByteView bytes) {
    ByteReader reader(bytes);
    const auto join = reader.Take<JoinHeader>();
    if (!join || !MayHaveTask(job_, join->task) || !pb::JoinStage_IsValid(join->stage))
      return false;
    ledger_->Record(TaskJoin{join->task, static_cast<pb::JoinStage>(join->stage),
                             AsSpan<uint64_t>(reader.rest())});
    return true;
  }

  // Leaves its pushes to the caller.
  bool PlayStep(ByteView bytes) {
    if (!ParseStep(job_, bytes, step_, SectionKind::kLoggedStep).ok()) return false;
    if (ledger_ == nullptr) return true;
    if (!checked_ &&
        (ledger_->JudgeLogged(step_.header, step_.sections) || ledger_->Holds(step_.header))) {
      return false;
    }
    ledger_->Record(step_);
    return true;
  }

  bool PlayStepAndSums(ByteView bytes) {
    ByteReader reader(bytes);
    const auto step = TakeChange(reader);
    if (!step || !PlayStep(step->second) || !PlayPushes(step_.sections, 0) ||
        !ParseSums(job_, reader.rest(), sums_)) {
      return false;
    }
    for (Section& section : sums_) section.distinct = true;
    return PlayPushes(sums_, WindowRowsOfStep());
  }

  uint32_t WindowRowsOfStep() const { return RowsInWindow(job_, step_.header.summary.rows); }

  bool PlayPushes(std::span<Section> sections, uint32_t rows) {
    if (weights_ == nullptr) return true;
    if (!unpacker_.Unpack(job_, sections)) return false;
    if (!checked_ && !weights_->Check(sections).ok()) return false;
    weights_->Apply(sections, rows);
    return true;
  }

  const pb::JobShape& job_;
  Ledger* const ledger_;
  Weights* const weights_;
  const bool checked_;
  Step step_;
  std::vector<Section> sums_;
  RowUnpacker unpacker_;
};

template <typename Write>
void AddChange(Bytes& entry, ChangeHeader::Kind kind, Write write) {
  const size_t start = entry.size();
  entry.Extend(sizeof(ChangeHeader));
  write();
  const ChangeHeader header{kind, static_cast<uint32_t>(entry.size() - start - sizeof header)};
  std::memcpy(entry.data() + start, &header, sizeof header);
}

}  // namespace

void AddChange(Bytes& entry, const Step& step) {
  AddChange(entry, ChangeHeader::kStep, [&] {
    entry.Put(step.header);
    for (const Section& section : step.sections) AppendSection(section, entry);
    AppendTrailer(step.trailer, entry);
  });
}

void AddChange(Bytes& entry, PushMerger& sums) {
  if (sums.bytes() > 0) AddChange(entry, ChangeHeader::kSums, [&] { sums.MoveTo(entry); });
}

void AddChange(Bytes& entry, RowMerger& sums, Weights& weights) {
  if (sums.bytes() == 0) return;
  AddChange(entry, ChangeHeader::kRowSums, [&] { sums.MoveTo(weights, entry); });
}

void AddChange(Bytes& entry, DenseWindow& sums) {
  if (sums.bytes() == 0) return;
  AddChange(entry, ChangeHeader::kRowSums, [&] {
    for (const Section& section : sums.Close()) AppendSection(section, entry);
  });
}

void AddChange(Bytes& entry, const Step& step, PushMerger& sums) {
  if (sums.bytes() == 0) return AddChange(entry, step);
  AddChange(entry, ChangeHeader::kStepAndSums, [&] {
    AddChange(entry, step);
    sums.MoveTo(entry);
  });
}

void AddChange(Bytes& entry, const TaskFence& fence) {
  AddChange(entry, ChangeHeader::kFence, [&] { entry.Put(fence); });
}

void AddChange(Bytes& entry, const TaskJoin& join) {
  AddChange(entry, ChangeHeader::kJoin, [&] {
    entry.Put(JoinHeader{join.task, join.stage});
    for (const uint64_t clock : join.clocks) entry.Put(clock);
  });
}

absl::Status PlayEntry(const pb::JobShape& job, ByteView entry, Ledger& ledger, bool checked) {
  return Player(job, &ledger, nullptr, checked).PlayAll(entry);
}

absl::Status PlayEntry(const pb::JobShape& job, ByteView entry, Weights& weights, bool checked) {
  return Player(job, nullptr, &weights, checked).PlayAll(entry);
}

}  // namespace nightjar
