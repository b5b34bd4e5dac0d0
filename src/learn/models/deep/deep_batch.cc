#include "learn/models/deep/deep_batch.h"

#include <array>
#include <numeric>

#include "learn/calibration/day_levels.h"
#include "learn/models/lr/kernels.h"

namespace nightjar {

DeepBatch::DeepBatch(const pb::JobSpec& job, const Multiplier& multiplier)
    : job_(job),
      row_width_(job.matrices(kEmbeddingMatrix).width()),
      learning_(job, DeepNetwork::Use::kLearning, multiplier),
      scoring_(job, DeepNetwork::Use::kScoring),
      features_(job.input()),
      values_(job.matrices_size()) {
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    const pb::MatrixSpec& layer = job.matrices(matrix);
    values_[matrix].resize(layer.rows() * layer.width());
    layer_keys_.resize(std::max(layer_keys_.size(), layer.rows()));
  }
  std::iota(layer_keys_.begin(), layer_keys_.end(), 0);
}

void DeepBatch::Clear() {
  targets_.Clear();
  day_levels_.clear();
  features_.Clear();
}

void DeepBatch::Add(const Rows& rows) {
  features_.Add(rows);
  targets_.Add(rows);
  day_levels_.resize(targets_.size());
  AddDayLevels(job_.averages(), rows, std::span(day_levels_).last(rows.size()));
}

std::vector<KeyedValues> DeepBatch::Seal() {
  features_.Seal();
  margins_.resize(targets_.size());
  residuals_.resize(targets_.size());
  PlainVector<float>& embeddings = values_[kEmbeddingMatrix];
  embeddings.resize(features_.keys().size() * row_width_);
  std::vector<KeyedValues> parts{{kEmbeddingMatrix, Precision::kBfloat16, features_.keys(),
                                  std::span(embeddings), features_.counts(), Precision::kInt8}};
  for (int matrix = kFirstLayerMatrix; matrix < job_.matrices_size(); ++matrix) {
    // A step without rows pushes nothing, or the optimizer would take its zeros for a gradient.
    const size_t rows = targets_.size() > 0 ? job_.matrices(matrix).rows() : 0;
    parts.push_back({static_cast<MatrixId>(matrix), Precision::kBfloat16,
                     std::span(layer_keys_).first(rows),
                     std::span(values_[matrix]).first(rows * job_.matrices(matrix).width())});
  }
  return parts;
}

void DeepBatch::Load(DeepNetwork& network) {
  for (int matrix = kFirstLayerMatrix; matrix < job_.matrices_size(); ++matrix) {
    network.Load(matrix, values_[matrix]);
  }
}

size_t DeepBatch::groups() const {
  return PadTo(NetworkPass::kMostRows, targets_.size()) / NetworkPass::kMostRows;
}

EmbeddedRows DeepBatch::Forward(NetworkPass& pass, size_t group) {
  const size_t first = group * NetworkPass::kMostRows;
  const std::span margins(&margins_[first],
                          std::min(NetworkPass::kMostRows, targets_.size() - first));
  EmbeddedRows embedded = features_.OfRows(first, margins.size());
  embedded.width = row_width_ - 1;
  embedded.values = values_[kEmbeddingMatrix].data();
  GatherEmbeddings(embedded, pass.inputs(), margins.data());
  pass.Forward(margins);
  return embedded;
}

std::span<const float> DeepBatch::Score() {
  if (targets_.size() == 0) return {};
  Load(scoring_);
  while (scorers_.size() < crew_->size()) scorers_.emplace_back(scoring_);
  crew_->Share(groups(), [this](size_t member, size_t group) { Forward(scorers_[member], group); });
  return margins_;
}

