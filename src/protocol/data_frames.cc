#include "protocol/data_frames.h"

#include <cmath>

#include "protocol/numbered_rows.h"
#include "protocol/packed_rows.h"

namespace nightjar {
namespace {

bool Suits(const pb::MatrixSpec& matrix, SectionKind kind, Encoding encoding) {
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM) {
    return kind != SectionKind::kRead ? IsInteger(encoding) : encoding == Encoding::kInt64;
  }
  return encoding == Encoding::kFloat32 || encoding == Encoding::kBfloat16;
}

absl::Status TakeLabels(ByteReader& reader, LabelSums& labels) {
  const auto sums = reader.Take<LabelSums>();
  if (!sums || !reader.done() || !std::isfinite(sums->weight + sums->labels)) {
    return absl::InvalidArgumentError("a step's sums of labels are malformed");
  }
  labels = *sums;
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
  if (header.form == KeyForm::kNumbered && kind == SectionKind::kLoggedStep) {
    const auto numbering = ByteReader(reader).Take<NumberingHeader>();
    if (numbering) return reader.TakePadded(NumberedRowsBytes(*numbering, header.count));
  }
  return std::nullopt;
}

}  // namespace

absl::Status ParseSections(const pb::JobSpec& job, SectionKind kind, ByteView bytes,
                           std::vector<Section>& sections, LabelSums* labels) {
  sections.clear();
  if (labels != nullptr) *labels = {};
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
    if (header && header->matrix == kLabelsMatrix && labels != nullptr) {
      return TakeLabels(reader, *labels);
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

void AppendLabels(const LabelSums& labels, Bytes& step) {
  if (labels.rows == 0 && labels.skipped_clicks == 0) return;
  step.Put(SectionHeader{.matrix = kLabelsMatrix});
  step.Put(labels);
}

void AddLabels(const LabelSums& labels, pb::LabelTotals& totals) {
  totals.set_rows(totals.rows() + labels.rows);
  totals.set_skipped_clicks(totals.skipped_clicks() + labels.skipped_clicks);
  totals.set_weight(totals.weight() + labels.weight);
  totals.set_labels(totals.labels() + labels.labels);
}

}  // namespace nightjar
