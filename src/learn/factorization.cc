#include "learn/factorization.h"

#include "model/features.h"

namespace nightjar {

FactorizationBatch::FactorizationBatch(const pb::JobSpec& job)
    : job_(job), width_(job.matrices(kUserMatrix).width()), mean_row_(width_) {}

void FactorizationBatch::Clear() {
  targets_.Clear();
  for (Side& side : sides_) side.distinct.Clear();
}

void FactorizationBatch::Add(const Rows& rows) {
  const size_t before = targets_.size();
  targets_.Add(rows);
  for (const MatrixId matrix : {kUserMatrix, kItemMatrix}) {
    Side& side = sides_[matrix];
    side.ids.resize(targets_.size());
    side.distinct.Add(rows.columns[matrix], side.ids.data() + before);
  }
}

std::vector<KeyedValues> FactorizationBatch::Seal() {
  std::vector<KeyedValues> parts;
  for (const MatrixId matrix : {kUserMatrix, kItemMatrix}) {
    Side& side = sides_[matrix];
    const uint64_t rows = job_.matrices(static_cast<int>(matrix)).rows();
    side.keys.resize(side.distinct.features().size());
    std::ranges::transform(side.distinct.features(), side.keys.begin(),
                           [rows](Feature feature) { return KeyOfFeature(feature, rows); });
    side.values.resize(side.keys.size() * width_);
    parts.push_back({matrix, Precision::kBfloat16, side.keys, std::span(side.values)});
  }
  parts.push_back({kBiasMatrix, Precision::kFloat32, {&kBiasKey, 1}, std::span(mean_row_)});
  return parts;
}

std::span<const float> FactorizationBatch::Score() {
  per_rating_.resize(targets_.size());
  for (size_t i = 0; i < per_rating_.size(); ++i) {
    per_rating_[i] = PredictRating(job_, mean_row_[0], RowOf(sides_[kUserMatrix], i),
                                   RowOf(sides_[kItemMatrix], i));
  }
  return per_rating_;
}

double FactorizationBatch::Learn() {
  auto& [users, items] = sides_;
  const size_t ratings = targets_.size();
  per_rating_.resize(ratings);
  double loss = 0;
  double total_error = 0;
  double total_weight = 1;
  for (size_t i = 0; i < ratings; ++i) {
    const float* user = RowOf(users, i).data();
    const float* item = RowOf(items, i).data();
    float error = mean_row_[0] + user[0] + item[0] - targets_.labels[i];
    for (size_t k = 1; k < width_; ++k) error += user[k] * item[k];
    per_rating_[i] = error;
    loss += targets_.weights[i] * error * error;
    total_error += targets_.weights[i] * error;
    total_weight += targets_.weights[i];
  }
  const auto shift = static_cast<float>(-total_error / total_weight);
  const float shrink = job_.factor_l2();
  for (Side& side : sides_) side.gradients.assign(side.values.size(), 0);
  for (size_t i = 0; i < ratings; ++i) {
    const float* user = RowOf(users, i).data();
    const float* item = RowOf(items, i).data();
    float* user_gradient = &users.gradients[users.ids[i] * width_];
    float* item_gradient = &items.gradients[items.ids[i] * width_];
    const float error = targets_.weights[i] * (per_rating_[i] + shift);
    user_gradient[0] += error;
    item_gradient[0] += error;
    for (size_t k = 1; k < width_; ++k) {
      user_gradient[k] += error * item[k] + shrink * user[k];
      item_gradient[k] += error * user[k] + shrink * item[k];
    }
  }
  for (Side& side : sides_) std::ranges::copy(side.gradients, side.values.begin());
  std::ranges::fill(mean_row_, 0);
  mean_row_[0] = shift * BiasShare(job_, ratings);
  return loss;
}

}  // namespace nightjar
