#include "models/design_matrix.h"

#include <numeric>

#include "input/column_encoder.h"
#include "models/distinct.h"
#include "models/one_hot_column.h"
#include "models/value_scales.h"

namespace nightjar {
namespace {

// Tells a column by which the input is grouped from one that is only dominated by one value, and so
// has no other in some steps by chance.
class ColumnHistory {
 public:
  // `only` is the step's value, if it has just one.
  void Add(std::span<const uint16_t> codes, std::optional<Key> only) {
    constexpr size_t kFewestRows = 8;
    constexpr size_t kComparedRows = 64;
    if (codes.size() < kFewestRows) return;
    codes = codes.first(std::min(codes.size(), kComparedRows));
    compared_ += codes.size();
    differing_ += codes.size() - std::ranges::count(codes, codes[0]);  // The first row is hot.
    if (!only) return;
    has_changed_ |= last_only_ && last_only_ != only;
    last_only_ = only;
  }

  // Whether it is beyond chance that a step of this size has only one value.
  bool IsGrouped(size_t rows) const { return has_changed_ || rows * differing_ > 30 * compared_; }

  bool IsConstant() const { return compared_ > 0 && differing_ == 0 && !has_changed_; }

 private:
  uint64_t compared_ = 0;  // Rows, with the first of their step.
  uint64_t differing_ = 0;
  std::optional<Key> last_only_;
  bool has_changed_ = false;
};

// Formats with fixed columns: each row has one feature, of value 1, in each column.
template <typename StoredKey>
class OneHotColumns : public DesignMatrix {
 public:
  explicit OneHotColumns(const pb::JobSpec& job) : job_(job) {
    const size_t expected_rows = std::min(job.step_rows(), kMaxStepRows);
    size_t columns = 0;
    for (const pb::MatrixSpec& matrix : job.matrices()) columns += matrix.columns_size();
    for (const pb::MatrixSpec& matrix : job.matrices()) {
      for (const uint32_t source : matrix.columns()) {
        columns_.emplace_back(matrix.rows(), expected_rows, columns);
        sources_.push_back(source);
      }
    }
    histories_.resize(columns_.size());
  }

  void Clear() override {
    for (Column& column : columns_) column.Clear();
    rows_ = 0;
  }

  void Add(const Rows& rows) override {
    for (size_t i = 0; i < columns_.size(); ++i) {
      // Stores that miss the cache wait in line, while prefetches overlap.
      if (i + 1 < columns_.size()) columns_[i + 1].Prefetch(rows.size());
      columns_[i].Add(rows.columns[sources_[i]]);
    }
    rows_ += rows.size();
  }

  size_t entries() const override { return rows_ * columns_.size(); }

  void Multiply(std::span<const float> per_place, std::span<float> per_row) const override {
    ForEachGroup([&](const auto group) { Gather(group, per_place.data(), per_row.data()); });
  }

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    const auto term = [terms = per_row.data()](size_t row) { return terms[row]; };
    ForEachGroup([&](const auto group) { Scatter(group, term, per_place.data()); });
  }

  void Count(std::span<int64_t> per_place) const override {
    const auto one = [](size_t) { return uint32_t{1}; };
    ForEachGroup([&](const auto group) { Scatter(group, one, per_place.data()); });
  }

  std::vector<size_t> ConstantPlaces() const override {
    std::vector<size_t> places;
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (columns_[i].places() == 1 && histories_[i].IsConstant())
        places.push_back(columns_[i].first_place());
    }
    return places;
  }

  std::vector<size_t> GroupingPlaces() const override {
    std::vector<size_t> places;
    for (size_t i = 0; i < columns_.size(); ++i) {
      if (columns_[i].places() == 1 && histories_[i].IsGrouped(rows_)) {
        places.push_back(columns_[i].first_place());
      }
    }
    return places;
  }

 private:
  using Column = OneHotColumn<StoredKey>;
  static constexpr size_t kBlockRows = Column::kBlockRows;
  static constexpr size_t kGroup = 4;
  // A hot key's sum is handed over this often, before its rounding grows large.
  static constexpr size_t kSummedRows = 64 * kBlockRows;

