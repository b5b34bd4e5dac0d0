#include "learn/models/one_hot_columns.h"

#include "base/prefetch.h"
#include "core/protocol/shard_map.h"
#include "learn/models/code_passes.h"
#include "learn/models/key_places.h"

namespace nightjar {
namespace {

// Tells a column by which the input is grouped from one that is only dominated by one value, and so
// has no other in some steps by chance.
class ColumnHistory {
 public:
  // The features follow so many `rows` of their step.
  void Add(std::span<const Feature> features, size_t rows) {
    if (rows == 0) {
      first_ = features[0];
      is_uniform_ = true;
      differing_in_step_ = 0;
    }
    if (rows < kComparedRows) {
      const auto compared = features.first(std::min(features.size(), kComparedRows - rows));
      differing_in_step_ += compared.size() - std::ranges::count(compared, first_);
    }
    is_uniform_ =
        is_uniform_ && std::ranges::all_of(features, [&](Feature f) { return f == first_; });
  }

  void EndStep(size_t rows) {
    constexpr size_t kFewestRows = 8;
    is_uniform_ &= rows > 0;
    if (rows < kFewestRows) return;
    compared_ += std::min(rows, kComparedRows);
    differing_ += differing_in_step_;
    if (!is_uniform_) return;
    has_changed_ |= last_only_ && last_only_ != first_;
    last_only_ = first_;
  }

  Feature first() const { return first_; }

  // Whether a step of this size has only one value, and that is beyond chance.
  bool IsGrouped(size_t rows) const {
    return is_uniform_ && (has_changed_ || rows * differing_ > 30 * compared_);
  }

  bool IsConstant() const {
    return is_uniform_ && compared_ > 0 && differing_ == 0 && !has_changed_;
  }

 private:
  static constexpr size_t kComparedRows = 64;

  Feature first_ = 0;  // These three are of the step in hand.
  bool is_uniform_ = false;
  uint64_t differing_in_step_ = 0;

  uint64_t compared_ = 0;  // Rows, with the first of their step.
  uint64_t differing_ = 0;
  std::optional<Feature> last_only_;
  bool has_changed_ = false;
};

// The product with X has two factors. The entries take weights to the cold rows and to the hot
// codes, and the passes over the codes take those to their rows.
template <typename StoredKey>
class OneHotColumns : public DesignMatrix {
 public:
  explicit OneHotColumns(const pb::JobSpec& job) : job_(job) {
    for (const pb::MatrixSpec& matrix : job.matrices()) {
      for (const uint32_t source : matrix.columns()) {
        columns_.emplace_back(matrix.rows(), std::min(job.step_rows(), kMaxStepRows));
        sources_.push_back({source, matrix.rows()});
      }
    }
  }

  void Clear() override {
    for (Column& column : columns_) column.Clear();
    rows_ = 0;
  }

  void Add(const Rows& rows) override {
    if (rows.size() == 0) return;
    for (size_t i = 0; i < columns_.size(); ++i) {
      const std::span<const Feature> features = rows.columns[sources_[i].column];
      columns_[i].Add(features);
      sources_[i].history.Add(features, rows_);
    }
    rows_ += rows.size();
  }

  size_t entries() const override { return rows_ * columns_.size(); }

  void Multiply(std::span<const float> per_place, std::span<float> per_row) const override {
    sums_.assign(per_row.begin(), per_row.end());
    sums_.resize(places_.end_row());
    float* const sums = sums_.data();
    ForEachEntry(per_place.data(), [sums](size_t row, float weight) { sums[row] += weight; });
    passes_.Gather(sums, sums);
    std::copy_n(sums, rows_, per_row.begin());
  }

  void MultiplyInOrder(std::span<const float> per_place, std::span<float> per_row) const override {
    VisitColumns(per_place, [&](uint32_t, std::span<const float> terms) {
      std::ranges::transform(per_row, terms, per_row.begin(), std::plus());
    });
  }

  void VisitColumns(std::span<const float> per_place, const ColumnVisitor& visit) const override {
    auto source = sources_.begin();
    ForEachColumn([&](size_t place) { return per_place[place]; },
                  [&](std::span<const float> weights) { visit(source++->column, weights); });
  }

  void SpreadByColumn(std::span<const float> per_column,
                      std::span<float> per_place) const override {
    const std::vector<uint32_t> places = places_.PlacesInOrder();
    auto place = places.begin();
    for (size_t i = 0; i < columns_.size(); ++i) {
      const float value = per_column[sources_[i].column];
      for (size_t left = columns_[i].hot().keys().size() + columns_[i].cold_rows().size(); left > 0;
           --left) {
        per_place[*place++] = value;
      }
    }
  }

  void VisitEntries(const EntryVisitor& visit) const override {
    ForEachColumn(std::identity(), [&](std::span<const uint32_t> places) {
      for (size_t row = 0; row < rows_; ++row) visit(row, places[row], 1);
    });
  }

