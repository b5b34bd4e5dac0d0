#include "models/design_matrix.h"

#include <numeric>

#include "base/vectorize.h"
#include "input/column_encoder.h"
#include "models/distinct.h"
#include "models/value_scales.h"

namespace nightjar {
namespace {

// KeyOfFeature for a matrix of fewer than 2^32 rows, in products that vector units have.
NJ_VECTORIZED void WriteKeys(std::span<const Feature> features, uint64_t rows, uint32_t* keys) {
  const uint64_t range = static_cast<uint32_t>(rows - 1);
  for (const Feature feature : features) {
    const uint64_t carry = ((feature & 0xffffffff) * range) >> 32;
    *keys++ = 1 + static_cast<uint32_t>(((feature >> 32) * range + carry) >> 32);
  }
}

void WriteKeys(std::span<const Feature> features, uint64_t rows, Key* keys) {
  for (const Feature feature : features) *keys++ = KeyOfFeature(feature, rows);
}

// Tells a column by which the input is grouped from one that is only dominated by one value, and so
// has no other in some steps by chance.
class ColumnHistory {
 public:
  // `ids` number the step's values by first appearance. `only` is its value, if it has just one.
  void Add(std::span<const uint32_t> ids, std::optional<Key> only) {
    constexpr size_t kFewestRows = 8;
    constexpr size_t kComparedRows = 64;
    if (ids.size() < kFewestRows) return;
    ids = ids.first(std::min(ids.size(), kComparedRows));
    compared_ += ids.size();
    differing_ += ids.size() - std::ranges::count(ids, 0);
    if (!only) return;
    has_changed_ |= last_only_ && last_only_ != only;
    last_only_ = only;
  }

  // Whether it is beyond chance that a step of this size has only one value.
  bool IsGrouped(size_t rows) const { return has_changed_ || rows * differing_ > 30 * compared_; }

 private:
  uint64_t compared_ = 0;  // Rows, with the first of their step.
  uint64_t differing_ = 0;
  std::optional<Key> last_only_;
  bool has_changed_ = false;
};

// Formats with fixed columns: each row has one feature, of value 1, in each column.
// A step's keys are first only stored, and then numbered a column at a time, so that one small
// table serves all columns and stays in cache.
template <typename StoredKey>
class OneHotColumns : public DesignMatrix {
 public:
  explicit OneHotColumns(const pb::JobSpec& job) : job_(job) {
    for (const pb::MatrixSpec& matrix : job.matrices()) {
      for (const uint32_t source : matrix.columns()) columns_.push_back({source, matrix.rows()});
    }
  }

  void Clear() override { rows_ = 0; }

  void Add(const Rows& rows) override {
    for (Column& column : columns_) {
      if (column.keys.size() < rows_ + rows.size()) column.keys.resize(rows_ + rows.size());
    }
    for (size_t i = 0; i < columns_.size(); ++i) {
      // Stores that miss the cache wait in line, while prefetches overlap.
      const StoredKey* next = columns_[std::min(i + 1, columns_.size() - 1)].keys.data() + rows_;
      for (size_t row = 0; row < rows.size(); row += 16) __builtin_prefetch(next + row, 1, 2);
      Column& column = columns_[i];
      WriteKeys(rows.columns[column.source], column.matrix_rows, column.keys.data() + rows_);
    }
    rows_ += rows.size();
  }

  size_t entries() const override { return rows_ * columns_.size(); }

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
      if (column.places == 1 && column.history.IsGrouped(rows_)) {
        places.push_back(column.first_place);
      }
    }
    return places;
  }

 private:
  struct Column {
    uint32_t source = 0;  // Its index in Rows::columns.
    uint64_t matrix_rows = 0;
    std::vector<StoredKey> keys;  // These two by row.
    std::vector<uint32_t> ids;
    size_t first_place = 0;
    size_t places = 0;
    ColumnHistory history;
  };

  void AssignPlaces() override {
    keys_.clear();
    matrix_ends_.clear();
    auto column = columns_.begin();
    for (const pb::MatrixSpec& matrix : job_.matrices()) {
      for (int i = 0; i < matrix.columns_size(); ++i) AssignPlaces(*column++);
      matrix_ends_.push_back(keys_.size());
    }
  }

  void AssignPlaces(Column& column) {
    if (column.ids.size() < rows_) column.ids.resize(rows_);
    distinct_.Clear(column.places);
    distinct_.Add(std::span(column.keys).first(rows_), column.ids.data());
    const std::span<const StoredKey> keys = distinct_.hashes();
    column.first_place = keys_.size();
    column.places = keys.size();
    keys_.insert(keys_.end(), keys.begin(), keys.end());
    column.history.Add(std::span(column.ids).first(rows_),
                       keys.size() == 1 ? std::optional<Key>(keys[0]) : std::nullopt);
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
  Distinct<StoredKey, uint32_t> distinct_;
};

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

  void Count(std::span<int64_t> per_place) const override {
    for (const uint32_t place : places_) ++per_place[place];
  }

 private:
  // A counting sort of the distinct features by matrix.
  void AssignPlaces() override {
    const std::span<const Feature> features = distinct_.hashes();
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
  ValueScaler scaler_;
  Distinct<Feature, uint32_t> distinct_;
  std::vector<size_t> row_ends_;
  std::vector<uint32_t> places_;  // By entry. Until AssignPlaces they are ids.
  std::vector<float> values_;
  std::vector<uint32_t> place_of_id_;
};

std::unique_ptr<DesignMatrix> MakeColumns(const pb::JobSpec& job) {
  const bool short_keys = std::ranges::all_of(job.matrices(), [](const pb::MatrixSpec& matrix) {
    return matrix.rows() > 0 && matrix.rows() <= UINT32_MAX;
  });
  if (short_keys) return std::make_unique<OneHotColumns<uint32_t>>(job);
  return std::make_unique<OneHotColumns<Key>>(job);
}

}  // namespace

// Input with list columns: the places of the columns, and then those of the lists' items.
class ColumnsAndLists : public DesignMatrix {
 public:
  explicit ColumnsAndLists(const pb::JobSpec& job)
      : columns_(MakeColumns(job)), items_(std::make_unique<ListedFeatures>(job)) {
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

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    columns_->MultiplyTransposed(per_row, per_place);
    items_->MultiplyTransposed(per_row, per_place.subspan(first_item()));
  }

  void Count(std::span<int64_t> per_place) const override {
    columns_->Count(per_place);
    items_->Count(per_place.subspan(first_item()));
  }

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
  return MakeColumns(job);
}

}  // namespace nightjar
