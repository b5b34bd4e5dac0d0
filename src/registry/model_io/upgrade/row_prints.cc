#include "registry/model_io/upgrade/row_prints.h"

#include <mutex>

#include "base/numbers.h"
#include "io/blob/parallel.h"
#include "registry/model_io/upgrade/row_hashes.h"
#include "registry/model_io/upgrade/stored_prints.h"

namespace nightjar::upgrade {
namespace {

constexpr uint64_t kLeastBytesOfFile = 32 << 10;
constexpr uint64_t kSampledBytes = 16 << 20;   // Of a night that is not read whole.
constexpr uint64_t kRowGroupBytes = 32 << 20;  // What a look into a large Parquet file may fetch.
constexpr size_t kSketchRows = 2048;

// The rows of a file so far. Only those that differ from the row before show which file it is.
class Body {
 public:
  void Add(RowHash row) {
    hash_ = Mix64(hash_) + row.hash;
    ++rows_;
    if (std::exchange(last_, row.hash) == row.hash) return;
    ++varied_rows_;
    varied_bytes_ += row.bytes;
  }

  uint64_t hash() const { return hash_; }
  uint64_t rows() const { return rows_; }
  // Quiet hours can have the same few rows by chance.
  bool is_distinctive() const { return varied_rows_ >= 8 && varied_bytes_ >= 128; }
  bool has_head() const {
    return (varied_rows_ >= 64 && varied_bytes_ >= 1024) || varied_bytes_ >= kLeastBytesOfFile / 2;
  }

 private:
  uint64_t hash_ = 1;
  uint64_t rows_ = 0;
  uint64_t last_ = 0;
  uint64_t varied_rows_ = 0;
  uint64_t varied_bytes_ = 0;
};

// The lowest hashes, with any repeats. Two nights that have a row both keep it, or neither does.
class Sketch {
 public:
  void Add(uint64_t hash) {
    sum_ += hash;
    Offer(hash);
  }

  void Merge(const Sketch& other) {
    sum_ += other.sum_;
    for (const uint64_t hash : other.lowest_) Offer(hash);
  }

  uint64_t sum() const { return sum_; }

  // Empty unless the rows nearly all differ, which shows that new ones would not match by chance.
  std::vector<uint64_t> Finish() && {
    constexpr size_t kFewestRows = 200;
    std::ranges::sort(lowest_);
    lowest_.resize(std::min(lowest_.size(), kSketchRows));
    const size_t all = lowest_.size();
    lowest_.erase(std::unique(lowest_.begin(), lowest_.end()), lowest_.end());
    if (all < kFewestRows || 100 * lowest_.size() < 95 * all) lowest_.clear();
    return std::move(lowest_);
  }

 private:
  void Offer(uint64_t hash) {
    if (hash >= bound_) return;
    lowest_.push_back(hash);
    if (lowest_.size() < 2 * kSketchRows) return;
    std::ranges::nth_element(lowest_, lowest_.begin() + kSketchRows);
    bound_ = lowest_[kSketchRows];
    lowest_.resize(kSketchRows);
  }

  std::vector<uint64_t> lowest_;
  uint64_t bound_ = UINT64_MAX;
  uint64_t sum_ = 0;
};

struct FilePrint {
  uint64_t head = 0;
  uint64_t body = 0;
  uint64_t rows = 0;
};

absl::StatusOr<FilePrint> ReadPrint(RowHashes& rows, Sketch& sketch, Sketch& runs) {
  constexpr uint64_t kRunRows = 32;
  FilePrint print;
  uint64_t run = 0;
  Body body;
  while (true) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowHash> row, rows.Next());
    if (!row) break;
    body.Add(*row);
    sketch.Add(row->hash);
    run = (run << 64 / kRunRows) + row->hash;  // Older rows are shifted out.
    if (body.rows() >= kRunRows) runs.Add(Mix64(run));
    if (print.head == 0 && body.has_head()) print.head = body.hash();
  }
  print.rows = body.rows();
  if (rows.saw_all()) print.body = body.hash();
  if (rows.saw_all() && print.head == 0 && body.is_distinctive()) print.head = body.hash();
  return print;
}

// The share of the smaller of two sketched sets that is in the other. 0 if it is too few to tell.
using Sketched = google::protobuf::RepeatedField<uint64_t>;
double SharedPart(const Sketched& a, const Sketched& b) {
  constexpr size_t kFewestShared = 10;
  std::vector<uint64_t> both;
  std::ranges::set_intersection(a, b, std::back_inserter(both));
  if (both.size() < kFewestShared) return 0;
  // Up to the lower of their last hashes, both sketches have all of their sets.
  const uint64_t bound = std::min(*a.rbegin(), *b.rbegin());
  const auto count = [bound](const Sketched& sketch) {
    return std::ranges::upper_bound(sketch, bound) - sketch.begin();
  };
  return static_cast<double>(both.size()) / static_cast<double>(std::min(count(a), count(b)));
}

}  // namespace