  void MultiplyTransposed(std::span<const float> per_row,
                          std::span<float> per_place) const override {
    sums_.assign(per_row.begin(), per_row.end());
    AddToPlaces(per_place);
  }

  void Count(std::span<int64_t> per_place) const override {
    static_assert(kMaxStepRows <= 1 << 24, "a code's count must be exact as a float");
    sums_.assign(rows_, 1);
    AddToPlaces(per_place);
  }

  std::vector<size_t> ConstantPlaces() const override {
    return PlacesOfOnlyValues(std::mem_fn(&ColumnHistory::IsConstant));
  }

  std::vector<size_t> GroupingPlaces() const override {
    return PlacesOfOnlyValues([&](const auto& history) { return history.IsGrouped(rows_); });
  }

 private:
  using Column = OneHotColumn<StoredKey>;

  struct Source {
    uint32_t column;  // In Rows::columns.
    uint64_t matrix_rows;
    ColumnHistory history;
  };

  void AssignPlaces() override {
    for (Column& column : columns_) column.Seal();
    keys_.clear();
    matrix_ends_.clear();
    places_.Clear(rows_);
    std::span<const Column> left = columns_;
    for (const pb::MatrixSpec& matrix : job_.matrices()) {
      places_.AddMatrix(left.first(matrix.columns_size()), matrix.rows(),
                        std::max(ShardMap(job_).shards(), 1U), keys_);
      left = left.subspan(matrix.columns_size());
      matrix_ends_.push_back(keys_.size());
    }
    for (Source& source : sources_) source.history.EndStep(rows_);

    std::vector<CodedColumn> coded(columns_.size());
    for (size_t i = 0, row = rows_; i < columns_.size(); row += coded[i++].codes) {
      coded[i].codes = columns_[i].hot().codes();
      coded[i].first_value = row;
      if (columns_[i].hot().code_bytes() == 1) {
        coded[i].narrow = columns_[i].template codes<uint8_t>().data();
      } else {
        coded[i].wide = columns_[i].template codes<uint16_t>().data();
      }
    }
    passes_.Plan(std::move(coded), rows_);
  }

  // Gives `visit` each row's `of_place`, for one column after another.
  void ForEachColumn(auto of_place, auto visit) const {
    using Value = std::decay_t<decltype(of_place(uint32_t{}))>;
    const std::vector<uint32_t> places = places_.PlacesInOrder();
    auto place = places.begin();
    std::vector<Value> by_code;
    std::vector<Value> by_row(rows_);
    for (const Column& column : columns_) {
      by_code.resize(column.hot().codes());
      for (Value& value : std::span(by_code).subspan(1)) value = of_place(*place++);
      column.Expand(by_code.data(), by_row.data());
      for (const uint32_t row : column.cold_rows()) by_row[row] = of_place(*place++);
      visit(by_row);
    }
  }

  // `sums_` has a term for each row.
  template <typename Value>
  void AddToPlaces(std::span<Value> per_place) const {
    sums_.resize(places_.end_row());
    float* const sums = sums_.data();
    passes_.Scatter(sums, sums);
    ForEachEntry(per_place.data(),
                 [sums](size_t row, Value& sum) { sum += static_cast<Value>(sums[row]); });
  }

  // The places rise with the entries, but for repeats.
  void ForEachEntry(auto* per_place, auto visit) const {
    constexpr size_t kAhead = 256;
    ForEachInLines(
        places_.entries(),
        [=](RowAndPlace entry, size_t) { visit(entry.row, per_place[entry.place]); },
        [=](const RowAndPlace& entry) {
          Prefetch(&entry, kAhead);
          Prefetch(per_place + entry.place, kAhead);
        });
  }

  std::vector<size_t> PlacesOfOnlyValues(auto is_wanted) const {
    std::vector<size_t> places;
    for (size_t i = 0; i < sources_.size(); ++i) {
      const auto& [column, matrix_rows, history] = sources_[i];
      if (!is_wanted(history)) continue;
      places.push_back(places_.PlaceOf(i, KeyOfFeature(history.first(), matrix_rows), keys_));
    }
    return places;
  }

  const pb::JobSpec& job_;
  std::vector<Column> columns_;  // These two by matrix.
  std::vector<Source> sources_;
  size_t rows_ = 0;
  KeyPlaces<StoredKey> places_;
  CodePasses passes_;
  mutable std::vector<float> sums_;  // By row, and then by code.
};

}  // namespace

std::unique_ptr<DesignMatrix> MakeOneHotColumns(const pb::JobSpec& job) {
  const bool short_keys = std::ranges::all_of(job.matrices(), [](const pb::MatrixSpec& matrix) {
    return matrix.rows() > 0 && matrix.rows() <= UINT32_MAX;
  });
  if (short_keys) return std::make_unique<OneHotColumns<uint32_t>>(job);
  return std::make_unique<OneHotColumns<Key>>(job);
}

}  // namespace nightjar
