#include "learn/models/design_matrix.h"

#include <numeric>
#include <utility>

#include "data/input/encode/column_encoder.h"
#include "learn/models/distinct.h"
#include "learn/models/one_hot_columns.h"
#include "learn/models/value_scales.h"

namespace nightjar {
namespace {

// libsvm: each row lists its features and their values.
class ListedFeatures : public DesignMatrix {
 public:
  explicit ListedFeatures(const pb::JobSpec& job) : job_(job), scaler_(job.input()) {}

  void Clear() override {
    distinct_.Clear();
    row_ends_.clear();
    places_.clear();
    values_.clear();
  }

  void Add(const Rows& unscaled) override {
    const Rows& rows = scaler_.Scale(unscaled);
    const size_t before = places_.size();
    for (const uint32_t end : rows.row_ends) row_ends_.push_back(before + end);
    places_.resize(before + rows.features.size());
    distinct_.Add(rows.features, places_.data() + before);
    values_.insert(values_.end(), rows.values.begin(), rows.values.end());
  }

  size_t entries() const override { return places_.size(); }

  void Multiply(std::span<const float> per_place, std::span<float> per_row) const override {
    for (size_t row = 0, i = 0; row < per_row.size(); ++row) {
      float sum = per_row[row];
      for (; i < row_ends_[row]; ++i) sum += per_place[places_[i]] * values_[i];
      per_row[row] = sum;
    }
  }

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    for (size_t row = 0, i = 0; row < per_row.size(); ++row) {
      const float term = per_row[row];
      for (; i < row_ends_[row]; ++i) per_place[places_[i]] += term * values_[i];
    }
  }

  void VisitEntries(const EntryVisitor& visit) const override {
    std::vector<float> sums(keys_.size());
    for (size_t row = 0, i = 0; row < row_ends_.size(); ++row) {
      for (size_t j = i; j < row_ends_[row]; ++j) sums[places_[j]] += values_[j];
      for (; i < row_ends_[row]; ++i) {
        if (sums[places_[i]] != 0) visit(row, places_[i], std::exchange(sums[places_[i]], 0));
      }
    }
  }

  void SpreadByEntry(const absl::flat_hash_map<Feature, float>& per_entry,
                     std::span<float> per_place) const override {
    for (size_t id = 0; const Feature feature : distinct_.hashes()) {
      const uint32_t place = place_of_id_[id++];
      const auto found = per_entry.find(feature);
      if (found != per_entry.end()) per_place[place] = found->second;
    }
  }

  void Count(std::span<int64_t> per_place) const override {
    for (const uint32_t place : places_) ++per_place[place];
  }

 private:
  // A counting sort of the distinct features by matrix.
  void AssignPlaces() override {
    const std::span<const Feature> features = distinct_.hashes();
    const EntryMatrices matrices(job_);
    matrix_ends_.assign(job_.matrices_size(), 0);
    for (const Feature feature : features) ++matrix_ends_[matrices.Of(feature)];
    std::exclusive_scan(matrix_ends_.begin(), matrix_ends_.end(), matrix_ends_.begin(), size_t{0});
    keys_.resize(features.size());
    place_of_id_.resize(features.size());
    for (size_t id = 0; id < features.size(); ++id) {
      const MatrixId matrix = matrices.Of(features[id]);
      const size_t place = matrix_ends_[matrix]++;
      keys_[place] = KeyOfFeature(features[id], job_.matrices(static_cast<int>(matrix)).rows());
      place_of_id_[id] = static_cast<uint32_t>(place);
    }
    for (uint32_t& id : places_) id = place_of_id_[id];
  }

  const pb::JobSpec& job_;
  ValueScaler scaler_;
  Distinct<Feature, uint32_t> distinct_;
  std::vector<size_t> row_ends_;
  std::vector<uint32_t> places_;  // By entry. Until AssignPlaces they are ids.
  std::vector<float> values_;
  std::vector<uint32_t> place_of_id_;
};

}  // namespace

// Input with list columns: the places of the columns, and then those of the lists' items.
class ColumnsAndLists : public DesignMatrix {
 public:
  explicit ColumnsAndLists(const pb::JobSpec& job)
      : columns_(MakeOneHotColumns(job)), items_(std::make_unique<ListedFeatures>(job)) {
    rounds_ = 2;
  }

  void Clear() override {
    columns_->Clear();
    items_->Clear();
  }

  void Add(const Rows& rows) override {
    columns_->Add(rows);
    items_->Add(rows);
  }

  size_t entries() const override { return columns_->entries() + items_->entries(); }

  void Multiply(std::span<const float> per_place, std::span<float> per_row) const override {
    columns_->Multiply(per_place, per_row);
    items_->Multiply(per_place.subspan(first_item()), per_row);
  }

  void MultiplyInOrder(std::span<const float> per_place, std::span<float> per_row) const override {
    columns_->MultiplyInOrder(per_place, per_row);
    items_->MultiplyInOrder(per_place.subspan(first_item()), per_row);
  }

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    columns_->MultiplyTransposed(per_row, per_place);
    items_->MultiplyTransposed(per_row, per_place.subspan(first_item()));
  }

  void VisitEntries(const EntryVisitor& visit) const override {
    columns_->VisitEntries(visit);
    items_->VisitEntries(
        [&](size_t row, size_t place, float value) { visit(row, first_item() + place, value); });
  }

  void VisitColumns(std::span<const float> per_place, const ColumnVisitor& visit) const override {
    columns_->VisitColumns(per_place, visit);
  }

  void SpreadByColumn(std::span<const float> per_column,
                      std::span<float> per_place) const override {
    columns_->SpreadByColumn(per_column, per_place);
  }

  void SpreadByEntry(const absl::flat_hash_map<Feature, float>& per_entry,
                     std::span<float> per_place) const override {
    items_->SpreadByEntry(per_entry, per_place.subspan(first_item()));
  }

  void Count(std::span<int64_t> per_place) const override {
    columns_->Count(per_place);
    items_->Count(per_place.subspan(first_item()));
  }

  std::vector<size_t> ConstantPlaces() const override { return columns_->ConstantPlaces(); }
  std::vector<size_t> GroupingPlaces() const override { return columns_->GroupingPlaces(); }

 private:
  size_t first_item() const { return columns_->keys_.size(); }

  void AssignPlaces() override {
    columns_->AssignPlaces();
    items_->AssignPlaces();
    keys_ = columns_->keys_;
    keys_.insert(keys_.end(), items_->keys_.begin(), items_->keys_.end());
    matrix_ends_ = columns_->matrix_ends_;
    for (const size_t end : items_->matrix_ends_) matrix_ends_.push_back(first_item() + end);
  }

  std::unique_ptr<DesignMatrix> columns_;
  std::unique_ptr<DesignMatrix> items_;
};

std::unique_ptr<DesignMatrix> DesignMatrix::Create(const pb::JobSpec& job) {
  if (job.input().format() == pb::InputSpec::LIBSVM) return std::make_unique<ListedFeatures>(job);
  if (HasLists(job.input())) return std::make_unique<ColumnsAndLists>(job);
  return MakeOneHotColumns(job);
}

}  // namespace nightjar
