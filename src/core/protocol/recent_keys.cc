#include "core/protocol/recent_keys.h"

#include <bit>

#include "base/vectorize.h"
#include "core/protocol/packed_rows.h"
#include "core/protocol/sparse_reply.h"

namespace nightjar {
namespace {

constexpr size_t kLeastKeys = 16;
constexpr size_t kBytesForAllWorkers = size_t{128} << 20;
// Each section of a step is sought among all of these, so a read with more is not kept.
constexpr size_t kMostSections = 256;

bool HaveSameKeys(const Section& a, const Section& b) {
  return a.matrix == b.matrix && a.count == b.count && a.form == b.form &&
         a.wire_keys() == b.wire_keys();
}

// How many of a section's gradients to leave out: its zeros, if they are worth a mask. Only where
// the primary would drop them anyway, as it does when it sums a window's gradients.
size_t OmittedZeros(const pb::JobShape& job, const Section& section) {
  constexpr size_t kFewestZeros = 16;
  const pb::MatrixSpec& matrix = job.matrices(section.matrix);
  if (section.encoding != Encoding::kBfloat16 || matrix.rule() != pb::MatrixSpec::WINDOW_ADAGRAD ||
      IsSparse(matrix) || matrix.width() != 1 || job.window_rows() == 0) {
    return 0;
  }
  const size_t zeros = CountZeros(AsSpan<uint16_t>(section.values));
  return zeros >= kFewestZeros + section.count / 8 ? zeros : 0;
}

void AppendChosen(const uint32_t* rows, std::span<const uint64_t> mask, size_t count, Bytes& out) {
  auto* chosen = reinterpret_cast<uint32_t*>(out.ExtendPadded(count * sizeof(uint32_t)));
  for (uint64_t word : mask) {
    for (; word != 0; word &= word - 1) *chosen++ = rows[std::countr_zero(word)];
    rows += 64;
  }
}

// Counts the chosen rows of each region. Counts that do not add up are refused when unpacked.
NJ_VECTORIZED void CountChosen(const PackedRows& rows, std::span<const uint64_t> mask,
                               uint32_t* chosen) {
  size_t end = 0;
  size_t word = 0;
  uint32_t before_word = 0;
  uint32_t before_region = 0;
  for (const uint32_t count : rows.counts) {
    end = std::min(end + count, rows.lows.size());
    for (; word < end / 64; ++word) before_word += std::popcount(mask[word]);
    const uint32_t before_end =
        before_word + (end % 64 == 0 ? 0 : std::popcount(mask[word] << (64 - end % 64)));
    *chosen++ = before_end - std::exchange(before_region, before_end);
  }
}

// Gives `section` the keys of `pulled` that its mask chooses, which `room` then holds.
bool TakeSubset(const Section& pulled, Section& section, Bytes& room) {
  const ByteView mask_bytes = section.coded_keys.substr(sizeof(SubsetReference));
  if (mask_bytes.size() != MaskBytes(pulled.count)) return false;
  const auto mask = AsSpan<uint64_t>(mask_bytes);
  if (!FitsCount(mask, pulled.count) || CountBits(mask) != section.count) return false;
  room.Resize(0);
  section.form = pulled.form;
  if (pulled.form == KeyForm::kPlain) {
    if (pulled.keys.size() != pulled.count * sizeof(uint32_t)) return false;
    AppendChosen(AsSpan<uint32_t>(pulled.keys).data(), mask, section.count, room);
    section.keys = room.view().substr(0, section.count * sizeof(uint32_t));
    section.coded_keys = {};
    return true;
  }
  // With their padding, which counts no rows.
  const size_t count_bytes = pulled.coded_keys.size() - PackedRowsBytes(0, pulled.count);
  const PackedRows rows(pulled.coded_keys, count_bytes / sizeof(uint32_t), pulled.count);
  CountChosen(rows, mask, reinterpret_cast<uint32_t*>(room.Extend(count_bytes)));
  auto* lows = reinterpret_cast<uint16_t*>(room.ExtendPadded(section.count * sizeof(uint16_t)));
  SelectWords(rows.lows, mask.data(), {lows, section.count});
  section.coded_keys = room.view();
  return true;
}

}  // namespace

std::vector<Bytes> AskForNumbers(std::span<Section> sections) {
  std::vector<Bytes> found_ids;
  for (size_t i = 0; i < sections.size(); ++i) {
    if (sections[i].encoding != Encoding::kCoarse || sections[i].count == 0) continue;
    found_ids.resize(sections.size());
    sections[i].found_ids = &found_ids[i];
  }
  return found_ids;
}

void RecentKeys::Note(const pb::JobShape& job, ByteView read) {
  std::vector<Section> sections;
  sections.reserve(reads_[0].sections.size());
  const ByteView body = read.substr(sizeof(ReadHeader));
  StepTrailer trailer;
  NJ_CHECK(ParseSections(job, SectionKind::kRead, body, sections, &trailer).ok());
  Note(job, read, sections);
}

void RecentKeys::Note(const pb::JobShape& job, ByteView read, std::span<const Section> sections) {
  const std::span reads = std::span(reads_).first(job.has_spans() ? reads_.size() : 2);
  const size_t shares = std::min<size_t>(reads.size(), 4);  // A span's fast pulls are small.
  if (read.size() > kBytesForAllWorkers / shares / job.workers() ||
      sections.size() > kMostSections || CountKeys(sections) < kLeastKeys) {
    return;
  }
  const auto is_same = [&](const KeptRead& kept) {
    return std::ranges::equal(kept.sections, sections, HaveSameKeys);
  };
  const auto same = std::ranges::find_if(reads, is_same);
  const auto newest = same != reads.end() ? same : reads.end() - 1;
  std::rotate(reads.begin(), newest, newest + 1);
  if (same != reads.end()) return;
  KeptRead& kept = reads_[0];
  kept.id = static_cast<uint32_t>(ByteReader(read).Take<ReadHeader>()->id);
  kept.found_ids.clear();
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

// The keys find the kept section, since a worker could give two reads one id.
void RecentKeys::NoteNumbers(std::span<const Section> sections) {
  for (const Section& section : sections) {
    if (section.found_ids == nullptr) continue;
    for (KeptRead& read : reads_) {
      for (size_t i = 0; i < read.sections.size() && !section.found_ids->empty(); ++i) {
        if (!HaveSameKeys(read.sections[i], section)) continue;
        read.found_ids.resize(read.sections.size());
        read.found_ids[i] = std::exchange(*section.found_ids, {});
      }
    }
  }
}

std::optional<KeyReference> RecentKeys::Find(const Section& section) const {
  if (section.wire_keys().size() <= sizeof(KeyReference)) return std::nullopt;
  for (const KeptRead& read : reads_) {
    for (uint32_t index = 0; index < read.sections.size(); ++index) {
      if (HaveSameKeys(read.sections[index], section)) return KeyReference{read.id, index};
    }
  }
  return std::nullopt;
}

std::optional<Bytes> RecentKeys::Shorten(const pb::JobShape& job, ByteView step) const {
  if (reads_[0].sections.empty()) return std::nullopt;
  std::vector<Section> sections;
  sections.reserve(reads_[0].sections.size());
  StepTrailer trailer;
  NJ_CHECK(
      ParseSections(job, SectionKind::kStep, step.substr(sizeof(StepHeader)), sections, &trailer)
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
    const std::optional<KeyReference>& found = *reference++;
    if (const size_t zeros = found ? OmittedZeros(job, section) : 0; zeros > 0) {
      const auto gradients = AsSpan<uint16_t>(section.values);
      section.form = KeyForm::kSubset;
      section.count -= zeros;
      shorter.Put<SectionHeader>(section);
      shorter.Put(SubsetReference{*found, MaskBytes(gradients.size())});
      AppendWithoutZeros(gradients, zeros, shorter);
      continue;
    }
    if (found) {
      section.form = KeyForm::kRecalled;
      section.coded_keys = AsBytes(std::span(&*found, 1));
    }
    AppendSection(section, shorter);
  }
  AppendTrailer(trailer, shorter);
  return shorter;
}

bool RecentKeys::Recall(std::span<Section> sections) {
  subsets_.resize(std::ranges::count(sections, KeyForm::kSubset, &Section::form));
  for (auto room = subsets_.begin(); Section & section : sections) {
    if (section.form != KeyForm::kRecalled && section.form != KeyForm::kSubset) continue;
    const KeyReference reference = *ByteReader(section.coded_keys).Take<KeyReference>();
    const auto read = std::ranges::find(reads_, reference.read, &KeptRead::id);
    if (read == reads_.end() || reference.section >= read->sections.size()) return false;
    const Section* pulled = &read->sections[reference.section];
    if (pulled->matrix != section.matrix) return false;
    if (section.form == KeyForm::kSubset) {
      if (!TakeSubset(*pulled, section, *room++)) return false;
      continue;
    }
    if (pulled->count != section.count) return false;
    section.form = pulled->form;
    section.keys = pulled->keys;
    section.coded_keys = pulled->coded_keys;
    if (section.encoding != Encoding::kCoarse || read->found_ids.empty()) continue;
    if (const Bytes& found = read->found_ids[reference.section]; !found.empty()) {
      section.form = KeyForm::kNumbered;
      section.coded_keys = found.view();
    }
  }
  return true;
}

}  // namespace nightjar