void DeepBatch::LearnGroup(Learner& learner, size_t group) {
  if (!learner.pass.has_gradients()) learner.sums.assign(features_.repeated() * row_width_, 0.0F);
  const EmbeddedRows embedded = Forward(learner.pass, group);
  const size_t first = embedded.first_row;
  const size_t rows = embedded.rows;
  const std::span margins(&margins_[first], rows);
  const std::span residuals(&residuals_[first], rows);
  AddFloats({&day_levels_[first], rows}, margins.data());
  learner.targets.labels.assign(&targets_.labels[first], &targets_.labels[first] + rows);
  learner.targets.weights.assign(&targets_.weights[first], &targets_.weights[first] + rows);
  std::array<float, NetworkPass::kMostRows> curvatures{};
  LogisticSlopes(margins, 0, learner.targets, residuals, curvatures);
  learner.loss += SumLogLoss(margins, learner.targets);
  // Gradients are in the unit of the row weights, or the servers would take tiny ones for traces.
  const float unit = job_.series().weight_unit() > 0 ? job_.series().weight_unit() : 1;
  std::array<float, NetworkPass::kMostRows> slopes{};
  std::ranges::transform(residuals, slopes.begin(), [unit](float x) { return x / unit; });
  ScatterSlopes(embedded, learner.pass.Backward({slopes.data(), rows}), slopes.data(),
                features_.repeated(), learner.sums.data());
}

void DeepBatch::AddUp(size_t slice, size_t slices) {
  for (int matrix = 0; matrix < job_.matrices_size(); ++matrix) {
    const bool embeds = matrix == kEmbeddingMatrix;
    const size_t rows = embeds ? features_.repeated() : job_.matrices(matrix).rows();
    const size_t width = job_.matrices(matrix).width();
    const size_t begin = rows * slice / slices;
    const size_t end = rows * (slice + 1) / slices;
    const auto sums = std::span(values_[matrix]).subspan(begin * width, (end - begin) * width);
    std::ranges::fill(sums, 0);
    for (const Learner& learner : learners_) {
      if (!learner.pass.has_gradients()) continue;
      if (embeds)
        AddFloats(std::span(learner.sums).subspan(begin * width, sums.size()), sums.data());
      for (size_t row = begin; !embeds && row < end; ++row) {
        AddFloats({learner.pass.gradients(matrix).row(row), width}, &values_[matrix][row * width]);
      }
    }
  }
}

// A value that all of tonight's rows have, such as the date, would take a share of the level, which
// tomorrow's rows would then lack. So would the two weekdays of a night that spans midnight.
void DeepBatch::HoldConstantFeatures() {
  const auto hold = [&](uint32_t id) {
    std::fill_n(&values_[kEmbeddingMatrix][id * row_width_], row_width_, 0.0F);
  };
  for (int column = 0; column < job_.input().columns_size(); ++column) {
    const std::span<const uint32_t> ids = features_.ColumnIds(column);
    const Key first_key = features_.keys()[ids[0]];
    if (column == std::ssize(constants_)) constants_.emplace_back(first_key);
    std::optional<Key>& constant = constants_[column];
    if (constant != first_key || features_.counts()[ids[0]] < ids.size()) constant.reset();
    if (constant) hold(ids[0]);
    const bool is_weekday = job_.day_columns_size() == 1 &&
                            job_.day_columns(0).column() == job_.input().columns(column) &&
                            job_.input().encodings(column).type() == pb::ColumnEncoding::WEEKDAY;
    if (is_weekday) std::ranges::for_each(ids, hold);
  }
}

double DeepBatch::Learn(const StepContext& /*step*/) {
  double loss = 0;
  if (targets_.size() > 0) {
    Load(learning_);
    while (learners_.size() < crew_->size()) learners_.push_back({NetworkPass(learning_)});
    crew_->Share(groups(),
                 [&](size_t member, size_t group) { LearnGroup(learners_[member], group); });
    const size_t slices = 4 * crew_->size();
    crew_->Share(slices, [&](size_t /*member*/, size_t slice) { AddUp(slice, slices); });
    HoldConstantFeatures();
  }
  for (Learner& learner : learners_) {
    loss += std::exchange(learner.loss, 0);
    learner.pass.ClearGradients();
  }
  return loss;
}

}  // namespace nightjar
