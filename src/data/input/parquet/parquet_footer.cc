#include "data/input/parquet/parquet_footer.h"

#include <absl/strings/str_cat.h>

#include <deque>
#include <mutex>
#include <numeric>

#include "data/input/encode/column_names.h"

namespace nightjar {
namespace {

// The footer's length and the magic bytes end the file.
constexpr uint64_t kFooterEndBytes = 8;

absl::StatusOr<std::string> FetchFooter(const BlobInfo& blob) {
  constexpr uint64_t kTailBytes = 64 << 10;  // Holds most footers.
  const auto last = [&](uint64_t bytes) {
    return ReadBlobRange(blob, blob.size - std::min(blob.size, bytes), blob.size);
  };
  NJ_ASSIGN_OR_RETURN(std::string tail, last(kTailBytes));
  if (tail.ends_with("PARE")) return absl::DataLossError("it is encrypted");
  if (tail.size() < 12 || !tail.ends_with("PAR1")) {
    return absl::DataLossError("it has no footer, so it is truncated or still being written");
  }
  const uint64_t needed =
      LoadUnaligned<uint32_t>(&tail[tail.size() - kFooterEndBytes]) + kFooterEndBytes;
  if (needed > tail.size() && needed <= blob.size) {
    NJ_ASSIGN_OR_RETURN(tail, last(needed));
  }
  if (needed > tail.size()) return absl::DataLossError("its footer is corrupt");
  return tail.substr(tail.size() - needed, needed - kFooterEndBytes);
}

// Of files that were joined, as by `cat`, only the last one's footer is found, and its offsets may
// well fit the first one's pages. The bytes that it does not describe are then the earlier files',
// and a few that some writers leave, so the last file begins at or shortly before `undescribed`.
absl::Status CheckIsOneFile(const BlobInfo& blob, uint64_t undescribed) {
  constexpr uint64_t kMostLeftBytes = 1 << 20;
  constexpr std::string_view kSeam = "PAR1PAR1";
  const uint64_t begin = undescribed - std::min(undescribed, kMostLeftBytes);
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlobRange(blob, begin, undescribed + 4));
  // A footer ends in a zero byte, and is followed by its length.
  for (size_t at = bytes.find(kSeam, 5); at != bytes.npos; at = bytes.find(kSeam, at + 1)) {
    if (bytes[at - 5] == 0 && LoadUnaligned<uint32_t>(&bytes[at - 4]) < begin + at) {
      return absl::DataLossError("it is several files joined into one, so give each by itself");
    }
  }
  return absl::OkStatus();
}

absl::StatusOr<ParquetFooter> DecodeFooter(const BlobInfo& blob) {
  NJ_ASSIGN_OR_RETURN(const std::string bytes, FetchFooter(blob));
  arrow_reader::Message question;
  question.Begin(arrow_reader::Topic::kFooter);
  question.PutArray(bytes);
  arrow_reader::Message answer;
  NJ_RETURN_IF_ERROR(ArrowClient().Ask(question, answer));
  ParquetFooter footer;
  const auto take = [&]<typename T>(std::vector<T>& values) {
    const std::span<const T> given = answer.TakeArray<T>();
    values.assign(given.begin(), given.end());
  };
  take(footer.group_ends);
  std::partial_sum(footer.group_ends.begin(), footer.group_ends.end(), footer.group_ends.begin());
  take(footer.types);
  take(footer.stored);
  take(footer.chunks);
  const auto described_end = answer.Take<uint64_t>();
  const uint64_t footer_begin = blob.size - kFooterEndBytes - bytes.size();
  if (described_end < footer_begin) {
    NJ_RETURN_IF_ERROR(CheckIsOneFile(blob, footer_begin - described_end));
  }
  while (footer.names.size() < footer.types.size()) {
    footer.names.push_back(NameInUtf8(std::string(answer.TakeText())));
  }
  return footer;
}

}  // namespace

absl::StatusOr<std::shared_ptr<const ParquetFooter>> ReadParquetFooter(const BlobInfo& blob) {
  constexpr size_t kKeptFooters = 64;
  using Kept = std::deque<std::pair<std::string, std::shared_ptr<const ParquetFooter>>>;
  static std::mutex mutex;
  static Kept& kept = *new Kept;  // Threads may outlive main.
  const std::string version = absl::StrCat(blob.size, " ", blob.version, " ", blob.url);
  std::unique_lock lock(mutex);
  for (const auto& [known, footer] : kept) {
    if (known == version) return footer;
  }
  lock.unlock();
  NJ_ASSIGN_OR_RETURN(ParquetFooter footer, DecodeFooter(blob));
  lock.lock();
  if (kept.size() == kKeptFooters) kept.pop_back();
  return kept.emplace_front(version, std::make_shared<ParquetFooter>(std::move(footer))).second;
}

}  // namespace nightjar