  void AssignPlaces() override {
    keys_.clear();
    matrix_ends_.clear();
    for (size_t i = 0; const pb::MatrixSpec& matrix : job_.matrices()) {
      for (const size_t end = i + matrix.columns_size(); i < end; ++i) {
        Column& column = columns_[i];
        column.AssignPlaces(numbering_, keys_);
        histories_[i].Add(column.codes(),
                          column.places() == 1 ? std::optional(keys_.back()) : std::nullopt);
      }
      matrix_ends_.push_back(keys_.size());
    }
  }

  // Hands `pass` a few columns at a time. Their tables fit in cache together, and one column's
  // additions to a frequent feature no longer wait for each other.
  void ForEachGroup(auto pass) const {
    std::span<const Column> left = columns_;
    for (; left.size() >= kGroup; left = left.subspan(kGroup)) pass(left.template first<kGroup>());
    if (left.size() == 3) pass(left.template first<3>());
    if (left.size() == 2) pass(left.template first<2>());
    if (left.size() == 1) pass(left.template first<1>());
  }

  template <size_t kCount>
  static std::array<const uint16_t*, kCount> CodesOf(std::span<const Column, kCount> group) {
    std::array<const uint16_t*, kCount> codes{};
    for (size_t i = 0; i < kCount; ++i) codes[i] = group[i].codes().data();
    return codes;
  }

  // A row's terms are added in the order of the columns, so its sum is the same in any step.
  template <size_t kCount>
  void Gather(std::span<const Column, kCount> group, const float* per_place, float* per_row) const {
    std::array<typename Column::template ByCode<float>, kCount> tables;  // NOLINT(*-member-init)
    const auto fetch = [&](size_t i) {
      return [=, table = tables[i].data()](size_t code, size_t place) {
        table[code] = per_place[place];
      };
    };
    const auto codes = CodesOf(group);
    for (size_t i = 0; i < kCount; ++i) group[i].ForEachHot(fetch(i));
    for (size_t first = 0; first < rows_; first += kBlockRows) {
      for (size_t i = 0; i < kCount; ++i) group[i].ForEachCold(first / kBlockRows, fetch(i));
      const size_t end = std::min(first + kBlockRows, rows_);
#pragma GCC unroll 4
      for (size_t row = first; row < end; ++row) {
        float sum = per_row[row];
        for (size_t i = 0; i < kCount; ++i) sum += tables[i][codes[i][row]];
        per_row[row] = sum;
      }
    }
  }

  template <size_t kCount, typename Term, typename Value>
  void Scatter(std::span<const Column, kCount> group, Term term, Value* per_place) const {
    using Sum = decltype(term(0));
    std::array<typename Column::template ByCode<Sum>, kCount> tables;  // NOLINT(*-member-init)
    const auto zero = [&](size_t i) {
      return [table = tables[i].data()](size_t code, size_t) { table[code] = 0; };
    };
    const auto deliver = [&](size_t i) {
      return [=, table = tables[i].data()](size_t code, size_t place) {
        per_place[place] += table[code];
      };
    };
    const auto codes = CodesOf(group);
    for (size_t first = 0; first < rows_; first += kBlockRows) {
      for (size_t i = 0; i < kCount && first % kSummedRows == 0; ++i) group[i].ForEachHot(zero(i));
      for (size_t i = 0; i < kCount; ++i) group[i].ForEachCold(first / kBlockRows, zero(i));
      const size_t end = std::min(first + kBlockRows, rows_);
#pragma GCC unroll 4
      for (size_t row = first; row < end; ++row) {
        const Sum addend = term(row);
        for (size_t i = 0; i < kCount; ++i) tables[i][codes[i][row]] += addend;
      }
      for (size_t i = 0; i < kCount; ++i) group[i].ForEachCold(first / kBlockRows, deliver(i));
      if (end % kSummedRows != 0 && end < rows_) continue;
      for (size_t i = 0; i < kCount; ++i) group[i].ForEachHot(deliver(i));
    }
  }

  const pb::JobSpec& job_;
  std::vector<Column> columns_;    // These three by matrix.
  std::vector<uint32_t> sources_;  // Indices in Rows::columns.
  std::vector<ColumnHistory> histories_;
  size_t rows_ = 0;
  KeyNumbering<StoredKey> numbering_;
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
  return MakeColumns(job);
}

}  // namespace nightjar
