#include "core/protocol/data_frames.h"

#include <cmath>

#include "core/protocol/numbered_rows.h"
#include "core/protocol/packed_rows.h"
#include "job/tallies.h"

namespace nightjar {
namespace {

bool Suits(const pb::MatrixSpec& matrix, SectionKind kind, Encoding encoding) {
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM) {
    return kind != SectionKind::kRead ? IsInteger(encoding) : encoding == Encoding::kInt64;
  }
  if (encoding == Encoding::kSquares) {
    return kind == SectionKind::kRead && matrix.rule() == pb::MatrixSpec::WINDOW_ADAGRAD;
  }
  return encoding == Encoding::kFloat32 || encoding == Encoding::kBfloat16;
}

// The range follows these only if it is known, which it never is in the logs of release 0.2.0.
constexpr size_t kLabelSumBytes = offsetof(LabelSums, lowest);

absl::Status TakeLabels(ByteReader& reader, LabelSums& labels) {
  const auto sums = reader.TakePadded(kLabelSumBytes);
  const auto range = reader.done() ? ByteView() : reader.TakePadded(2 * sizeof(float));
  if (sums && range) {
    std::ranges::copy(*range, std::ranges::copy(*sums, reinterpret_cast<char*>(&labels)).out);
  }
  if (!sums || !range || !reader.done() ||
      !std::isfinite(labels.weight + labels.labels + labels.lowest + labels.highest)) {
    return absl::InvalidArgumentError("a step's sums of labels are malformed");
  }
  return absl::OkStatus();
}

std::optional<ByteView> TakeKeys(const pb::JobSpec& job, SectionKind kind,
                                 const SectionHeader& header, ByteReader& reader) {
  const pb::MatrixSpec& matrix = job.matrices(header.matrix);
  if (header.form == KeyForm::kPlain) return reader.TakePadded(header.count * KeyBytes(matrix));
  if (header.form == KeyForm::kPacked && !IsSparse(matrix)) {
    return reader.TakePadded(PackedRowsBytes(RegionsOf(job, header.matrix), header.count));
  }
  if (header.form == KeyForm::kRecalled && kind == SectionKind::kStep) {
    return reader.TakePadded(sizeof(KeyReference));
  }
  if (header.form == KeyForm::kSubset && kind == SectionKind::kStep) {
    const auto subset = ByteReader(reader).Take<SubsetReference>();
    if (!subset || subset->mask_bytes > kMaxStepBytes) return std::nullopt;
    return reader.TakePadded(sizeof(SubsetReference) + subset->mask_bytes);
  }
  if (header.form == KeyForm::kNumbered && kind == SectionKind::kLoggedStep) {
    const auto numbering = ByteReader(reader).Take<NumberingHeader>();
    if (numbering) return reader.TakePadded(NumberedRowsBytes(*numbering, header.count));
  }
  return std::nullopt;
}

}  // namespace

absl::Status ParseSections(const pb::JobSpec& job, SectionKind kind, ByteView bytes,
                           std::vector<Section>& sections, StepTrailer* trailer) {
  sections.clear();
  if (trailer != nullptr) *trailer = {};
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
    if (header && header->matrix == kLabelsMatrix && trailer != nullptr) {
      return TakeLabels(reader, trailer->labels);
    }
    if (header && header->matrix == kTalliesMatrix && trailer != nullptr) {
      const auto tallies = reader.TakePadded(header->count * sizeof(Tally));
      if (!tallies) return absl::InvalidArgumentError("a step's tallies are cut short");
      trailer->tallies = *tallies;
      continue;
    }
    if (header && header->matrix == kSampleMatrix) {
      const auto sample = reader.TakePadded(header->count * sizeof(uint64_t));
      if (!sample) return absl::InvalidArgumentError("a step's sample is cut short");
      if (trailer != nullptr) trailer->sample = sample;
      continue;
    }
    if (!header || header->matrix >= job.matrices_size()) {
      return absl::InvalidArgumentError("a section names no matrix of this job");
    }
    const pb::MatrixSpec& matrix = job.matrices(header->matrix);
    if (!Suits(matrix, kind, header->encoding)) {
      return absl::InvalidArgumentError("wrong value type for matrix " + matrix.name());
    }
    const bool is_step = kind != SectionKind::kRead;
    if (is_step && !sections.empty() && sections.back().matrix > header->matrix) {
      return absl::InvalidArgumentError("a step's sections are out of order");
    }
    const auto keys = TakeKeys(job, kind, *header, reader);
    const auto values = reader.TakePadded(is_step ? ValuesSize(job, *header) : 0);
    if (!keys || !values) return absl::InvalidArgumentError("a section is cut short");
    // Filled in place: copying a temporary would wait for its narrower stores.
    Section& section = sections.emplace_back();
    static_cast<SectionHeader&>(section) = *header;
    section.values = *values;
    (header->form == KeyForm::kPlain ? section.keys : section.coded_keys) = *keys;
  }
  return absl::OkStatus();
}

void AppendSection(const Section& section, Bytes& out) {
  out.Put<SectionHeader>(section);
  out.AppendPadded(section.wire_keys());
  out.AppendPadded(section.values);
}

void AppendTrailer(const StepTrailer& trailer, Bytes& step) {
  const auto& [labels, tallies, sample] = trailer;
  if (const auto count = static_cast<uint32_t>(tallies.size() / sizeof(Tally)); count > 0) {
    step.Put(SectionHeader{.count = count, .matrix = kTalliesMatrix});
    step.Append(tallies);
  }
  if (sample) {
    const auto count = static_cast<uint32_t>(sample->size() / sizeof(uint64_t));
    step.Put(SectionHeader{.count = count, .matrix = kSampleMatrix});
    step.Append(*sample);
  }
  if (labels.rows == 0 && labels.skipped_clicks == 0) return;
  step.Put(SectionHeader{.matrix = kLabelsMatrix});
  const size_t bytes = labels.lowest <= labels.highest ? sizeof labels : kLabelSumBytes;
  step.Append(AsBytes<LabelSums>({&labels, 1}).substr(0, bytes));
}

void AddLabels(const LabelSums& labels, pb::LabelTotals& totals) {
  totals.set_rows(totals.rows() + labels.rows);
  totals.set_skipped_clicks(totals.skipped_clicks() + labels.skipped_clicks);
  totals.set_weight(totals.weight() + labels.weight);
  totals.set_labels(totals.labels() + labels.labels);
  if (labels.lowest > labels.highest) return;
  const bool is_first = !totals.has_ratings();
  pb::RatingRange& range = *totals.mutable_ratings();
  if (is_first || labels.lowest < range.lowest()) range.set_lowest(labels.lowest);
  if (is_first || labels.highest > range.highest()) range.set_highest(labels.highest);
}

}  // namespace nightjar
