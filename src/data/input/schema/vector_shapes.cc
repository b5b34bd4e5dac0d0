#include "data/input/schema/vector_shapes.h"

#include <absl/strings/str_cat.h>

#include <cmath>
#include <map>
#include <set>

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/values.h"

namespace nightjar {
namespace {

struct SampledVectors {
  size_t width = 0;
  std::vector<float> numbers;  // Of the vectors that have this width, end to end.
  size_t misfits = 0;          // All other values that are not empty.
};

// Gives up, with a width of 0, at over `most_unreadable` values that are no lists of numbers.
SampledVectors ReadSampledVectors(std::span<const std::string> values, size_t most_unreadable) {
  std::map<size_t, std::vector<float>> by_width;
  size_t present = 0;
  size_t unreadable = 0;
  for (std::vector<float> numbers; const std::string& text : values) {
    const bool is_readable = ReadVector(text, numbers);
    if (is_readable && std::ranges::all_of(numbers, [](float x) { return std::isnan(x); }))
      continue;
    ++present;
    if (is_readable) {
      std::ranges::copy(numbers, std::back_inserter(by_width[numbers.size()]));
    } else if (++unreadable > most_unreadable) {
      return {};
    }
  }
  if (by_width.empty()) return {.misfits = present};
  const auto count_of = [](const auto& entry) { return entry.second.size() / entry.first; };
  const auto commonest = std::ranges::max_element(by_width, {}, count_of);
  const size_t misfits = present - count_of(*commonest);
  return {commonest->first, std::move(commonest->second), misfits};
}

// A mean and a deviation, with the `cut` furthest numbers on either side moved in to the others.
std::pair<double, double> MomentsOfSorted(std::span<const float> sorted, size_t cut) {
  const auto mean_of = [&](auto term) {
    double sum = 0;
    for (const float number : sorted)
      sum += term(double{std::clamp(number, sorted[cut], sorted[sorted.size() - 1 - cut])});
    return sum / static_cast<double>(sorted.size());
  };
  const double mean = mean_of([](double number) { return number; });
  return {mean, std::sqrt(mean_of([&](double number) { return std::pow(number - mean, 2); }))};
}

// A few absurd numbers must not flatten all others. But a number that is nearly always 0 has only
// its rare values to show its size. The deviation is 0 for one that never varies.
std::pair<double, double> RobustMoments(std::vector<float> numbers) {
  std::erase_if(numbers, [](float x) { return !(std::abs(x) <= kMaxBucketedNumber); });
  if (numbers.empty()) return {0, 0};
  std::ranges::sort(numbers);
  if (numbers.front() == numbers.back()) return {numbers.front(), 0};
  const size_t cut = numbers.size() / 100;
  return MomentsOfSorted(numbers, numbers[cut] < numbers[numbers.size() - 1 - cut] ? cut : 0);
}

}  // namespace

absl::StatusOr<pb::VectorShape> MeasureVectors(const ColumnSample& column) {
  const SampledVectors sample = ReadSampledVectors(column.values, SIZE_MAX);
  const auto refuse = [&](const auto&... reason) {
    return absl::InvalidArgumentError(
        absl::StrCat("the column ", Excerpt(column.name), " is to hold vectors, but ", reason...));
  };
  if (sample.width == 0 && sample.misfits == 0) {
    return refuse("it is empty in all ", column.values.size(),
                  " sampled rows, so their length and size are unknown. Leave it out until it has "
                  "values");
  }
  if (sample.width > kMostVectorWidth) {
    return refuse("they have ", sample.width, " numbers, and the limit is ", kMostVectorWidth);
  }
  pb::VectorShape shape;
  double squares = 0;
  // If no value is readable, CheckVectorsFit will show the user one.
  for (size_t place = 0; place < std::max<size_t>(sample.width, 1); ++place) {
    std::vector<float> numbers;
    for (size_t at = place; at < sample.numbers.size(); at += sample.width)
      numbers.push_back(sample.numbers[at]);
    const auto [mean, deviation] = RobustMoments(std::move(numbers));
    shape.add_means(static_cast<float>(mean));
    shape.add_deviations(static_cast<float>(deviation));
    squares += deviation * deviation;
  }
  // A number that has not varied yet is taken to be like the others.
  constexpr float kLeastDeviation = 1e-20F;
  const auto usual = static_cast<float>(std::sqrt(squares / shape.means_size()));
  for (float& deviation : *shape.mutable_deviations()) {
    if (deviation < kLeastDeviation) deviation = usual < kLeastDeviation ? 1 : usual;
  }
  return shape;
}

absl::Status CheckVectorsFit(std::span<const std::string> values,
                             const pb::ColumnEncoding& encoding) {
  const ColumnEncoder encoder("", encoding);
  const std::optional<Feature> empty = encoder.Encode("");
  size_t fitting = 0;
  std::vector<std::string_view> misfits;
  for (const std::string& text : values) {
    const std::optional<Feature> feature = encoder.Encode(text);
    if (!feature) misfits.push_back(text);
    if (feature && feature != empty) ++fitting;
  }
  if (misfits.size() <= fitting) return absl::OkStatus();
  return absl::InvalidArgumentError(
      absl::StrCat(misfits.size(), " of ", misfits.size() + fitting,
                   " sampled vectors do not fit: ", encoder.Fault(misfits[0]),
                   ". A column's vectors have one length, on all nights of a series"));
}

size_t WidthOfPlainVectors(std::span<const std::string> values) {
  constexpr size_t kLeastWidth = 3;  // Two numbers may name a place, or be one with a comma.
  constexpr size_t kMostSizes = 64;
  const SampledVectors sample = ReadSampledVectors(values, values.size() / 20);
  if (sample.width < kLeastWidth || 20 * sample.misfits > sample.numbers.size() / sample.width)
    return 0;
  std::set<float> fractions;
  for (const float number : sample.numbers) {
    if (std::isfinite(number) && number != std::trunc(number)) fractions.insert(number);
    if (fractions.size() > kMostSizes) return sample.width;
  }
  return 0;
}

}  // namespace nightjar
