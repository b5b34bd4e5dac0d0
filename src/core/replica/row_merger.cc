#include "core/replica/row_merger.h"

#include "base/time_spent.h"
#include "core/table/arithmetic.h"
#include "core/table/row_kernels.h"

namespace nightjar {
namespace {

// Where summing does not pay, this many sections pass for each that was tried.
constexpr size_t kSkippedForEachTried = 16;
// With the largest step beside them, the sums must still fit in a frame.
constexpr size_t kMostHeldBytes = size_t{16} << 20;

// Summing pays if it leaves no more than this share of the rows. Narrow ones are cheap to
// replicate.
size_t MostPercentLeft(const pb::MatrixSpec& matrix) { return RowBytes(matrix) < 16 ? 30 : 80; }

template <typename From, typename To>
void ConvertAll(ByteView from, Bytes& to) {
  const auto numbers = AsSpan<From>(from);
  to.Resize(0);
  std::ranges::transform(numbers, reinterpret_cast<To*>(to.Extend(numbers.size() * sizeof(To))),
                         [](From number) { return static_cast<To>(number); });
}

bool FitIn32Bits(ByteView integers) {
  int64_t lost = 0;
  for (const int64_t value : AsSpan<int64_t>(integers)) lost |= value ^ static_cast<int32_t>(value);
  return lost == 0;
}

}  // namespace

bool RowMerger::Take(const Section& section, bool bytes_are_dear) {
  // A lone worker's sums stay the same from run to run. Sums of bfloat16 would be twice as long, or
  // rounded again.
  if (section.count < least_keys_ || job_.workers() == 1 ||
      section.encoding == Encoding::kBfloat16) {
    return false;
  }
  const pb::MatrixSpec& matrix = job_.matrices(section.matrix);
  // A window that counts steps instead of rows would count the sums as one.
  if (job_.window_rows() == 0 && (!bytes_are_dear || TakesGradients(matrix))) return false;
  if (IsEmbedding(matrix)) return false;  // Each of its pushes is an update of its own.
  const size_t sum_bytes = KeyBytes(matrix) + RowBytes(matrix);
  if (bytes_ + section.count * sum_bytes > kMostHeldBytes) return false;
  Sums& sums = matrices_.try_emplace(section.matrix, RowBytes(matrix)).first->second;
  if (sums.sections_to_skip > 0 && !bytes_are_dear) {
    --sums.sections_to_skip;
    return false;
  }
  const Spending spending(Activity::kMerging);
  const size_t known = sums.rows.size();
  const auto add_all = [&](auto keys) {
    sums.rows.ForEachSearch(keys.first(section.count), KeyIndex::Search::kMostKeys,
                            RowBytes(matrix),
                            [&](KeyIndex::Search& search) { Add(section, search, sums); });
  };
  IsSparse(matrix) ? add_all(AsSpan<Key>(section.keys)) : add_all(AsSpan<uint32_t>(section.keys));
  sums.pushes += section.count;
  ++sums.sections;
  sums.has_int64 |= section.encoding == Encoding::kInt64;
  bytes_ += (sums.rows.size() - known) * sum_bytes;
  has_gradients_ |= TakesGradients(matrix);
  return true;
}

void RowMerger::Add(const Section& section, KeyIndex::Search& search, Sums& sums) const {
  sums.rows.FindOrAdd(search);
  const size_t width = job_.matrices(section.matrix).width();
  char* rows[KeyIndex::Search::kMostKeys];
  for (size_t i = 0; i < search.count; ++i) rows[i] = sums.rows.RowAt(search.places[i]);
  const ScatteredRows to{{rows, search.count}};
  const char* pushed = section.values.data() + search.first * width * ValueBytes(section.encoding);
  if (IsInteger(section.encoding)) return AddToRows(section.encoding, pushed, width, to);
  AddToRows(reinterpret_cast<const float*>(pushed), width, kLargestValue, to);
}

void RowMerger::MoveTo(Weights& weights, Bytes& out) {
  const Spending spending(Activity::kMerging);
  out.Reserve(out.size() + bytes_ + bytes_ / 2);
  for (auto& [matrix, sums] : matrices_) {
    if (sums.pushes == 0) continue;
    Section section = SectionOf(matrix, sums);
    weights.Number(section, numbers_);
    AppendSection(section, out);
    if ((sums.sections > 1 || !expects_bursts_) &&
        100 * sums.rows.size() > MostPercentLeft(job_.matrices(matrix)) * sums.pushes) {
      sums.sections_to_skip = kSkippedForEachTried * sums.sections;
    }
    std::memset(sums.rows.RowAt(0), 0, sums.rows.size() * RowBytes(job_.matrices(matrix)));
    sums.rows.Truncate(0);
    sums.pushes = sums.sections = 0;
    sums.has_int64 = false;
  }
  bytes_ = 0;
  has_gradients_ = false;
}

Section RowMerger::SectionOf(uint16_t matrix, const Sums& sums) {
  const pb::MatrixSpec& spec = job_.matrices(matrix);
  Section section{{.count = static_cast<uint32_t>(sums.rows.size()), .matrix = matrix}};
  section.keys = AsBytes(sums.rows.keys());
  if (!IsSparse(spec)) {
    ConvertAll<Key, uint32_t>(section.keys, keys_);
    section.keys = keys_.view();
  }
  section.values = {sums.rows.RowAt(0), section.count * RowBytes(spec)};
  if (spec.rule() != pb::MatrixSpec::INTEGER_SUM) return section;
  section.encoding = Encoding::kInt64;
  if (sums.has_int64 || !FitIn32Bits(section.values)) return section;
  ConvertAll<int64_t, int32_t>(section.values, narrow_);
  section.encoding = Encoding::kInt32;
  section.values = narrow_.view();
  return section;
}

}  // namespace nightjar
