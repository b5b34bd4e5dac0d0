#include "models/fm/machine.h"

#include "input/column_encoder.h"
#include "protocol/data_frames.h"
#include "weights/arithmetic.h"

namespace nightjar {
namespace {

constexpr float kFirstFactor = 0.2F;  // Its deviation, over the learning rate.

pb::JobSpec LinearJob(pb::JobSpec job) {
  const int linear = LinearMatrices(job);
  job.mutable_matrices()->DeleteSubrange(linear, job.matrices_size() - linear);
  job.set_model(pb::JobSpec::LR);
  return job;
}

}  // namespace

MachineBatch::MachineBatch(const pb::JobSpec& job)
    : job_(job),
      factor_matrix_(job.matrices(static_cast<int>(FactorMatrix(job.matrices_size())))),
      rank_(factor_matrix_.width()),
      linear_job_(LinearJob(job)),
      linear_(linear_job_),
      fields_(FieldsOf(job.input())),
      columns_(PlainColumns(job.input())),
      scaler_(job.input()),
      slices_((rank_ + kSliceFactors - 1) / kSliceFactors),
      gradients_(slices_.size()) {
  rows_.columns.resize(fields_.own_columns());
  fields_.ForEachPair([&](size_t, size_t, Key key) { pair_keys_.push_back(key); });
  pair_values_.resize(pair_keys_.size());
}

void MachineBatch::Clear() {
  linear_.Clear();
  distinct_.Clear();
  rows_.rows = 0;
  rows_.bag_ends.clear();
  rows_.bag_ids.clear();
  rows_.bag_values.clear();
}

void MachineBatch::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  linear_.Add(rows);
  for (size_t column = 0; std::vector<uint32_t> & ids : rows_.columns) {
    if (ids.size() < rows_.rows + rows.size()) ids.resize(rows_.rows + rows.size());
    distinct_.Add(rows.columns[column++], &ids[rows_.rows]);
  }
  if (fields_.has_bag()) AddToBag(rows);
  rows_.rows += rows.size();
}

void MachineBatch::AddToBag(const Rows& rows) {
  const Rows& entries = scaler_.Scale(rows);
  const size_t before = rows_.bag_ids.size();
  bag_features_.clear();
  for (size_t row = 0, at = 0; row < rows.size(); ++row) {
    for (size_t column = fields_.own_columns(); column < columns_; ++column) {
      bag_features_.push_back(rows.columns[column][row]);
      rows_.bag_values.push_back(1);
    }
    for (; !entries.row_ends.empty() && at < entries.row_ends[row]; ++at) {
      bag_features_.push_back(entries.features[at]);
      rows_.bag_values.push_back(entries.values[at]);
    }
    rows_.bag_ends.push_back(rows_.bag_values.size());
  }
  rows_.bag_ids.resize(rows_.bag_values.size());
  distinct_.Add(bag_features_, rows_.bag_ids.data() + before);
}

// No worker knows which features have factors, so it asks for all. The others read as zeros.
std::vector<KeyedValues> MachineBatch::Seal() {
  std::vector<KeyedValues> parts = linear_.Seal();
  const int matrices = job_.matrices_size();
  CountFeatures();
  factors_.resize(distinct_.hashes().size() * rank_);
  parts.push_back(
      {FactorMatrix(matrices), Precision::kBfloat16, distinct_.hashes(), std::span(factors_)});
  parts.push_back({PairMatrix(matrices), Precision::kFloat32, pair_keys_, std::span(pair_values_)});
  return parts;
}

std::vector<float> MachineBatch::PairWeights() const {
  std::vector<float> weights = pair_values_;
  for (float& weight : weights) weight += kFirstPairWeight;
  return weights;
}

std::span<const float> MachineBatch::Score() {
  const std::vector<float> weights = PairWeights();
  RowInteractions sums(fields_, rank_);
  interactions_.resize(rows_.rows);
  for (size_t row = 0, at = 0; row < rows_.rows; ++row) {
    sums.Clear();
    for (size_t f = 0; f < rows_.columns.size(); ++f) {
      sums.Add(f, &factors_[rows_.columns[f][row] * rank_], 1);
    }
    for (; fields_.has_bag() && at < rows_.bag_ends[row]; ++at) {
      sums.Add(fields_.bag(), &factors_[rows_.bag_ids[at] * rank_], rows_.bag_values[at]);
    }
    interactions_[row] = sums.Score(weights);
  }
  return linear_.Score(interactions_);
}

