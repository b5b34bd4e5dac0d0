#include "learn/design_matrix.h"

#include <numeric>

#include "learn/distinct.h"

namespace nightjar {
namespace {

// Formats with fixed columns: each row has one feature, of value 1, in each column.
class OneHotColumns : public DesignMatrix {
 public:
  explicit OneHotColumns(const pb::JobSpec& job) : job_(job) {
    for (const pb::MatrixSpec& matrix : job.matrices()) {
      for (const uint32_t source : matrix.columns()) columns_.emplace_back().source = source;
    }
  }

  void Clear() override {
    rows_ = 0;
    for (Column& column : columns_) column.distinct.Clear();
  }

  void Add(const Rows& rows) override {
    for (Column& column : columns_) {
      if (column.ids.size() < rows_ + rows.size()) column.ids.resize(rows_ + rows.size());
      column.distinct.Add(rows.columns[column.source], column.ids.data() + rows_);
    }
    rows_ += rows.size();
  }

  void Multiply(std::span<const float> per_place, std::span<float> per_row) const override {
    ForEachGroup(per_place.data(), [&](const auto group) {
      for (size_t row = 0; row < per_row.size(); ++row) {
        float sum = per_row[row];
        for (const auto& [ids, values] : group) sum += values[ids[row]];
        per_row[row] = sum;
      }
    });
  }

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    ForEachGroup(per_place.data(), [&](const auto group) {
      for (size_t row = 0; row < per_row.size(); ++row) {
        const float term = per_row[row];
        for (const auto& [ids, sums] : group) sums[ids[row]] += term;
      }
    });
  }

  void Count(std::span<int64_t> per_place) const override {
    ForEachGroup(per_place.data(), [rows = rows_](const auto group) {
      for (size_t row = 0; row < rows; ++row) {
        for (const auto& [ids, counts] : group) ++counts[ids[row]];
      }
    });
  }

  std::vector<size_t> GroupingPlaces() const override {
    std::vector<size_t> places;
    for (const Column& column : columns_) {
      if (column.varies && column.distinct.features().size() == 1) {
        places.push_back(column.first_place);
      }
    }
    return places;
  }

 private:
  struct Column {
    uint32_t source = 0;  // Its index in Rows::columns.
    Distinct<uint16_t> distinct;
    std::vector<uint16_t> ids;  // By row.
    size_t first_place = 0;
    std::optional<Feature> first_seen;  // These two outlast the step.
    bool varies = false;
  };

  void AssignPlaces() override {
    keys_.clear();
    matrix_ends_.clear();
    auto column = columns_.begin();
    for (const pb::MatrixSpec& matrix : job_.matrices()) {
      for (const auto end = column + matrix.columns_size(); column != end; ++column) {
        const std::span<const Feature> features = column->distinct.features();
        if (!features.empty()) {
          column->first_seen = column->first_seen.value_or(features[0]);
          column->varies |= features.size() > 1 || features[0] != column->first_seen;
        }
        column->first_place = keys_.size();
        keys_.resize(keys_.size() + features.size());
        std::ranges::transform(features, keys_.data() + column->first_place,
                               [rows = matrix.rows()](Feature f) { return KeyOfFeature(f, rows); });
      }
      matrix_ends_.push_back(keys_.size());
    }
  }

  // Hands `pass` the ids and places of a few columns at a time. Their places fit in cache together,
  // and one column's additions to a frequent feature no longer wait for each other.
  template <typename Value, typename Pass>
  void ForEachGroup(Value* per_place, Pass pass) const {
    const auto at = [&](size_t i) {
      return std::pair(columns_[i].ids.data(), per_place + columns_[i].first_place);
    };
    size_t i = 0;
    for (; i + 4 <= columns_.size(); i += 4)
      pass(std::array{at(i), at(i + 1), at(i + 2), at(i + 3)});
    for (; i < columns_.size(); ++i) pass(std::array{at(i)});
  }

  const pb::JobSpec& job_;
  std::vector<Column> columns_;  // By matrix.
  size_t rows_ = 0;
};

// libsvm: each row lists its features and their values.
class ListedFeatures : public DesignMatrix {
 public:
  explicit ListedFeatures(const pb::JobSpec& job) : job_(job) {}

  void Clear() override {
    distinct_.Clear();
    row_ends_.clear();
    places_.clear();
    values_.clear();
  }

  void Add(const Rows& rows) override {
    const size_t before = places_.size();
    for (const uint32_t end : rows.row_ends) row_ends_.push_back(before + end);
    places_.resize(before + rows.features.size());
    distinct_.Add(rows.features, places_.data() + before);
    values_.insert(values_.end(), rows.values.begin(), rows.values.end());
  }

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

  void Count(std::span<int64_t> per_place) const override {
    for (const uint32_t place : places_) ++per_place[place];
  }

 private:
  // A counting sort of the distinct features by matrix.
  void AssignPlaces() override {
    const std::span<const Feature> features = distinct_.features();
    const auto matrices = static_cast<uint32_t>(job_.matrices_size());
    matrix_ends_.assign(matrices, 0);
    for (const Feature feature : features) ++matrix_ends_[MatrixOfFeature(feature, matrices)];
    std::exclusive_scan(matrix_ends_.begin(), matrix_ends_.end(), matrix_ends_.begin(), size_t{0});
    keys_.resize(features.size());
    place_of_id_.resize(features.size());
    for (size_t id = 0; id < features.size(); ++id) {
      const MatrixId matrix = MatrixOfFeature(features[id], matrices);
      const size_t place = matrix_ends_[matrix]++;
      keys_[place] = KeyOfFeature(features[id], job_.matrices(static_cast<int>(matrix)).rows());
      place_of_id_[id] = static_cast<uint32_t>(place);
    }
    for (uint32_t& id : places_) id = place_of_id_[id];
  }

  const pb::JobSpec& job_;
  Distinct<uint32_t> distinct_;
  std::vector<size_t> row_ends_;
  std::vector<uint32_t> places_;  // By entry. Until AssignPlaces they are ids.
  std::vector<float> values_;
  std::vector<uint32_t> place_of_id_;
};

}  // namespace

std::unique_ptr<DesignMatrix> DesignMatrix::Create(const pb::JobSpec& job) {
  if (job.input().format() == pb::InputSpec::LIBSVM) return std::make_unique<ListedFeatures>(job);
  return std::make_unique<OneHotColumns>(job);
}

}  // namespace nightjar
