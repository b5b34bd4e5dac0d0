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
      smoother_(job.input(), row_width_),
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
  features_.Seal(FastLaneCount(job_, kEmbeddingMatrix, targets_.size()),
                 FastLaneCount(job_, kEmbeddingMatrix, 0));
  smoother_.Find(features_);
  FindConstantFeatures();
  margins_.resize(targets_.size());
  residuals_.resize(targets_.size());
  PlainVector<float>& embeddings = values_[kEmbeddingMatrix];
  embeddings.resize(features_.keys().size() * row_width_);
  std::vector<KeyedValues> parts;
  const auto add_ids = [&](size_t first, size_t count, bool slow) {
    parts.push_back({kEmbeddingMatrix, Precision::kBfloat16, features_.keys().subspan(first, count),
                     std::span(embeddings).subspan(first * row_width_, count * row_width_),
                     features_.counts().subspan(first, count), Precision::kInt8, slow});
  };
  const size_t frequent = features_.frequent();
  add_ids(frequent, features_.keys().size() - frequent, /*slow=*/true);
  if (job_.span_steps() > 1) add_ids(0, frequent, /*slow=*/false);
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

void DeepBatch::ShareRows(size_t first, size_t count,
                          absl::FunctionRef<void(size_t, const EmbeddedRows&)> work) {
  constexpr size_t kRows = NetworkPass::kMostRows;
  crew_->Share(PadTo(kRows, count) / kRows, [&](size_t member, size_t part) {
    EmbeddedRows group =
        features_.OfRows(first + part * kRows, std::min(kRows, count - part * kRows));
    group.width = row_width_ - 1;
    group.values = values_[kEmbeddingMatrix].data();
    work(member, group);
  });
}

std::span<float> DeepBatch::Forward(NetworkPass& pass, const EmbeddedRows& group) {
  const std::span margins(&margins_[group.first_row], group.rows);
  GatherEmbeddings(group, pass.inputs(), margins.data());
  pass.Forward(margins);
  return margins;
}

std::span<const float> DeepBatch::Score() {
  if (targets_.size() == 0) return {};
  Load(scoring_);
  while (scorers_.size() < crew_->size()) scorers_.emplace_back(scoring_);
  ShareRows(0, targets_.size(),
            [this](size_t member, const EmbeddedRows& group) { Forward(scorers_[member], group); });
  return margins_;
}

void DeepBatch::LearnGroup(Learner& learner, const EmbeddedRows& group) {
  learner.sums.resize(features_.repeated() * row_width_, 0.0F);
  const size_t first = group.first_row;
  const size_t rows = group.rows;
  const std::span margins = Forward(learner.pass, group);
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
  ScatterSlopes(group, learner.pass.Backward({slopes.data(), rows}), slopes.data(),
                features_.repeated(), learner.sums.data());
}

void DeepBatch::AddUpLayers(size_t slice) {
  for (int matrix = kFirstLayerMatrix; matrix < job_.matrices_size(); ++matrix) {
    const size_t rows = job_.matrices(matrix).rows();
    const size_t width = job_.matrices(matrix).width();
    for (size_t row = rows * slice / slices(); row < rows * (slice + 1) / slices(); ++row) {
      float* const sums = &values_[matrix][row * width];
      std::fill_n(sums, width, 0.0F);
      for (const Learner& learner : learners_) {
        if (learner.pass.has_gradients())
          AddFloats({learner.pass.gradients(matrix).row(row), width}, sums);
      }
    }
  }
}

void DeepBatch::AddUpIds(size_t slice, uint32_t first_id, uint32_t end_id) {
  const auto start = [&](size_t i) {
    return (first_id + (end_id - first_id) * i / slices()) * row_width_;
  };
  const auto of_slice = [&](PlainVector<float>& all) {
    return std::span(all.data() + start(slice), all.data() + start(slice + 1));
  };
  const std::span sums = of_slice(values_[kEmbeddingMatrix]);
  std::ranges::fill(sums, 0);
  for (Learner& learner : learners_) {
    if (learner.sums.empty()) continue;
    AddFloats(of_slice(learner.sums), sums.data());
    if (end_id <= features_.frequent()) std::ranges::fill(of_slice(learner.sums), 0);
  }
}

// A value that all of tonight's rows have, such as the date, would take a share of the level, which
// tomorrow's rows would then lack. So would the two weekdays of a night that spans midnight.
void DeepBatch::FindConstantFeatures() {
  held_ids_.clear();
  if (targets_.size() == 0) return;
  const auto hold = [this](uint32_t id) {
    if (std::ranges::count(held_ids_, id) == 0) held_ids_.push_back(id);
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

void DeepBatch::HoldConstantFeatures(uint32_t first_id, uint32_t end_id) {
  for (const uint32_t id : held_ids_) {
    if (id < first_id || id >= end_id) continue;
    std::fill_n(&values_[kEmbeddingMatrix][id * row_width_], row_width_, 0.0F);
  }
}

double DeepBatch::LearnRows(size_t first, size_t count) {
  Load(learning_);
  while (learners_.size() < crew_->size()) learners_.push_back({NetworkPass(learning_)});
  ShareRows(first, count, [this](size_t member, const EmbeddedRows& group) {
    LearnGroup(learners_[member], group);
  });
  crew_->Share(slices(), [this](size_t /*member*/, size_t slice) {
    AddUpLayers(slice);
    AddUpIds(slice, 0, features_.frequent());
  });
  smoother_.Smooth(0, features_.frequent(), values_[kEmbeddingMatrix]);
  HoldConstantFeatures(0, features_.frequent());
  double loss = 0;
  for (Learner& learner : learners_) {
    loss += std::exchange(learner.loss, 0);
    learner.pass.ClearGradients();
  }
  return loss;
}

void DeepBatch::EndSpan() {
  crew_->Share(slices(), [this](size_t /*member*/, size_t slice) {
    AddUpIds(slice, features_.frequent(), features_.repeated());
  });
  smoother_.Smooth(features_.frequent(), UINT32_MAX, values_[kEmbeddingMatrix]);
  HoldConstantFeatures(features_.frequent(), UINT32_MAX);
  for (Learner& learner : learners_) learner.sums.clear();
}

double DeepBatch::Learn(const StepContext& /*step*/) {
  if (targets_.size() == 0) return 0;
  const double loss = LearnRows(0, targets_.size());
  EndSpan();
  return loss;
}

}  // namespace nightjar