double MachineBatch::Learn(const StepContext& step) {
  const std::vector<float> weights = PairWeights();
  Slice();
  interactions_.assign(rows_.rows, 0);
  for (const auto& slice : slices_)
    AddInteractions(fields_, rows_, {slice, weights}, interactions_);
  const double loss = linear_.Learn(step, interactions_);
  std::ranges::fill(pair_values_, 0);
  for (size_t i = 0; i < slices_.size(); ++i) {
    gradients_[i].assign(slices_[i].size(), {});
    AddInteractionGradients(fields_, rows_, {slices_[i], weights}, linear_.residuals(),
                            gradients_[i], pair_values_);
    CentreGradients(gradients_[i]);
  }
  ChoosePush(step);
  return loss;
}

void MachineBatch::Slice() {
  const size_t ids = distinct_.hashes().size();
  for (size_t first = 0; std::vector<FactorSlice> & slice : slices_) {
    slice.resize(ids);
    const size_t count = std::min(kSliceFactors, rank_ - first);
    for (size_t id = 0; id < ids; ++id) {
      const float* row = &factors_[id * rank_ + first];
      if (count == kSliceFactors) {
        std::memcpy(slice[id].lanes, row, sizeof(FactorSlice));
      } else {
        std::copy_n(row, count, slice[id].lanes);
      }
    }
    first += kSliceFactors;
  }
}

void MachineBatch::CountFeatures() {
  uses_.assign(distinct_.hashes().size(), {.column = static_cast<uint32_t>(columns_)});
  for (uint32_t column = 0; column < rows_.columns.size(); ++column) {
    for (const uint32_t id : std::span(rows_.columns[column]).first(rows_.rows)) {
      uses_[id] = {uses_[id].count + 1, column};
    }
  }
  for (size_t at = 0; const size_t end : rows_.bag_ends) {
    for (size_t column = fields_.own_columns(); at < end; ++at, ++column) {
      Use& use = uses_[rows_.bag_ids[at]];
      use = {use.count + 1, static_cast<uint32_t>(std::min(column, columns_))};
    }
  }
}

// What all values of a column have in common only repeats the other columns' linear weights, and
// would be missing from a value without factors, such as tomorrow's date. So none of it is learnt.
void MachineBatch::CentreGradients(std::span<FactorSlice> gradients) const {
  std::vector<FactorSlice> sums(columns_ + 1);
  const auto add = [](float scale, FactorSlice from, FactorSlice& to) {
    for (size_t k = 0; k < kSliceFactors; ++k) to.lanes[k] += scale * from.lanes[k];
  };
  for (size_t id = 0; id < uses_.size(); ++id) add(1, gradients[id], sums[uses_[id].column]);
  sums.back() = {};  // The sparse part is no column.
  const float share = -1 / static_cast<float>(rows_.rows);
  for (size_t id = 0; id < uses_.size(); ++id) {
    add(share * static_cast<float>(uses_[id].count), sums[uses_[id].column], gradients[id]);
  }
}

// A feature without factors is left out of the push, so the servers store nothing for it. Each time
// that it recurs within a step, it has a small chance of being admitted. So nothing needs to count
// features across steps, and one that is seen once never gets factors.
void MachineBatch::ChoosePush(const StepContext& step) {
  const std::span<const Feature> features = distinct_.hashes();
  const uint64_t draw = Mix64(Mix64(job_.seed() + step.task) + step.number + job_.generation());
  // Factors that are all zero have no gradient, so the first push holds some noise. All steps in
  // flight may admit a feature, and they share that push.
  const float share = static_cast<float>(rows_.rows) / static_cast<float>(RowsInFlight(job_));
  const float noise =
      kFirstFactor * factor_matrix_.learning_rate() * factor_matrix_.beta() * std::min(share, 1.0F);
  pushed_keys_.clear();
  for (size_t id = 0; id < features.size(); ++id) {
    const uint32_t count = uses_[id].count;
    const float* factors = &factors_[id * rank_];
    float* row = &factors_[pushed_keys_.size() * rank_];
    if (std::any_of(factors, factors + rank_, [](float factor) { return factor != 0; })) {
      std::fill_n(row, rank_, 0.0F);
    } else if (count > 1 && Mix64(draw ^ features[id]) % job_.repeats_for_factors() < count - 1) {
      FillWithNoise(job_.seed(), 0, features[id], noise, {row, rank_});
    } else {
      continue;
    }
    pushed_keys_.push_back(features[id]);
    for (size_t first = 0; first < rank_; first += kSliceFactors) {
      const FactorSlice slice = gradients_[first / kSliceFactors][id];
      for (size_t k = 0; k < std::min(kSliceFactors, rank_ - first); ++k)
        row[first + k] += slice.lanes[k];
    }
  }
}

std::optional<KeyedValues> MachineBatch::NarrowedPush(MatrixId matrix) {
  if (matrix != FactorMatrix(job_.matrices_size())) return std::nullopt;
  return KeyedValues{matrix, Precision::kBfloat16, pushed_keys_,
                     std::span(factors_).first(pushed_keys_.size() * rank_)};
}

}  // namespace nightjar
