// A factorization machine's step: the interactions, on top of a logistic regression's step.
#pragma once

#include "learn/models/distinct.h"
#include "learn/models/fm/kernels.h"
#include "learn/models/key_places.h"
#include "learn/models/lr/logistic.h"
#include "learn/models/value_scales.h"

namespace nightjar {

// For the level sample. In one epoch a row leaves too little in the factors to matter.
inline bool KeepsFactorGradients(const pb::JobSpec& job) { return job.epochs() > 1; }

inline float FactorBetaShare(const pb::JobSpec& job) {
  return job.has_factor_beta_share() ? job.factor_beta_share() : 1;
}

class MachineBatch : public Batch {
 public:
  explicit MachineBatch(const pb::JobSpec& job);

  void Clear() override;
  void Add(const Rows& rows) override;
  std::vector<KeyedValues> Seal() override;
  double Learn(const StepContext& step) override;
  std::optional<KeyedValues> NarrowedPush(MatrixId matrix) override;
  std::span<const float> Score() override;
  void VisitColumns(const ColumnVisitor& visit) const override { linear_.VisitColumns(visit); }
  float bias() const override { return linear_.bias(); }
  std::span<const float> residuals() const override { return linear_.residuals(); }
  void AddOwnGradients(uint64_t job_rows, size_t row, std::vector<float>& gradients) const override;
  void Unlearn(const Rows& sample, const std::function<void()>& pull_squares,
               std::span<float> scores) override;

 private:
  // Only features that have factors, or get them in this step, have a slot of their own. The others
  // of a column share the slot of its number, which keeps the kernels' memory small.
  struct Slot {
    uint32_t count = 0;
    uint32_t column = 0;  // `columns_` for the sparse part.
    bool admitted = false;
  };

  // A column's hot keys come first among its keys, and its cold rows last among its entries.
  struct ColumnStart {
    size_t key;
    size_t entry;
  };

  size_t first_bag_key() const { return starts_.back().key; }
  std::span<const RowAndPlace> ColdRows(size_t column) const;
  void AddToBag(const Rows& rows);
  void CountUses();
  void WriteIds(size_t column, auto id_of_key);
  void VisitFeatures(size_t row, size_t first_of_bag, auto visit) const;
  std::vector<float> PairWeights() const;
  bool WaitsForFactors(uint32_t column) const;
  void AssignSlots(const StepContext& step);
  void AddSlot(size_t key, Slot slot);
  void CentreGradients(std::span<FactorSlice> slices) const;
  void WritePush();

  const pb::JobSpec& job_;
  const pb::MatrixSpec& factor_matrix_;
  size_t rank_;
  pb::JobSpec linear_job_;
  LogisticBatch linear_;
  Fields fields_;
  size_t columns_;  // Those that have factors, which crosses do not.
  ValueScaler scaler_;

  using Column = OneHotColumn<Key>;
  std::vector<Column> own_columns_;
  KeyPlaces<Key> places_;
  std::vector<ColumnStart> starts_;  // Of each own column, and of the bag.
  Distinct<Feature, uint32_t> bag_;
  std::vector<Feature> bag_features_;
  FieldRows rows_;  // The bag's ids are those of `bag_`, until Learn makes them slots.
  PlainVector<Key> keys_;
  std::vector<Slot> uses_;      // By key.
  std::vector<float> factors_;  // By key. After Learn, the gradients of `pushed_keys_`.
  std::vector<Key> pair_keys_;
  std::vector<float> pair_values_;
  std::vector<float> learnt_pairs_;  // [field][field]: the weights that Learn used.

  std::vector<Slot> slots_;
  std::vector<uint32_t> slot_of_key_;
  std::vector<Key> pushed_keys_;                  // Of the slots that are not shared.
  std::vector<std::vector<FactorSlice>> slices_;  // [slice][slot]
  std::vector<float> interactions_;               // By row.
};

}  // namespace nightjar
