#include "protocol/recent_keys.h"

namespace nightjar {
namespace {

constexpr size_t kLeastKeys = 16;
constexpr size_t kBytesForAllWorkers = size_t{128} << 20;
// Each section of a step is sought among all of these, so a read with more is not kept.
constexpr size_t kMostSections = 256;

}  // namespace

void RecentKeys::Note(const pb::JobSpec& job, ByteView read) {
  std::vector<Section> sections;
  sections.reserve(reads_[0].sections.size());
  NJ_CHECK(ParseSections(job, SectionKind::kRead, read.substr(sizeof(ReadHeader)), sections).ok());
  Note(job, read, sections);
}

void RecentKeys::Note(const pb::JobSpec& job, ByteView read, std::span<const Section> sections) {
  if (read.size() > kBytesForAllWorkers / reads_.size() / job.workers() ||
      sections.size() > kMostSections || CountKeys(sections) < kLeastKeys) {
    return;
  }
  std::swap(reads_[0], reads_[1]);
  KeptRead& kept = reads_[0];
  kept.id = static_cast<uint32_t>(ByteReader(read).Take<ReadHeader>()->id);
  kept.bytes.Resize(0);
  kept.bytes.Reserve(read.size());  // Exactly, where growing would double it.
  kept.bytes.Append(read);
  kept.sections.assign(sections.begin(), sections.end());
  for (Section& section : kept.sections) {
    const ByteView keys = section.wire_keys();
    section.keys = {};
    (section.form == KeyForm::kPlain ? section.keys : section.coded_keys) =
        kept.bytes.view().substr(keys.data() - read.data(), keys.size());
  }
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
  sections.reserve(reads_[0].sections.size());
  LabelSums labels;
  NJ_CHECK(
      ParseSections(job, SectionKind::kStep, step.substr(sizeof(StepHeader)), sections, &labels)
          .ok());
  std::vector<std::optional<KeyReference>> references;
  references.reserve(sections.size());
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