absl::Status FingerprintRows(std::span<const BlobInfo> files, const pb::InputSpec& spec,
                             std::optional<uint64_t> whole_bytes, pb::TrainedNight& night) {
  uint64_t stored = 1;
  uint64_t row_groups = 0;
  for (const BlobInfo& file : files) {
    stored += file.size;
    row_groups += std::min(file.size, kRowGroupBytes);
  }
  // With room for files that are compressed better than the rest.
  const double text_per_byte = static_cast<double>(whole_bytes ? 4 * *whole_bytes : kSampledBytes) /
                               static_cast<double>(stored);
  // An even sample of such costly files is enough to know the night again.
  const size_t parquet_stride = whole_bytes ? 1 : row_groups / kMostComparedBytes + 1;

  std::vector<FilePrint> prints(files.size());
  Sketch sketch;
  Sketch runs;
  std::mutex mutex;
  const auto read = [&](size_t index) -> absl::Status {
    const BlobInfo& file = files[index];
    const bool skips_parquet = index % parquet_stride != 0;
    if (skips_parquet && file.url.ends_with(".parquet")) return absl::OkStatus();
    const auto bytes = static_cast<uint64_t>(static_cast<double>(file.size) * text_per_byte);
    NJ_ASSIGN_OR_RETURN(RowHashes rows, RowHashes::Open(spec, file, kLeastBytesOfFile + bytes));
    if (skips_parquet && rows.is_parquet()) return absl::OkStatus();
    Sketch of_file;
    Sketch runs_of_file;
    NJ_ASSIGN_OR_RETURN(prints[index], ReadPrint(rows, of_file, runs_of_file));
    const std::scoped_lock lock(mutex);
    sketch.Merge(of_file);
    runs.Merge(runs_of_file);
    return absl::OkStatus();
  };
  const auto url = [&](size_t index) -> std::string_view { return files[index].url; };
  NJ_RETURN_IF_ERROR(ForEachUrlInParallel(files.size(), url, [&](size_t index) {
    const absl::Status status = read(index);
    return IsTransient(status) ? status : absl::OkStatus();
  }));

  uint64_t bodies = 0;
  for (const FilePrint& print : prints) {
    night.add_old_heads(print.head);
    night.add_old_bodies(print.body);
    night.add_old_rows(print.rows);
    bodies += print.rows > 0 ? print.body : 0;
  }
  const uint64_t in_any_order = sketch.sum();
  for (const uint64_t hash : std::move(sketch).Finish()) night.add_old_sketch(hash);
  for (const uint64_t hash : std::move(runs).Finish()) night.add_old_run_sketch(hash);
  // Where rows recur, two nights may have the same ones by chance, but not in the same order.
  if (std::ranges::count(night.old_bodies(), 0) == 0) {
    night.set_old_all_rows(night.old_sketch().empty() ? bodies : in_any_order);
  }
  return absl::OkStatus();
}

absl::StatusOr<bool> Extends(const BlobInfo& file, const pb::InputSpec& spec,
                             const pb::TrainedNight& earlier, int index) {
  NJ_ASSIGN_OR_RETURN(RowHashes rows, RowHashes::Open(spec, file, 8 * kMostComparedBytes));
  Body body;
  while (body.rows() < earlier.old_rows(index)) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowHash> row, rows.Next());
    if (!row) return false;
    body.Add(*row);
  }
  return body.hash() == earlier.old_bodies(index);
}

absl::StatusOr<bool> IsCopy(const BlobInfo& a, const BlobInfo& b, const pb::InputSpec& spec) {
  NJ_ASSIGN_OR_RETURN(RowHashes rows_a, RowHashes::Open(spec, a, kSampledBytes));
  NJ_ASSIGN_OR_RETURN(RowHashes rows_b, RowHashes::Open(spec, b, kSampledBytes));
  for (Body shared;;) {
    NJ_ASSIGN_OR_RETURN(const std::optional<RowHash> row_a, rows_a.Next());
    NJ_ASSIGN_OR_RETURN(const std::optional<RowHash> row_b, rows_b.Next());
    if (!row_a || !row_b) return shared.is_distinctive();
    if (row_a->hash != row_b->hash) return false;
    shared.Add(*row_a);
  }
}

// Logs of totals have many of the same rows every night, but hardly in long runs.
bool SharesRows(const pb::TrainedNight& a, const pb::TrainedNight& b) {
  return SharedPart(a.old_sketch(), b.old_sketch()) >= 0.9 ||
         SharedPart(a.old_run_sketch(), b.old_run_sketch()) >= 0.2;
}

}  // namespace nightjar::upgrade
