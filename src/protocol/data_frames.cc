#include "protocol/data_frames.h"

namespace nightjar {
namespace {

bool Suits(const pb::MatrixSpec& matrix, Encoding encoding) {
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM) return encoding == Encoding::kInt64;
  return encoding == Encoding::kFloat32 || encoding == Encoding::kBfloat16;
}

}  // namespace

absl::Status ParseSections(const pb::JobSpec& job, SectionKind kind, ByteView bytes,
                           std::vector<Section>& sections) {
  sections.clear();
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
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

}  // namespace nightjar
