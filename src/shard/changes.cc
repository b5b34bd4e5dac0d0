#include "shard/changes.h"

#include <absl/strings/str_cat.h>

#include "shard/packed_sums.h"

namespace nightjar {
namespace {

struct ChangeHeader {
  enum Kind : uint32_t { kStep = 1, kFence = 2, kSums = 3 };
  uint32_t kind;
  uint32_t size;
};

bool PlayFence(ByteView bytes, Ledger& ledger) {
  const auto fence = ByteReader(bytes).Take<TaskFence>();
  if (!fence || fence->task >= ledger.tasks()) return false;
  ledger.Record(*fence);
  return true;
}

bool PlayPushes(std::span<const Section> sections, uint32_t rows, Weights* weights, bool checked) {
  if (weights == nullptr) return true;
  if (!checked && !weights->Check(sections).ok()) return false;
  weights->Apply(sections, rows);
  return true;
}

bool PlayStep(const Step& step, Ledger& ledger, Weights* weights, bool checked) {
  if (!checked && (ledger.Judge(step.header, step.sections) || ledger.Holds(step.header)))
    return false;
  if (!PlayPushes(step.sections, step.header.summary.rows, weights, checked)) return false;
  ledger.Record(step);
  return true;
}

bool PlaySums(const pb::JobSpec& job, ByteView packed, Weights* weights, bool checked) {
  if (weights == nullptr) return true;
  const std::optional<Bytes> bytes = UnpackSums(job, packed);
  std::vector<Section> sections;
  return bytes && ParseSections(job, SectionKind::kStep, bytes->view(), sections).ok() &&
         PlayPushes(sections, 0, weights, checked);
}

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
    for (const Section& section : step.sections) {
      entry.Put<SectionHeader>(section);
      entry.AppendPadded(section.keys);
      entry.AppendPadded(section.values);
    }
    AppendLabels(step.labels, entry);
  });
}

void AddChange(Bytes& entry, PushMerger& sums) {
  if (sums.bytes() > 0) AddChange(entry, ChangeHeader::kSums, [&] { sums.MoveTo(entry); });
}

void AddChange(Bytes& entry, const TaskFence& fence) {
  AddChange(entry, ChangeHeader::kFence, [&] { entry.Put(fence); });
}

absl::Status PlayEntry(const pb::JobSpec& job, ByteView entry, Ledger& ledger, Weights* weights,
                       bool checked) {
  Step step;
  const auto play = [&](uint32_t kind, ByteView bytes) {
    switch (kind) {
      case ChangeHeader::kStep:
        return ParseStep(job, bytes, step).ok() && PlayStep(step, ledger, weights, checked);
      case ChangeHeader::kFence:
        return PlayFence(bytes, ledger);
      case ChangeHeader::kSums:
        return PlaySums(job, bytes, weights, checked);
      default:
        return false;
    }
  };
  for (ByteReader reader(BodyOf(entry)); !reader.done();) {
    const auto header = reader.Take<ChangeHeader>();
    const auto bytes = header ? reader.TakePadded(header->size) : std::nullopt;
    if (!bytes || !play(header->kind, *bytes)) {
      return absl::DataLossError(
          absl::StrCat("entry ", HeaderOf(entry).index, " does not follow from those before it"));
    }
  }
  return absl::OkStatus();
}

}  // namespace nightjar
