#include "core/protocol/data_frames.h"

#include "core/protocol/embedding_sections.h"
#include "core/protocol/numbered_ids.h"
#include "core/protocol/numbered_rows.h"
#include "core/protocol/packed_rows.h"

namespace nightjar {
namespace {

bool Suits(const pb::MatrixSpec& matrix, SectionKind kind, Encoding encoding) {
  if (matrix.rule() == pb::MatrixSpec::INTEGER_SUM) {
    return kind != SectionKind::kRead ? IsInteger(encoding) : encoding == Encoding::kInt64;
  }
  if (encoding == Encoding::kSquares) {
    return kind == SectionKind::kRead &&
           (matrix.rule() == pb::MatrixSpec::WINDOW_ADAGRAD || IsEmbedding(matrix));
  }
  if (encoding == Encoding::kInt8) return kind != SectionKind::kRead && IsEmbedding(matrix);
  if (encoding == Encoding::kCoarse) return IsEmbedding(matrix);
  return encoding == Encoding::kFloat32 || encoding == Encoding::kBfloat16;
}

std::optional<ByteView> TakeKeys(const pb::JobShape& job, SectionKind kind,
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
  if (header.form != KeyForm::kNumbered || kind != SectionKind::kLoggedStep) return std::nullopt;
  if (!IsEmbedding(matrix)) {
    const auto numbering = ByteReader(reader).Take<NumberingHeader>();
    if (numbering) return reader.TakePadded(NumberedRowsBytes(*numbering, header.count));
  } else if (header.encoding == Encoding::kCoarse) {
    const auto ids = ByteReader(reader).Take<IdNumbering>();
    if (ids && ids->numbered <= header.count) return reader.TakePadded(ids->BytesFor(header.count));
  }
  return std::nullopt;
}

std::optional<ByteView> TakePushedValues(const pb::JobShape& job, const SectionHeader& header,
                                         ByteReader& reader) {
  const pb::MatrixSpec& matrix = job.matrices(header.matrix);
  if (!IsEmbedding(matrix) || header.count == 0) return reader.TakePadded(ValuesSize(job, header));
  ByteReader heads = reader;
  const auto head = heads.Take<EmbeddingHead>();
  if (!head || head->gradients > header.count) return std::nullopt;
  if (header.encoding != Encoding::kCoarse) {
    return reader.TakePadded(EmbeddingPushBytes(matrix, header, head->gradients));
  }
  const auto coarse = heads.Take<CoarseHead>();
  if (!coarse || coarse->large > head->gradients) return std::nullopt;
  return reader.TakePadded(sizeof *head + CoarsePushBytes(CoarseShape::Of(matrix), header.count,
                                                          head->gradients, *coarse));
}

}  // namespace

size_t MostReplyBytes(const pb::JobShape& job, const SectionHeader& section) {
  const pb::MatrixSpec& matrix = job.matrices(section.matrix);
  return (IsEmbedding(matrix) ? MaskBytes(section.count) : 0) +
         PadTo8(section.count * ReplyRowBytes(matrix, section.encoding));
}

absl::Status ParseSections(const pb::JobShape& job, SectionKind kind, ByteView bytes,
                           std::vector<Section>& sections, StepTrailer* trailer) {
  sections.clear();
  if (trailer != nullptr) *trailer = {};
  for (ByteReader reader(bytes); !reader.done();) {
    const auto header = reader.Take<SectionHeader>();
    if (header && header->matrix >= kFirstTrailerSection) {
      NJ_RETURN_IF_ERROR(TakeTrailerSection(*header, reader, trailer));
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
    const size_t head_of_read = ReadHasHead(matrix, header->count) ? sizeof(EmbeddingHead) : 0;
    const auto values =
        is_step ? TakePushedValues(job, *header, reader) : reader.TakePadded(head_of_read);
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

}  // namespace nightjar
