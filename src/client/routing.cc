#include "client/routing.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <numeric>

namespace nightjar {
namespace {

// Divides by multiplying, which is several times quicker than the processor's division.
class Divider {
 public:
  struct Result {
    uint64_t quotient;
    uint32_t remainder;
  };

  explicit Divider(uint32_t divisor) : divisor_(divisor), inverse_(~uint64_t{0} / divisor) {}

  Result operator()(uint64_t value) const {
    const auto estimate = static_cast<uint64_t>((static_cast<__uint128_t>(value) * inverse_) >> 64);
    const uint64_t rest = value - estimate * divisor_;
    const uint64_t short_by = rest >= divisor_;  // The estimate is at most 1 too low.
    return {estimate + short_by, static_cast<uint32_t>(rest - (-short_by & divisor_))};
  }

 private:
  uint64_t divisor_;
  uint64_t inverse_;
};

// A counting sort by ShardOfKey.
template <bool kSparse>
void SortByShard(std::span<const Key> keys, uint32_t shards, RoutedKeys& routed) {
  using WireKey = std::conditional_t<kSparse, uint64_t, uint32_t>;
  const Divider divide(shards);
  const auto locate = [divide](Key key) { return divide(kSparse ? Mix64(key) : key); };

  routed.starts.assign(shards + 1, 0);
  uint32_t* const counts = routed.starts.data() + 1;
  for (const Key key : keys) ++counts[locate(key).remainder];
  std::partial_sum(routed.starts.begin(), routed.starts.end(), routed.starts.begin());

  std::vector<uint32_t> next = routed.starts;
  auto* wire = reinterpret_cast<WireKey*>(routed.wire_keys.Extend(keys.size() * sizeof(WireKey)));
  auto* origins = reinterpret_cast<uint32_t*>(routed.origins.Extend(keys.size() * 4));
  for (uint32_t index = 0; index < keys.size(); ++index) {
    const auto [row, shard] = locate(keys[index]);
    const uint32_t place = next[shard]++;
    wire[place] = static_cast<WireKey>(kSparse ? keys[index] : row);
    origins[place] = index;
  }
}

}  // namespace

absl::StatusOr<std::shared_ptr<const RoutedKeys>> RouteKeys(const pb::JobSpec& job, MatrixId matrix,
                                                            std::span<const Key> keys) {
  NJ_RETURN_IF_ERROR(CheckMatrix(job, matrix));
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
  if (keys.size() > UINT32_MAX)
    return absl::InvalidArgumentError("a key set holds under 2^32 keys");
  auto routed = std::make_shared<RoutedKeys>();
  routed->matrix = matrix;
  routed->key_bytes = KeyBytes(spec);
  if (IsSparse(spec)) {
    SortByShard<true>(keys, job.servers(), *routed);
    return routed;
  }
  const auto beyond = std::ranges::find_if(keys, [rows = spec.rows()](Key k) { return k >= rows; });
  if (beyond != keys.end()) {
    return absl::InvalidArgumentError(absl::StrCat("key ", *beyond, " is beyond the ", spec.rows(),
                                                   " rows of matrix '", spec.name(), "'"));
  }
  SortByShard<false>(keys, job.servers(), *routed);
  return routed;
}

absl::Status CheckMatrix(const pb::JobSpec& job, MatrixId matrix) {
  if (matrix < static_cast<MatrixId>(job.matrices_size())) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat("there is no matrix ", matrix, ": the job has ", job.matrices_size()));
}

absl::Status CheckShape(const pb::JobSpec& job, const RoutedKeys& keys, Encoding encoding,
                        size_t values) {
  const pb::MatrixSpec& spec = job.matrices(static_cast<int>(keys.matrix));
  const bool integer = spec.rule() == pb::MatrixSpec::INTEGER_SUM;
  if (integer != (encoding == Encoding::kInt64)) {
    return absl::InvalidArgumentError(
        absl::StrCat("matrix '", spec.name(), "' holds ", integer ? "64-bit integers" : "floats"));
  }
  if (values != keys.size() * spec.width()) {
    return absl::InvalidArgumentError(absl::StrCat(keys.size(), " keys of matrix '", spec.name(),
                                                   "' have ", keys.size() * spec.width(),
                                                   " values, not ", values));
  }
  return absl::OkStatus();
}

}  // namespace nightjar
