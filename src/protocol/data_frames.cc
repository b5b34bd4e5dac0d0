#include "protocol/data_frames.h"

#include <cmath>

namespace nightjar {
namespace {

bool Suits(const pb::MatrixSpec& matrix, Encoding encoding) {
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM) return encoding == Encoding::kInt64;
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
    if (!Suits(matrix, header->encoding)) {
      return absl::InvalidArgumentError("wrong value type for matrix " + matrix.name());
    }
    const bool is_step = kind == SectionKind::kStep;
    if (is_step && !sections.empty() && sections.back().matrix > header->matrix) {
      return absl::InvalidArgumentError("a step's sections are out of order");
    }
    const auto keys = reader.TakePadded(header->count * KeyBytes(matrix));
    const auto values = reader.TakePadded(is_step ? ValuesSize(job, *header) : 0);
    if (!keys || !values) return absl::InvalidArgumentError("a section is cut short");
    sections.push_back({*header, *keys, *values});
  }
  return absl::OkStatus();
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
