#include "learn/calibration/late_change.h"

#include <array>
#include <cmath>

namespace nightjar {
namespace {

// EvalSums::course has these for each part of the job in turn.
enum CourseSum { kPartRows, kPartErrors, kPartSlope, kPartSquares, kPartSums };
using PartSums = std::array<double, kPartSums>;

constexpr double kPlannedParts = 64;
constexpr double kMostParts = 512;  // The job's size is an estimate.

// Of the last parts, until they have that many rows.
PartSums SumsOfEnd(const pb::EvalSums& sums, double rows = INFINITY) {
  PartSums total{};
  for (int part = sums.course_size() / kPartSums; part-- > 0 && total[kPartRows] < rows;) {
    for (int i = 0; i < kPartSums; ++i) total[i] += sums.course(part * kPartSums + i);
  }
  return total;
}

}  // namespace

void AddCourseSums(const pb::JobSpec& job, const Rows& rows, std::span<const float> margins,
                   pb::EvalSums& sums) {
  const double planned = job.level_sample().course_rows() / job.servers();
  if (planned == 0) return;
  double before = SumsOfEnd(sums)[kPartRows];
  for (size_t row = 0; row < rows.size(); ++row) {
    const int first =
        kPartSums * static_cast<int>(std::min(before / planned * kPlannedParts, kMostParts - 1));
    if (sums.course_size() <= first) sums.mutable_course()->Resize(first + kPartSums, 0);
    double* part = sums.mutable_course()->mutable_data() + first;
    const double chance = 1 / (1 + std::exp(-double{margins[row]}));
    const double error = rows.weights[row] * (rows.labels[row] - chance);
    part[kPartRows] += 1 / rows.chances[row];
    part[kPartErrors] += error;
    part[kPartSlope] += rows.weights[row] * chance * (1 - chance);
    part[kPartSquares] += error * error;
    before += 1 / rows.chances[row];
  }
}

// Compares the last half, quarter and so on with the rest, and takes the end that stands out most.
std::optional<double> LateChange(const pb::EvalSums& sample) {
  const PartSums all = SumsOfEnd(sample);
  std::optional<double> change;
  double most_deviations = 2.5;
  for (int parts = 2; parts <= 32; parts *= 2) {
    const PartSums end = SumsOfEnd(sample, all[kPartRows] / parts);
    if (!(end[kPartSlope] > 0 && end[kPartSlope] < all[kPartSlope])) continue;
    const double share = end[kPartSlope] / all[kPartSlope];
    const double excess = end[kPartErrors] - share * all[kPartErrors];
    // A lone click where a fraction of one was due is no change, so the squares that really came
    // count if they are more than the expected ones.
    const double variance =
        std::max(all[kPartSquares] * share * (1 - share),
                 all[kPartSquares] * share * share + end[kPartSquares] * (1 - 2 * share));
    const double deviations = std::abs(excess) / std::sqrt(variance);
    if (!(deviations > most_deviations)) continue;
    most_deviations = deviations;
    change = excess / end[kPartSlope];
  }
  return change;
}

}  // namespace nightjar
