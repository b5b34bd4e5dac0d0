#include "registry/model_io/row_changes.h"

#include "base/vectorize.h"
#include "core/table/row_block.h"

namespace nightjar {
namespace {

NJ_VECTORIZED void RankKeys(RowOrder order, std::span<const Key> keys,
                            std::vector<uint64_t>& ranks) {
  if (order == RowOrder::kAsAdded) return ranks.resize(keys.size());
  ranks.assign(keys.begin(), keys.end());
  if (order == RowOrder::kByKey) return;
  for (uint64_t& rank : ranks) rank = PositionOf(rank);
}

class ChangedRows final : public RowStream {
 public:
  ChangedRows(RowOrder order, size_t row_bytes, std::unique_ptr<RowStream> old,
              std::vector<Key> removed, std::unique_ptr<RowStream> changed)
      : by_position_(order == RowOrder::kByPosition),
        row_bytes_(row_bytes),
        old_(std::move(old), order, row_bytes),
        changed_(std::move(changed), order, row_bytes),
        removed_(std::move(removed)),
        keys_(RowsPerBlock(std::max(row_bytes, sizeof(Key)))) {}

  absl::StatusOr<RowBatch> Next() override {
    count_ = 0;
    values_.Resize(0);
    while (count_ < keys_.size()) {
      if (!old_.has_row()) NJ_RETURN_IF_ERROR(old_.Refill());
      if (!changed_.has_row()) NJ_RETURN_IF_ERROR(changed_.Refill());
      if (old_.has_ended() && changed_.has_ended()) break;
      if (old_.has_ended() || (changed_.has_row() && changed_.rank() < old_.rank())) {
        TakeChanged();
      } else if (RankOfRemoved() < old_.rank()) {
        ++next_removed_;
      } else if (IsRemoved(old_.key())) {
        ++next_removed_;
        old_.Skip();
      } else if (changed_.has_row() && changed_.key() == old_.key()) {
        TakeChanged();
        old_.Skip();
      } else {
        TakeUnchanged();
      }
    }
    return RowBatch{0, std::span(keys_).first(count_), values_.view()};
  }

 private:
  bool IsRemoved(Key key) const {
    return next_removed_ < removed_.size() && removed_[next_removed_] == key;
  }

  // Combined changes also remove keys that came and went, which the old rows lack.
  uint64_t RankOfRemoved() const {
    return by_position_ && next_removed_ < removed_.size() ? PositionOf(removed_[next_removed_])
                                                           : UINT64_MAX;
  }

  void TakeChanged() {
    keys_[count_++] = changed_.key();
    values_.Append({changed_.values(), row_bytes_});
    changed_.Skip();
  }

  // Takes the old row, and those that follow it up to the next change.
  void TakeUnchanged() {
    // The first key stands in for one that is lacking, since no later row has it.
    const Key removed = next_removed_ < removed_.size() ? removed_[next_removed_] : old_.key();
    const Key changed = changed_.has_row() ? changed_.key() : old_.key();
    const uint64_t highest =
        std::min(changed_.has_row() ? changed_.rank() : UINT64_MAX, RankOfRemoved());
    const char* const values = old_.values();
    size_t count = count_;
    do {
      keys_[count++] = old_.key();
      old_.Skip();
    } while (count < keys_.size() && old_.has_row() && old_.rank() <= highest &&
             old_.key() != changed && old_.key() != removed);
    values_.Append({values, (count - std::exchange(count_, count)) * row_bytes_});
  }

  const bool by_position_;
  const size_t row_bytes_;
  RowCursor old_;
  RowCursor changed_;
  const std::vector<Key> removed_;
  size_t next_removed_ = 0;
  size_t count_ = 0;  // These three are the batch.
  std::vector<Key> keys_;
  Bytes values_;
};

}  // namespace

RowOrder RowOrderOf(const pb::MatrixSpec& matrix) {
  if (IsEmbedding(matrix)) return RowOrder::kByPosition;
  const bool indexed = IsSparse(matrix) || (matrix.init_scale() > 0 && !UsesAdam(matrix));
  return indexed ? RowOrder::kAsAdded : RowOrder::kByKey;
}

absl::Status RowCursor::Refill() {
  if (has_row() || has_ended()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(batch_, stream_->Next());
  at_ = 0;
  RankKeys(order_, batch_.keys, ranks_);
  if (batch_.keys.empty()) stream_.reset();
  return absl::OkStatus();
}

ChangeFinder::ChangeFinder(const pb::MatrixSpec& matrix, Plane plane,
                           std::unique_ptr<RowStream> old)
    : order_(RowOrderOf(matrix)),
      row_bytes_(RowBytes(matrix, plane)),
      old_(std::move(old), order_, row_bytes_) {}

absl::Status ChangeFinder::Compare(const RowBatch& rows) {
  RankKeys(order_, rows.keys, ranks_);
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    if (std::exchange(last_rank_, ranks_[i]) > ranks_[i]) in_order_ = false;
    bool differs = true;
    for (bool found = false; !found; old_.Skip()) {
      if (!old_.has_row()) NJ_RETURN_IF_ERROR(old_.Refill());
      if (old_.has_ended() || old_.rank() > ranks_[i]) break;
      found = old_.key() == rows.keys[i];
      if (found) {
        differs = std::memcmp(old_.values(), &rows.values[i * row_bytes_], row_bytes_) != 0;
      } else {
        changes_.removed.push_back(old_.key());
      }
    }
    changes_.differs.push_back(differs);
    changes_.changed += differs ? 1 : 0;
  }
  return absl::OkStatus();
}

absl::StatusOr<std::optional<RowChanges>> ChangeFinder::Finish() {
  while (!old_.has_ended()) {
    for (; old_.has_row(); old_.Skip()) changes_.removed.push_back(old_.key());
    NJ_RETURN_IF_ERROR(old_.Refill());
  }
  if (!in_order_) return std::nullopt;
  return std::move(changes_);
}

std::unique_ptr<RowStream> ApplyChanges(const pb::MatrixSpec& matrix, Plane plane,
                                        std::unique_ptr<RowStream> old, StoredChanges changes) {
  return std::make_unique<ChangedRows>(RowOrderOf(matrix), RowBytes(matrix, plane), std::move(old),
                                       std::move(changes.removed), std::move(changes.changed));
}

StoredChanges CombineChanges(const pb::MatrixSpec& matrix, Plane plane,
                             std::span<StoredChanges> chain) {
  if (chain.size() == 1) return std::move(chain[0]);
  StoredChanges newer = CombineChanges(matrix, plane, chain.first(chain.size() / 2));
  StoredChanges older = CombineChanges(matrix, plane, chain.subspan(chain.size() / 2));
  std::vector<Key> removed;
  std::ranges::set_union(older.removed, newer.removed, std::back_inserter(removed), {}, PositionOf,
                         PositionOf);
  return {std::move(removed),
          ApplyChanges(matrix, plane, std::move(older.changed), std::move(newer))};
}

}  // namespace nightjar
