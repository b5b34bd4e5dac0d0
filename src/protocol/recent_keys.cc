#include "protocol/recent_keys.h"

namespace nightjar {
namespace {

constexpr size_t kLeastKeys = 16;
constexpr size_t kBytesForAllWorkers = size_t{128} << 20;
// Each section of a step is sought among all of these, so a read with more is not kept.
constexpr size_t kMostSections = 256;

}  // namespace

void RecentKeys::Note(const pb::JobSpec& job, ByteView read) {
  if (read.size() > kBytesForAllWorkers / reads_.size() / job.workers()) return;
  ByteReader reader(read);
  const auto id = static_cast<uint32_t>(reader.Take<ReadHeader>()->id);
  KeptRead kept{id, Bytes(reader.rest())};
  NJ_CHECK(ParseSections(job, SectionKind::kRead, kept.bytes.view(), kept.sections).ok());
  if (CountKeys(kept.sections) < kLeastKeys || kept.sections.size() > kMostSections) return;
  reads_[1] = std::exchange(reads_[0], std::move(kept));
}

std::optional<KeyReference> RecentKeys::Find(const Section& section) const {
  if (section.wire_keys().size() <= sizeof(KeyReference)) return std::nullopt;
  for (const KeptRead& read : reads_) {
    for (uint32_t index = 0; index < read.sections.size(); ++index) {
      const Section& pulled = read.sections[index];
      if (pulled.matrix == section.matrix && pulled.count == section.count &&
          pulled.form == section.form && pulled.wire_keys() == section.wire_keys()) {
        return KeyReference{read.id, index};
      }
    }
  }
  return std::nullopt;
}

std::optional<Bytes> RecentKeys::Shorten(const pb::JobSpec& job, ByteView step) const {
  if (reads_[0].sections.empty()) return std::nullopt;
  std::vector<Section> sections;
  LabelSums labels;
  NJ_CHECK(
      ParseSections(job, SectionKind::kStep, step.substr(sizeof(StepHeader)), sections, &labels)
          .ok());
  std::vector<std::optional<KeyReference>> references;
  size_t saved = 0;
  for (const Section& section : sections) {
    if (references.emplace_back(Find(section))) saved += section.wire_keys().size();
  }
  if (saved < step.size() / 16) return std::nullopt;  // Wide rows: the copy would cost more.

  Bytes shorter;
  shorter.Reserve(step.size());
  shorter.Append(step.substr(0, sizeof(StepHeader)));
  for (auto reference = references.begin(); Section & section : sections) {
    if (const std::optional<KeyReference>& found = *reference++) {
      section.form = KeyForm::kRecalled;
      section.coded_keys = AsBytes(std::span(&*found, 1));
    }
    AppendSection(section, shorter);
  }
  AppendLabels(labels, shorter);
  return shorter;
}

bool RecentKeys::Recall(std::span<Section> sections) const {
  for (Section& section : sections) {
    if (section.form != KeyForm::kRecalled) continue;
    const KeyReference reference = *ByteReader(section.coded_keys).Take<KeyReference>();
    const auto read = std::ranges::find(reads_, reference.read, &KeptRead::id);
    if (read == reads_.end() || reference.section >= read->sections.size()) return false;
    const Section& pulled = read->sections[reference.section];
    if (pulled.matrix != section.matrix || pulled.count != section.count) return false;
    section.form = pulled.form;
    section.keys = pulled.keys;
    section.coded_keys = pulled.coded_keys;
  }
  return true;
}

}  // namespace nightjar
