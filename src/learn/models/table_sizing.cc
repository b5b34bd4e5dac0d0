#include "learn/models/table_sizing.h"

#include <absl/time/civil_time.h>
#include <absl/time/clock.h>

#include <bit>
#include <cmath>
#include <numeric>
#include <optional>
#include <regex>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/column_names.h"
#include "registry/model_io/features.h"
#include "registry/model_io/heirs.h"
#include "registry/model_io/table_size.h"

namespace nightjar {
namespace {

constexpr uint64_t kLeastWeights = uint64_t{1} << 20;
constexpr uint32_t kDefaultExpiry = 30;
constexpr uint64_t kCheapWeights = uint64_t{1} << 25;
constexpr uint32_t kMostDoublings = 3;  // In one night: each also doubles the model's files.

uint64_t AffordableWeights(const ModelRequest& request, uint32_t replicas) {
  constexpr uint64_t kBytesPerWeight = 10;
  return request.memory_bytes / 4 / kBytesPerWeight / replicas;
}

uint64_t TotalWeights(const pb::JobSpec& job) {
  uint64_t weights = 0;
  for (const pb::MatrixSpec& matrix : job.matrices()) weights += matrix.rows();
  return weights;
}

// Models from before growth do not say. Their default size was a power of two.
bool HadDefaultSize(const pb::JobSpec& previous, const pb::MatrixSpec& matrix) {
  if (matrix.expire_after() > 0) return matrix.grows();
  const uint64_t weights = TotalWeights(previous);
  return weights >= kLeastWeights && std::has_single_bit(weights);
}

// A new id that collides starts from another's weight, and with its slowed rate. So a table is kept
// emptier while room is cheap.
double TooFull(uint64_t weights) { return 3 * weights < 2 * kCheapWeights ? 0.15 : 0.4; }

// For each of the previous model's matrices: enough for the features that it holds, and within a
// factor of two of what a cold start on tonight's input would choose. The fullest go first, in case
// the memory does not suffice for all.
std::vector<uint32_t> NeededDoublings(const ModelRequest& request, uint32_t replicas) {
  const auto& matrices = request.previous->matrices();
  std::vector<int> fullest_first(matrices.size());
  std::iota(fullest_first.begin(), fullest_first.end(), 0);
  std::ranges::stable_sort(fullest_first, std::greater(),
                           [&](int i) { return matrices[i].fullness(); });
  std::vector<uint32_t> doublings(matrices.size());
  const uint64_t old_weights = TotalWeights(*request.previous);
  uint64_t weights = old_weights;
  for (uint32_t round = 0; round < kMostDoublings; ++round) {
    const bool outgrown = 3 * weights < DefaultWeights(request, replicas);
    const double too_full = TooFull(weights);
    for (const int i : fullest_first) {
      const double fullness = matrices[i].fullness();
      const double load = -std::log1p(-fullness) / (1 << doublings[i]);  // Features a weight.
      const bool crowded = fullness > TooFull(old_weights) && load > 0.75 * too_full;
      const uint64_t grown = weights + (matrices[i].rows() << doublings[i]);
      if (!(crowded || outgrown) || grown > AffordableWeights(request, replicas)) continue;
      weights = grown;
      ++doublings[i];
    }
  }
  return doublings;
}

// A size that the user names is taken for the old one or a doubling of it, if it is as good as.
uint64_t NearestDoubling(uint64_t old_rows, uint64_t rows) {
  const double ratio = static_cast<double>(rows) / static_cast<double>(old_rows);
  const double doublings = std::round(std::log2(ratio));
  const bool near = doublings >= 0 && std::abs(ratio / std::exp2(doublings) - 1) < 0.01;
  return near ? DoubledRows(old_rows, static_cast<uint32_t>(doublings)) : rows;
}

// Days are written as YYYYMMDD.
uint32_t DayNumber(absl::CivilDay day) {
  return static_cast<uint32_t>(day.year() * 10'000 + int64_t{day.month()} * 100 + day.day());
}

// Time zones and wrong clocks do not explain a date that is so far ahead.
bool IsFarAhead(uint32_t day, uint32_t of) {
  constexpr int kWeek = 7;
  const auto number = static_cast<int>(of);
  const absl::CivilDay start(number / 10'000, number / 100 % 100, number % 100);
  return day > DayNumber(start + kWeek);
}

// Hourly jobs must not age the weights by the hour, whereas a backfill has many days in one. A
// run's number may read as a date too, so one in the future counts only if the path has no other.
uint32_t DayOf(const InputSurvey& input, uint32_t today) {
  const std::regex date(R"(\D(20\d\d)(?:[-/_]|/month=)?(0[1-9]|1[0-2])(?:[-/_]|/day=)?([0-3]\d))");
  const std::string url = input.files.empty() ? "" : PathAsNamed(input.files.back().url);
  std::optional<uint32_t> chosen;
  for (std::sregex_iterator found(url.begin(), url.end(), date), end; found != end; ++found) {
    const uint32_t day = std::stoi(found->format("$1$2$3"));
    if (!chosen || !IsFarAhead(day, today) || IsFarAhead(*chosen, today)) chosen = day;
  }
  return chosen.value_or(today);
}

// Late hours, or folders of two time zones, go back and forth between dates, so the latest is kept.
// But one that lies far in the future was a mistake, and would stop expiry until then.
uint32_t LatestDay(const ModelRequest& request) {
  const uint32_t today = DayNumber(absl::ToCivilDay(absl::Now(), absl::UTCTimeZone()));
  const uint32_t day = DayOf(request.input, today);
  const uint32_t before =
      request.previous == nullptr
          ? 0
          : std::ranges::max_element(request.previous->matrices(), {}, &pb::MatrixSpec::day)->day();
  return IsFarAhead(before, std::max(day, today)) ? day : std::max(day, before);
}

}  // namespace

// Distinct features grow about as the root of the input. Most are too rare to mind a collision.
uint64_t DefaultWeights(const ModelRequest& request, uint32_t replicas) {
  const InputSurvey& input = request.input;
  constexpr int kColumnsInCross = 16;  // It has far more values than a column.
  const int plain = PlainColumns(input.spec);
  const size_t per_row = plain + kColumnsInCross * (input.spec.columns_size() - plain) +
                         input.sample.features.size() / std::max<size_t>(input.sample.size(), 1);
  const double entries = static_cast<double>(input.estimated_rows) * static_cast<double>(per_row);
  const uint64_t wanted = std::bit_ceil(static_cast<uint64_t>(512 * std::sqrt(entries)));
  return std::max(std::min(wanted, AffordableWeights(request, replicas)), kLeastWeights);
}

void SetExpiry(const ModelRequest& request, pb::MatrixSpec& matrix) {
  const uint32_t inherited = request.previous ? request.previous->matrices(0).expire_after() : 0;
  matrix.set_expire_after(
      request.options.expire_after.value_or(inherited > 0 ? inherited : kDefaultExpiry));
  matrix.set_day(LatestDay(request));
}

void SettleAges(const ModelRequest& request, pb::JobSpec& job) {
  const uint32_t day = LatestDay(request);
  for (pb::MatrixSpec& matrix : *job.mutable_matrices()) {
    if (!HasStamps(matrix)) continue;
    matrix.set_day(day);
    matrix.set_age(1);
  }
  if (request.previous == nullptr) return;
  const std::vector<int> heirs = Heirs(*request.previous, job);
  for (auto heir = heirs.begin(); const pb::MatrixSpec& old : request.previous->matrices()) {
    if (const int matrix = *heir++;
        matrix != kNoHeir && HasStamps(old) && HasStamps(job.matrices(matrix))) {
      // Nothing stamps the rows of a module's frozen table, so they must not age.
      const bool frozen =
          matrix < job.module().tables_size() && job.module().tables(matrix).frozen();
      job.mutable_matrices(matrix)->set_age(old.age() + (day > old.day() && !frozen ? 1 : 0));
    }
  }
}

void RenewTable(const ModelRequest& request, pb::JobSpec& job) {
  const ModelChoices& options = request.options;
  const pb::JobSpec* previous = request.previous;
  const uint32_t day = LatestDay(request);
  const std::vector<uint32_t> needed =
      previous == nullptr ? std::vector<uint32_t>() : NeededDoublings(request, job.replicas());
  for (int i = 0; i < job.matrices_size(); ++i) {
    pb::MatrixSpec& matrix = *job.mutable_matrices(i);
    matrix.set_day(day);
    // Factors expire together with the linear weights, which come first.
    if (i >= LinearMatrices(job)) matrix.set_expire_after(job.matrices(0).expire_after());
    if (!IsPacked(matrix)) continue;
    const MatrixOptions* table = options.TableOf(matrix);
    const bool sized = options.weights || (table != nullptr && table->size);
    matrix.set_grows(!sized);
    matrix.set_expire_after(options.expire_after.value_or(kDefaultExpiry));
    if (previous == nullptr) continue;
    if (i >= LinearMatrices(*previous)) {
      matrix.set_expire_after(job.matrices(0).expire_after());
      continue;
    }
    const pb::MatrixSpec& old = previous->matrices(i);
    if (!IsPacked(old)) continue;  // Refused later.
    if (!options.expire_after && old.expire_after() > 0)
      matrix.set_expire_after(old.expire_after());
    matrix.set_grows(!sized && HadDefaultSize(*previous, old));
    const uint32_t doublings = matrix.grows() ? needed[i] : 0;
    matrix.set_rows(sized ? NearestDoubling(old.rows(), matrix.rows())
                          : DoubledRows(old.rows(), doublings));
  }
}

}  // namespace nightjar
