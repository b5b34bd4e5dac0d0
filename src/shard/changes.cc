#include "shard/changes.h"

#include <absl/strings/str_cat.h>

namespace nightjar {
namespace {

struct ChangeHeader {
  enum Kind : uint32_t { kStep = 1, kFence = 2 };
  uint32_t kind;
  uint32_t size;
};

bool PlayFence(ByteView bytes, Ledger& ledger) {
  const auto fence = ByteReader(bytes).Take<TaskFence>();
  if (!fence || fence->task >= ledger.tasks()) return false;
  ledger.Record(*fence);
  return true;
}

bool PlayStep(const Step& step, Ledger& ledger, Weights* weights) {
  if (ledger.Judge(step.header, step.sections) || ledger.Holds(step.header)) return false;
  if (weights != nullptr) {
    if (!weights->Check(step.sections).ok()) return false;
    weights->Apply(step.sections, step.header.summary.rows);
  }
  ledger.Record(step);
  return true;
}

}  // namespace

void AddChange(Bytes& entry, ByteView step) {
  entry.Put(ChangeHeader{ChangeHeader::kStep, static_cast<uint32_t>(step.size())});
  entry.AppendPadded(step);
}

void AddChange(Bytes& entry, const TaskFence& fence) {
  entry.Put(ChangeHeader{ChangeHeader::kFence, sizeof fence});
  entry.Put(fence);
}

absl::Status PlayEntry(const pb::JobSpec& job, ByteView entry, Ledger& ledger, Weights* weights) {
  Step step;
  for (ByteReader reader(BodyOf(entry)); !reader.done();) {
    const auto header = reader.Take<ChangeHeader>();
    const auto bytes = header ? reader.TakePadded(header->size) : std::nullopt;
    const bool played =
        bytes && (header->kind == ChangeHeader::kFence
                      ? PlayFence(*bytes, ledger)
                      : ParseStep(job, *bytes, step).ok() && PlayStep(step, ledger, weights));
    if (!played) {
      return absl::DataLossError(
          absl::StrCat("entry ", HeaderOf(entry).index, " does not follow from those before it"));
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
