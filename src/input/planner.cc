#include "input/planner.h"

#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <numbers>
#include <numeric>

#include "blob/parallel.h"
#include "input/decompress.h"

namespace nightjar {
namespace {

constexpr uint64_t kSplitsPerWorker = 16;  // Enough for a slow machine to take fewer.
constexpr uint64_t kMinSplitBytes = 32 << 10;
constexpr uint64_t kMaxSplitBytes = 32 << 20;
constexpr uint64_t kMaxSplits = 100'000;
constexpr uint64_t kFileCostBytes = 4 << 10;  // Opening a file takes as long as reading this.
constexpr uint64_t kInterleavedPieces = 16;
constexpr uint64_t kArchivePieces = 64;  // In all, when archives must be cut to be interleaved.

uint64_t DivideUp(uint64_t a, uint64_t b) { return (a + b - 1) / b; }

uint64_t SplitBytes(const InputSurvey& survey, uint32_t workers) {
  const uint64_t total = survey.text_bytes() + survey.files.size() * kFileCostBytes;
  const uint64_t share = total / (std::max(workers, 1U) * kSplitsPerWorker);
  return std::max(std::clamp(share, kMinSplitBytes, kMaxSplitBytes), DivideUp(total, kMaxSplits));
}

// Cuts each file into equal pieces of about `piece_bytes`.
absl::StatusOr<std::vector<pb::Piece>> CutPieces(const InputSurvey& survey, uint64_t piece_bytes,
                                                 uint64_t archive_pieces) {
  std::vector<FileText> texts = survey.texts;
  const auto pieces_of = [&](const BlobInfo& file, const FileText& text) {
    const uint64_t count = std::max<uint64_t>((text.bytes + piece_bytes / 2) / piece_bytes, 1);
    if (text.storage == FileText::kUnknown && text.bytes > file.size) return uint64_t{1};
    if (text.storage != FileText::kCompressed) return count;
    return text.bytes > kMaxCutArchiveBytes ? 1 : std::min(count, archive_pieces);
  };
  NJ_RETURN_IF_ERROR(ForEachInParallel(texts.size(), [&](size_t index) -> absl::Status {
    FileText& text = texts[index];
    if (text.storage == FileText::kUnknown && pieces_of(survey.files[index], text) > 1) {
      NJ_ASSIGN_OR_RETURN(const TextStream stream, OpenText(survey.files[index], 0));
      text.storage = stream.compressed ? FileText::kCompressed : FileText::kPlain;
      if (!stream.compressed) text.bytes = survey.files[index].size;
    }
    // The last piece would get an estimate's whole error, and in sorted input it has one label.
    if (text.storage == FileText::kCompressed && pieces_of(survey.files[index], text) > 1) {
      NJ_ASSIGN_OR_RETURN(text.bytes, CountText(survey.files[index]));
    }
    return absl::OkStatus();
  }));
  std::vector<pb::Piece> pieces;
  for (size_t index = 0; index < texts.size(); ++index) {
    const FileText& text = texts[index];
    const uint64_t bytes = DivideUp(text.bytes, pieces_of(survey.files[index], text));
    for (uint64_t begin = 0; begin < text.bytes; begin += bytes) {
      pieces.emplace_back(text.Cut(survey.files[index], begin, begin + bytes))
          .set_text_bytes(bytes);
    }
  }
  return pieces;
}

// The most text that resuming in this split passes over.
uint64_t SeekBytes(const pb::Split& split) {
  uint64_t bytes = 0;
  for (const pb::Piece& piece : split.pieces()) {
    bytes += piece.text_bytes() + (piece.compressed() ? piece.begin() : 0);
  }
  return bytes;
}

absl::Status CheckArchiveSizes(const InputSurvey& survey) {
  for (size_t index = 0; index < survey.files.size(); ++index) {
    FileText text = survey.texts[index];
    // A guess from other files must not refuse this one, nor let a large one through.
    if (text.storage == FileText::kUnknown && text.bytes > kMaxSeekBytes / 2) {
      NJ_ASSIGN_OR_RETURN(text, MeasureText(survey.files[index]));
    }
    if (text.storage != FileText::kCompressed || text.bytes <= kMaxSeekBytes) continue;
    return absl::InvalidArgumentError(absl::StrFormat(
        "the archive %s holds about %.1f GiB of text, and the limit is %d GiB, because a worker "
        "that takes over must decompress it from its start. Decompress it, or cut it into smaller "
        "archives. If it has no header and no newlines inside quotes: "
        "zstd -dc ARCHIVE | split -C 500M --filter 'zstd -o $FILE.zst' - part-",
        survey.files[index].url, static_cast<double>(text.bytes) / (1 << 30), kMaxSeekBytes >> 30));
  }
  return absl::OkStatus();
}

// Steps through the pieces by the golden ratio, so that every stretch of the new order draws
// evenly on the whole input.
std::vector<pb::Split> DealPieces(const std::vector<pb::Piece>& pieces, uint64_t in_a_split) {
  const size_t count = pieces.size();
  auto stride = static_cast<size_t>(static_cast<double>(count) / std::numbers::phi);
  while (std::gcd(stride, count) != 1) ++stride;
  std::vector<pb::Split> splits(DivideUp(count, in_a_split));
  for (size_t index = 0; index < count; ++index) {
    pb::Split& split = splits[index * splits.size() / count];
    split.set_interleaved(true);
    *split.add_pieces() = pieces[index * stride % count];
  }
  return splits;
}

absl::StatusOr<std::vector<pb::Split>> InterleaveSplits(const InputSurvey& survey,
                                                        uint32_t workers) {
  // A split's share of clicks can be off by a whole piece, so the bias must average over many.
  const uint64_t split_bytes = SplitBytes(survey, std::max(workers, 16U));
  const uint64_t piece_bytes =
      std::max(split_bytes / kInterleavedPieces, DivideUp(survey.text_bytes(), kMaxSplits));
  const uint64_t archive_pieces = DivideUp(kArchivePieces, survey.files.size());
  NJ_ASSIGN_OR_RETURN(auto pieces, CutPieces(survey, piece_bytes, archive_pieces));
  const auto too_deep = [](const pb::Split& split) { return SeekBytes(split) > kMaxSeekBytes; };
  for (uint64_t in_a_split = kInterleavedPieces;; --in_a_split) {
    std::vector<pb::Split> splits = DealPieces(pieces, in_a_split);
    if (in_a_split == 1 || std::ranges::none_of(splits, too_deep)) return splits;
  }
}

}  // namespace

absl::StatusOr<std::vector<pb::Split>> CutSplits(const InputSurvey& survey, uint32_t workers,
                                                 uint64_t archive_pieces) {
  const uint64_t split_bytes = SplitBytes(survey, workers);
  NJ_ASSIGN_OR_RETURN(auto pieces, CutPieces(survey, split_bytes, archive_pieces));
  std::vector<pb::Split> splits;
  uint64_t filled = 0;
  for (pb::Piece& piece : pieces) {
    const uint64_t cost = piece.text_bytes() + kFileCostBytes;
    if (splits.empty() || filled + cost > split_bytes) {
      splits.emplace_back();
      filled = 0;
    }
    *splits.back().add_pieces() = std::move(piece);
    filled += cost;
  }
  return splits;
}

absl::StatusOr<pb::InputPlan> PlanInput(const InputSurvey& train, const InputSurvey& eval,
                                        uint32_t workers, uint32_t epochs) {
  NJ_RETURN_IF_ERROR(CheckArchiveSizes(train));
  // With fewer splits than workers, the epochs would run side by side and count as one.
  const uint64_t wanted =
      DivideUp(2 * uint64_t{workers} - 1, std::max<size_t>(train.files.size(), 1));
  const uint64_t archive_pieces = epochs > 1 ? std::min(wanted, kArchivePieces) : 1;
  NJ_ASSIGN_OR_RETURN(auto train_splits, train.sorted_by_label
                                             ? InterleaveSplits(train, workers)
                                             : CutSplits(train, workers, archive_pieces));
  NJ_ASSIGN_OR_RETURN(auto eval_splits, CutSplits(eval, workers));
  pb::InputPlan plan;
  for (pb::Split& split : train_splits) *plan.add_train() = std::move(split);
  for (pb::Split& split : eval_splits) *plan.add_eval() = std::move(split);
  plan.set_estimated_rows(train.estimated_rows);
  return plan;
}

std::vector<BlobInfo> PlannedFiles(const pb::InputPlan& plan) {
  std::vector<BlobInfo> files;
  for (const auto* splits : {&plan.train(), &plan.eval()}) {
    for (const pb::Split& split : *splits) {
      for (const pb::Piece& piece : split.pieces()) {
        if (piece.begin() == 0)
          files.push_back({piece.url(), piece.file_size(), piece.file_version()});
      }
    }
  }
  return files;
}

pb::Split WholeFiles(std::span<const BlobInfo> files) {
  pb::Split split;
  for (const BlobInfo& file : files) *split.add_pieces() = FileText{}.Cut(file, 0, UINT64_MAX);
  return split;
}

}  // namespace nightjar
