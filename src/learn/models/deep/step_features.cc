#include "learn/models/deep/step_features.h"

#include "registry/model_io/features.h"

namespace nightjar {

StepFeatures::StepFeatures(const pb::InputSpec& input)
    : lister_(input), groups_(lister_.columns() + 1) {
  for (int column = 0; column < input.encodings_size(); ++column) {
    groups_[column].of_numbers = input.encodings(column).octave_bits() > 0;
  }
}

void StepFeatures::Clear() {
  rows_ = 0;
  for (Group& group : groups_) group.features.clear();
  items_.clear();
}

void StepFeatures::Add(const Rows& rows) {
  if (rows.size() == 0) return;
  for (size_t column = 0; column < lister_.columns(); ++column) {
    std::vector<Feature>& features = groups_[column].features;
    const std::span<const Feature> added = lister_.Column(rows, column, 0, rows.size());
    features.insert(features.end(), added.begin(), added.end());
  }
  lister_.Append(rows, rows_, groups_.back().features, items_);
  rows_ += rows.size();
}

void StepFeatures::Seal(uint32_t often, uint32_t often_for_numbers) {
  ids_.resize((groups_.size() - 1) * column_step() + items_.size());
  found_.clear();
  found_marks_.clear();
  for (size_t first = 0; Group & group : groups_) {
    uint32_t* const ids = ids_.data() + std::exchange(first, first + column_step());
    distinct_.Clear(std::min(group.distinct, group.features.size()));
    distinct_.Add(group.features, ids);
    group.distinct = distinct_.hashes().size();
    found_marks_.resize(found_.size() + group.distinct);
    uint32_t* const counts = found_marks_.data() + found_.size();
    for (size_t i = 0; i < group.features.size(); ++i) ++counts[ids[i]];
    for (size_t i = 0; group.of_numbers && i < group.distinct; ++i) {
      if (counts[i] >= often_for_numbers) counts[i] = std::max(counts[i], often);
    }
    group.first_found = found_.size();
    found_.insert(found_.end(), distinct_.hashes().begin(), distinct_.hashes().end());
  }

  repeated_ = static_cast<uint32_t>(found_.size() - std::ranges::count(found_marks_, 1U));
  keys_.resize(found_.size());
  counts_.resize(found_.size());
  frequent_ =
      std::ranges::count_if(found_marks_, [often](uint32_t count) { return count >= often; });
  for (uint32_t i = 0, next_frequent = 0, next_repeated = frequent_, next_single = repeated_;
       i < found_.size(); ++i) {
    const uint32_t repeats = found_marks_[i] > 1;
    uint32_t id = next_single + repeats * (next_repeated - next_single);  // Without a branch.
    if (found_marks_[i] >= often) {
      id = next_frequent++;
    } else {
      next_repeated += repeats;
      next_single += 1 - repeats;
    }
    keys_[id] = KeyOfFeature(found_[i], 0);
    counts_[id] = std::exchange(found_marks_[i], id);
  }
  const uint32_t* new_ids = found_marks_.data();
  for (size_t first = 0; const Group& group : groups_) {
    uint32_t* const ids = ids_.data() + std::exchange(first, first + column_step());
    for (uint32_t& id : std::span(ids, group.features.size())) id = new_ids[id];
    new_ids += group.distinct;
  }
}

EmbeddedRows StepFeatures::OfRows(size_t first_row, size_t count) const {
  const size_t columns = groups_.size() - 1;
  const std::span<const ItemUse> items = UsesOfRows(items_, first_row, count);
  return {.first_row = first_row,
          .rows = count,
          .columns = columns,
          .ids = ids_.data() + first_row,
          .column_step = column_step(),
          .items = items,
          .item_ids = ids_.data() + columns * column_step() + (items.data() - items_.data())};
}

}  // namespace nightjar
