#include "learn/models/fm/machine.h"

#include "core/protocol/data_frames.h"
#include "core/table/idleness.h"
#include "data/input/encode/column_encoder.h"
#include "job/shape.h"
#include "learn/models/lr/weight_replay.h"

namespace nightjar {
namespace {

// Its deviation, over the learning rate. With less, the first interaction that is learnt can keep
// the others from starting.
constexpr float kFirstFactor = 1;

pb::JobSpec LinearJob(pb::JobSpec job) {
  const int linear = LinearMatrices(job);
  job.mutable_matrices()->DeleteSubrange(linear, job.matrices_size() - linear);
  job.set_model(pb::JobSpec::LR);
  return job;
}

bool AreZeros(std::span<const float> values) {
  uint32_t bits = 0;
  for (const float value : values) bits |= std::bit_cast<uint32_t>(value);
  return bits == 0;
}

// A whole slice is the usual case, and needs no call.
void CopyUpToSlice(const float* from, size_t count, float* to) {
  if (count >= kSliceFactors) {
    std::memcpy(to, from, sizeof(Slice));
  } else {
    std::copy_n(from, count, to);
  }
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
      slices_((rank_ + kSliceFactors - 1) / kSliceFactors) {
  rows_.columns.resize(fields_.own_columns());
  while (own_columns_.size() < fields_.own_columns()) {
    own_columns_.emplace_back(factor_matrix_.rows(), std::min(job.step_rows(), kMaxStepRows));
  }
  fields_.ForEachPair([&](size_t, size_t, Key key) { pair_keys_.push_back(key); });
  pair_values_.resize(pair_keys_.size());
  learnt_pairs_.resize(fields_.size() * fields_.size());
}

void MachineBatch::Clear() {
  linear_.Clear();
  for (Column& column : own_columns_) column.Clear();
  bag_.Clear();
  rows_.rows = 0;
  rows_.bag_ends.clear();
  rows_.bag_ids.clear();
  rows_.bag_values.clear();
}

void MachineBatch::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  linear_.Add(rows);
  for (size_t i = 0; i < own_columns_.size(); ++i) own_columns_[i].Add(rows.columns[i]);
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
  bag_.Add(bag_features_, rows_.bag_ids.data() + before);
}

std::span<const RowAndPlace> MachineBatch::ColdRows(size_t column) const {
  return places_.entries()
      .first(starts_[column + 1].entry)
      .last(own_columns_[column].cold_rows().size());
}

void MachineBatch::CountUses() {
  uses_.resize(keys_.size());
  for (uint32_t i = 0; i < own_columns_.size(); ++i) {
    const std::span<Slot> uses(uses_.data() + starts_[i].key, uses_.data() + starts_[i + 1].key);
    std::ranges::fill(uses, Slot{.column = i});
    const std::vector<uint32_t> counts = own_columns_[i].CountCodes();
    for (size_t code = 1; code < counts.size(); ++code) uses[code - 1].count = counts[code];
    for (const RowAndPlace& cold : ColdRows(i)) ++uses_[cold.place].count;
  }
  const std::span<Slot> of_bag = std::span(uses_).subspan(first_bag_key());
  std::ranges::fill(of_bag, Slot{.column = static_cast<uint32_t>(columns_)});
  for (const uint32_t id : rows_.bag_ids) ++of_bag[id].count;
  // Columns in the bag are at the start of each row.
  for (size_t row = 0; fields_.own_columns() < columns_ && row < rows_.rows; ++row) {
    const uint32_t* ids = &rows_.bag_ids[row == 0 ? 0 : rows_.bag_ends[row - 1]];
    for (uint32_t column = 0; column < columns_; ++column) of_bag[ids[column]].column = column;
  }
}

void MachineBatch::WriteIds(size_t column, auto id_of_key) {
  const Column& own = own_columns_[column];
  rows_.columns[column].resize(rows_.rows);
  uint32_t* ids = rows_.columns[column].data();
  std::vector<uint32_t> by_code(own.hot().codes());
  for (size_t code = 1; code < by_code.size(); ++code) {
    by_code[code] = id_of_key(starts_[column].key + code - 1);
  }
  own.Expand(by_code.data(), ids);
  for (const auto [row, key] : ColdRows(column)) ids[row] = id_of_key(key);
}

// No worker knows which features have factors, so it asks for all. The others read as zeros.
std::vector<KeyedValues> MachineBatch::Seal() {
  keys_.clear();
  places_.Clear(rows_.rows);
  starts_.assign(1, {});
  for (Column& column : own_columns_) {
    column.Seal();
    places_.AddMatrix({&column, 1}, factor_matrix_.rows(), 1, keys_);
    starts_.push_back({keys_.size(), places_.entries().size()});
  }
  keys_.insert(keys_.end(), bag_.hashes().begin(), bag_.hashes().end());
  CountUses();
  factors_.resize(keys_.size() * rank_);

  std::vector<KeyedValues> parts = linear_.Seal();
  const int matrices = job_.matrices_size();
  parts.push_back({FactorMatrix(matrices), Precision::kBfloat16, keys_, std::span(factors_)});
  parts.push_back({PairMatrix(matrices), Precision::kFloat32, pair_keys_, std::span(pair_values_)});
  return parts;
}

std::vector<float> MachineBatch::PairWeights() const {
  std::vector<float> weights = pair_values_;
  for (float& weight : weights) weight += kFirstPairWeight;
  return weights;
}

// Calls `visit(field, id, value)`. The ids are slots after Learn, and the places of keys after
// Score.
void MachineBatch::VisitFeatures(size_t row, size_t first_of_bag, auto visit) const {
  for (size_t f = 0; f < rows_.columns.size(); ++f) visit(f, rows_.columns[f][row], 1.0F);
  if (!fields_.has_bag()) return;
  for (size_t at = row == 0 ? 0 : rows_.bag_ends[row - 1]; at < rows_.bag_ends[row]; ++at) {
    visit(fields_.bag(), first_of_bag + rows_.bag_ids[at], rows_.bag_values[at]);
  }
}

std::span<const float> MachineBatch::Score() {
  const std::vector<float> weights = PairWeights();
  for (size_t i = 0; i < own_columns_.size(); ++i) WriteIds(i, std::identity());
  RowInteractions sums(fields_, rank_);
  interactions_.resize(rows_.rows);
  for (size_t row = 0; row < rows_.rows; ++row) {
    sums.Clear();
    VisitFeatures(row, first_bag_key(), [&](size_t field, size_t key, float value) {
      sums.Add(field, &factors_[key * rank_], value);
    });
    interactions_[row] = sums.Score(weights);
  }
  return linear_.Score(interactions_);
}

// The centring of the factors' gradients is left out: it is slight for the features that are rare.
void MachineBatch::AddOwnGradients(uint64_t /*job_rows*/, size_t row,
                                   std::vector<float>& gradients) const {
  if (!KeepsFactorGradients(job_)) return;
  const size_t fields = fields_.size();
  const auto factor = [&](size_t slot, size_t k) {
    return slices_[k / kSliceFactors][slot].factors[k % kSliceFactors];
  };
  std::vector<float> sums(fields * rank_);
  VisitFeatures(row, 0, [&](size_t field, size_t slot, float value) {
    for (size_t k = 0; k < rank_; ++k) sums[field * rank_ + k] += value * factor(slot, k);
  });
  VisitFeatures(row, 0, [&](size_t field, size_t slot, float value) {
    gradients.resize(gradients.size() + rank_);
    if (slot <= columns_) return;  // It has no factors.
    const std::span<float> own = std::span(gradients).last(rank_);
    const float scale = linear_.residuals()[row] * value;
    const float* pairs = &learnt_pairs_[field * fields];
    for (size_t k = 0; k < rank_; ++k) own[k] = -scale * pairs[field] * value * factor(slot, k);
    for (size_t other = 0; other < fields; ++other) {
      for (size_t k = 0; k < rank_; ++k) own[k] += scale * pairs[other] * sums[other * rank_ + k];
    }
    for (float& gradient : own) gradient = FromBfloat16(ToBfloat16(gradient));  // As it is pushed.
  });
}

void MachineBatch::Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
                           std::span<float> scores) {
  if (sample.gradients.empty()) return linear_.Unlearn(sample, pull_squares, scores);
  const std::vector<float> values = factors_;
  const std::vector<float> weights = PairWeights();
  linear_.Unlearn(sample, pull_squares, scores);
  const std::vector<float>& squares = factors_;
  const size_t epochs = job_.epochs();
  std::vector<std::span<const float>> gradients;  // [row][epoch]
  std::vector<float> epoch_squares(epochs);
  for (size_t row = 0, at = 0; row < rows_.rows; ++row) {
    size_t count = 0;
    VisitFeatures(row, 0, [&](size_t, size_t, float) { count += rank_; });
    NJ_CHECK(at + epochs * count <= sample.gradients.size());
    for (size_t epoch = 0; epoch < epochs; ++epoch, at += count) {
      gradients.push_back(std::span(sample.gradients).subspan(at, count));
      epoch_squares[epoch] += SumOfSquares(gradients.back()) / sample.chances[row];
    }
  }
  const WeightReplay replay = WeightReplay::OfFactors(sample, epoch_squares);
  const Adagrad rule(factor_matrix_);
  RowInteractions sums(fields_, rank_);
  std::vector<float> own(epochs);
  std::vector<float> without(rank_);
  for (size_t row = 0; row < rows_.rows; ++row) {
    const float residuals = SumOfSquares(std::span(sample.residuals).subspan(row * epochs, epochs));
    size_t at = 0;
    sums.Clear();
    VisitFeatures(row, first_bag_key(), [&](size_t field, size_t key, float value) {
      for (size_t k = 0, place = key * rank_; k < rank_; ++k, ++place, ++at) {
        for (size_t i = 0; i < epochs; ++i) own[i] = gradients[row * epochs + i][at];
        const float scale = SumOfSquares(own) / residuals;
        without[k] = scale > 1e-12F
                         ? replay.Without(rule, values[place], squares[place], own, scale, scale)
                         : values[place];
      }
      sums.Add(field, without.data(), value);
    });
    scores[row] += sums.Score(weights) - interactions_[row];
  }
}

double MachineBatch::Learn(const StepContext& step) {
  const std::vector<float> weights = PairWeights();
  fields_.ForEachPair([&, next = weights.begin()](size_t f, size_t g, Key) mutable {
    learnt_pairs_[f * fields_.size() + g] = learnt_pairs_[g * fields_.size() + f] = *next++;
  });
  AssignSlots(step);
  interactions_.assign(rows_.rows, 0);
  for (const auto& slices : slices_)
    AddInteractions(fields_, rows_, slices, weights, interactions_);
  const double loss = linear_.Learn(step, interactions_);
  std::ranges::fill(pair_values_, 0);
  // A pair's weight is in every row, so it soon needs only a sample of them.
  const size_t stride = std::min<size_t>(1 + step.job_rows / 2'000'000, 8);
  for (auto& slices : slices_) {
    AddInteractionGradients(fields_, rows_, slices, weights, linear_.residuals(), stride,
                            pair_values_);
    CentreGradients(slices);
  }
  WritePush();
  return loss;
}

// Under a low beta, weekdays' factors would take a first week's drift for those days' tastes.
bool MachineBatch::WaitsForFactors(uint32_t column) const {
  return FactorBetaShare(job_) < 0.5F && column < columns_ &&
         job_.input().encodings(static_cast<int>(column)).type() == pb::ColumnEncoding::WEEKDAY;
}

// Each time that a feature without factors recurs within a step, it has a small chance of being
// admitted. So nothing counts features across steps, and one that is seen once never gets factors.
void MachineBatch::AssignSlots(const StepContext& step) {
  constexpr size_t kCachedSlots = 400;  // Of one column.
  const uint64_t seed = Mix64(Mix64(job_.seed() + step.task) + step.number + job_.generation());
  const uint64_t repeats = job_.repeats_for_factors();
  slots_.clear();
  for (uint32_t column = 0; column <= columns_; ++column) slots_.push_back({.column = column});
  for (auto& slices : slices_) slices.assign(slots_.size(), {});
  pushed_keys_.clear();
  slot_of_key_.resize(keys_.size());
  const auto assign = [&](size_t first, size_t count) {
    for (size_t key = first; key < first + count; ++key) {
      Slot use = uses_[key];
      const bool absent = AreZeros(std::span(factors_).subspan(key * rank_, rank_));
      const uint64_t draw = (Mix64(seed ^ keys_[key]) >> 32) * repeats >> 32;
      use.admitted = absent && draw + 1 < use.count && !WaitsForFactors(use.column);
      if (use.count == 0 || (absent && !use.admitted)) {
        slot_of_key_[key] = use.column;
        slots_[use.column].count += use.count;
      } else {
        slot_of_key_[key] = slots_.size();
        AddSlot(key, use);
      }
    }
  };
  rows_.scattered.clear();
  for (uint32_t i = 0; i < own_columns_.size(); ++i) {
    const size_t slots_before = slots_.size();
    assign(starts_[i].key, starts_[i + 1].key - starts_[i].key);
    WriteIds(i, [&](size_t key) { return slot_of_key_[key]; });
    if (slots_.size() - slots_before > kCachedSlots) rows_.scattered.push_back(i);
  }
  assign(first_bag_key(), keys_.size() - first_bag_key());
  for (uint32_t& id : rows_.bag_ids) id = slot_of_key_[first_bag_key() + id];
}

void MachineBatch::AddSlot(size_t key, Slot slot) {
  slots_.push_back(slot);
  pushed_keys_.push_back(keys_[key]);
  for (size_t first = 0; first < rank_; first += kSliceFactors) {
    CopyUpToSlice(&factors_[key * rank_ + first], rank_ - first,
                  slices_[first / kSliceFactors].emplace_back().factors.data());
  }
}

// What all values of a column have in common only repeats the other columns' linear weights, and
// would be missing from a value without factors, such as tomorrow's date. So none of it is learnt.
void MachineBatch::CentreGradients(std::span<FactorSlice> slices) const {
  std::vector<Slice> sums(columns_ + 1);
  const auto add = [](float scale, Slice from, Slice& to) {
    for (size_t k = 0; k < kSliceFactors; ++k) to[k] += scale * from[k];
  };
  for (size_t i = 0; i < slots_.size(); ++i) add(1, slices[i].gradient, sums[slots_[i].column]);
  sums.back() = {};  // The sparse part is no column.
  const float share = -1 / static_cast<float>(std::max<size_t>(rows_.rows, 1));
  for (size_t i = 0; i < slots_.size(); ++i) {
    add(share * static_cast<float>(slots_[i].count), sums[slots_[i].column], slices[i].gradient);
  }
}

// Features in shared slots are left out, so the servers store nothing for them.
void MachineBatch::WritePush() {
  // Factors that are all zero have no gradient, so the first push holds some noise. All steps in
  // flight may admit a feature, and they share that push.
  const float share = static_cast<float>(rows_.rows) / static_cast<float>(RowsInFlight(job_));
  const float deviation =
      kFirstFactor * factor_matrix_.learning_rate() * factor_matrix_.beta() * std::min(share, 1.0F);
  std::vector<float> noise(rank_);
  for (size_t i = 0; i < pushed_keys_.size(); ++i) {
    const size_t slot = columns_ + 1 + i;
    float* row = &factors_[i * rank_];
    for (size_t first = 0; first < rank_; first += kSliceFactors) {
      CopyUpToSlice(slices_[first / kSliceFactors][slot].gradient.data(), rank_ - first,
                    row + first);
    }
    // Centring leaves only rounding errors to a value that all rows have.
    const bool in_all_rows = slots_[slot].column < columns_ && slots_[slot].count == rows_.rows;
    if (in_all_rows) std::fill_n(row, rank_, 0.0F);
    if (row[0] == 0) row[0] = kTrace;
    if (!slots_[slot].admitted) continue;
    FillWithNoise(job_.seed(), 0, pushed_keys_[i], deviation, noise);
    for (size_t k = 0; k < rank_; ++k) row[k] += noise[k];
  }
}

std::optional<KeyedValues> MachineBatch::NarrowedPush(MatrixId matrix) {
  if (matrix != FactorMatrix(job_.matrices_size())) return std::nullopt;
  return KeyedValues{matrix, Precision::kBfloat16, pushed_keys_,
                     std::span(factors_).first(pushed_keys_.size() * rank_)};
}

}  // namespace nightjar
