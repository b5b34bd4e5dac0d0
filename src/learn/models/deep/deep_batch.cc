#include "learn/models/deep/deep_batch.h"

#include <array>

#include "core/table/idleness.h"
#include "learn/calibration/day_levels.h"
#include "learn/models/lr/kernels.h"

namespace nightjar {
namespace {

// Gradients of embeddings fade over the job's last rows. Otherwise the frequent values keep the
// chance of the last few steps' clicks, which moved all predictions by 5%.
float EmbeddingFade(const pb::JobSpec& job, uint64_t job_rows) {
  constexpr float kFadingShare = 0.05F;
  constexpr float kLeast = 0.02F;  // The job's size is an estimate.
  const auto rows = static_cast<float>(job.matrices(kFirstLayerMatrix).schedule().job_rows());
  if (rows == 0) return 1;
  return std::clamp((1 - static_cast<float>(job_rows) / rows) / kFadingShare, kLeast, 1.0F);
}

}  // namespace

DeepBatch::DeepBatch(const pb::JobSpec& job)
    : job_(job),
      row_width_(job.matrices(kEmbeddingMatrix).width()),
      lister_(job.input()),
      network_(job),
      parts_(job.matrices_size()),
      bias_row_(row_width_) {
  for (int matrix = kFirstLayerMatrix; matrix < job.matrices_size(); ++matrix) {
    Part& part = parts_[matrix];
    part.keys = LayerKeys(job, matrix);
    part.values.resize(part.keys.size() * job.matrices(matrix).width());
  }
}

void DeepBatch::Clear() {
  targets_.Clear();
  day_levels_.clear();
  first_uses_.resize(1);
  features_.clear();
  uses_.clear();
}

void DeepBatch::Add(const Rows& rows) {
  lister_.Begin(rows);
  for (size_t row = 0; row < rows.size(); ++row) {
    lister_.Append(row, static_cast<uint32_t>(targets_.size() + row), features_, uses_);
    first_uses_.push_back(uses_.size());
  }
  targets_.Add(rows);
  day_levels_.resize(targets_.size());
  AddDayLevels(job_.averages(), rows, std::span(day_levels_).last(rows.size()));
}

std::vector<KeyedValues> DeepBatch::Seal() {
  ids_.resize(features_.size());
  distinct_.Clear();
  distinct_.Add(features_, ids_.data());
  Part& embeddings = parts_[kEmbeddingMatrix];
  embeddings.keys.resize(distinct_.hashes().size());
  std::ranges::transform(distinct_.hashes(), embeddings.keys.begin(),
                         [](Feature feature) { return KeyOfFeature(feature, 0); });
  embeddings.values.resize(embeddings.keys.size() * row_width_);
  std::vector<KeyedValues> parts;
  for (MatrixId matrix = 0; matrix < parts_.size(); ++matrix) {
    // A step without rows pushes nothing, or Adam would take its zeros for a gradient.
    const bool used = targets_.size() > 0;
    Part& part = parts_[matrix];
    parts.push_back({matrix, Precision::kBfloat16, used ? part.keys : std::span<const Key>(),
                     used ? part.values : std::span<float>()});
  }
  parts.push_back({kBiasMatrix, Precision::kFloat32, {&kBiasKey, 1}, std::span(bias_row_)});
  return parts;
}

void DeepBatch::LoadLayers() {
  for (int matrix = kFirstLayerMatrix; matrix < job_.matrices_size(); ++matrix) {
    const float* from = parts_[matrix].values.data();
    for (size_t place = 0; place < parts_[matrix].keys.size(); ++place) {
      const std::span<float> row = network_.LayerRow(matrix, place);
      std::copy_n(from + place * row.size(), row.size(), row.begin());
    }
  }
  margins_.resize(targets_.size());
}

std::span<float> DeepBatch::Forward(size_t first) {
  const size_t end = std::min(first + DeepNetwork::kMostRows, targets_.size());
  current_uses_ = {uses_.data() + first_uses_[first], uses_.data() + first_uses_[end]};
  addresses_.clear();
  for (size_t use = first_uses_[first]; use < first_uses_[end]; ++use) {
    addresses_.push_back(&parts_[kEmbeddingMatrix].values[ids_[use] * row_width_]);
  }
  const std::span margins(&margins_[first], end - first);
  network_.Forward(current_uses_, addresses_.data(), first, margins);
  for (float& margin : margins) margin += bias_row_[0];
  return margins;
}

std::span<const float> DeepBatch::Score() {
  LoadLayers();
  for (size_t first = 0; first < targets_.size();) first += Forward(first).size();
  return margins_;
}

// A value that all of tonight's rows have, such as the date, would take a share of the level, which
// tomorrow's rows would then lack. So would the two weekdays of a night that spans midnight.
void DeepBatch::HoldConstantFeatures() {
  if (targets_.size() == 0) return;
  if (constants_.empty()) {
    constants_.assign(features_.begin(), features_.begin() + job_.input().columns_size());
  }
  const auto hold = [&](size_t use) {
    float* gradient = &parts_[kEmbeddingMatrix].values[ids_[use] * row_width_];
    std::fill_n(gradient, row_width_, 0.0F);
    *gradient = kTrace;  // So that it does not expire.
  };
  for (int column = 0; std::optional<Feature> & constant : constants_) {
    const bool is_weekday = job_.day_columns_size() == 1 &&
                            job_.day_columns(0).column() == job_.input().columns(column) &&
                            job_.input().encodings(column).type() == pb::ColumnEncoding::WEEKDAY;
    for (size_t row = 0; (constant || is_weekday) && row < targets_.size(); ++row) {
      if (features_[first_uses_[row] + column] != constant) constant.reset();
      if (is_weekday) hold(first_uses_[row] + column);
    }
    if (constant) hold(column);
    ++column;
  }
}

// The bias keeps its first value, since the last layer has one of its own.
double DeepBatch::Learn(const StepContext& step) {
  LoadLayers();
  network_.BeginLearning();
  std::vector<float>& embeddings = parts_[kEmbeddingMatrix].values;
  gradients_.assign(embeddings.size(), 0);
  residuals_.resize(targets_.size());
  std::array<float, DeepNetwork::kMostRows> curvatures{};
  // Gradients are in the unit of the row weights, or the servers would take tiny ones for traces.
  const float unit = job_.series().weight_unit() > 0 ? job_.series().weight_unit() : 1;
  std::array<float, DeepNetwork::kMostRows> in_units{};
  Targets current;
  for (size_t first = 0; first < targets_.size(); first += current.size()) {
    const std::span<float> margins = Forward(first);
    for (size_t i = 0; i < margins.size(); ++i) margins[i] += day_levels_[first + i];
    const std::span slopes(&residuals_[first], margins.size());
    current.labels.assign(&targets_.labels[first], &targets_.labels[first] + margins.size());
    current.weights.assign(&targets_.weights[first], &targets_.weights[first] + margins.size());
    LogisticSlopes(margins, 0, current, slopes, curvatures);
    for (float*& address : addresses_) address = &gradients_[address - embeddings.data()];
    std::ranges::transform(slopes, in_units.begin(), [unit](float x) { return x / unit; });
    network_.Backward(current_uses_, addresses_.data(), first, {in_units.data(), slopes.size()});
  }
  const float fade = EmbeddingFade(job_, step.job_rows);
  std::ranges::transform(gradients_, embeddings.begin(), [fade](float x) { return fade * x; });
  HoldConstantFeatures();
  for (int matrix = kFirstLayerMatrix; matrix < job_.matrices_size(); ++matrix) {
    float* to = parts_[matrix].values.data();
    for (size_t place = 0; place < parts_[matrix].keys.size(); ++place) {
      to = std::ranges::copy(network_.LayerGradient(matrix, place), to).out;
    }
  }
  std::ranges::fill(bias_row_, 0);
  return SumLogLoss(margins_, targets_);
}

}  // namespace nightjar
