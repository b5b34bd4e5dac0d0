// One column of a step: a key for each row, kept as a code of one or two bytes.
//
// Most rows hold one of a few frequent keys, whose dictionary lasts from step to step. The other
// rows have code 0, and are listed with their keys. The column chooses its dictionary again from
// the step in hand when that is a much larger sample, or when the list has grown.
#pragma once

#include <algorithm>
#include <span>

#include "learn/models/hot_keys.h"
#include "learn/models/plain_vector.h"
#include "nightjar/types.h"

namespace nightjar {

template <typename StoredKey>
class OneHotColumn {
 public:
  // `matrix_rows` is as for KeyOfFeature, whose keys must fit StoredKey.
  OneHotColumn(uint64_t matrix_rows, size_t expected_rows);

  void Clear();
  void Add(std::span<const Feature> features);
  // Ends the adding. What follows is valid only then.
  void Seal();

  // Some hot keys may be in no row of this step.
  const HotKeys<StoredKey>& hot() const { return hot_; }
  std::span<const StoredKey> cold_keys() const { return cold_keys_; }
  std::span<const uint32_t> cold_rows() const { return cold_rows_; }

  // `Code` has hot().code_bytes().
  template <typename Code>
  std::span<const Code> codes() const {
    return {reinterpret_cast<const Code*>(codes_.data()), rows_};
  }
  // Sets `by_row` to the entry of each row's code.
  template <typename Value>
  void Expand(const Value* by_code, Value* by_row) const {
    const auto entry = [by_code](size_t code) { return by_code[code]; };
    VisitCodes([&](auto codes) { std::ranges::transform(codes, by_row, entry); });
  }
  std::vector<uint32_t> CountCodes(size_t first_row = 0) const;

 private:
  void VisitCodes(auto visit) const {
    hot_.code_bytes() == 1 ? visit(codes<uint8_t>()) : visit(codes<uint16_t>());
  }
  bool IsStale() const;
  // A sample is better if it is `growth` times as large.
  bool HasOutgrownDictionary(size_t growth) const;
  void ChooseHotKeys(size_t rows, uint32_t least_count);  // From so many of the last rows.
  void Recode();
  void CodeKeys(std::span<const StoredKey> keys);

  uint64_t matrix_rows_;
  size_t expected_rows_;            // Of a step.
  PlainVector<StoredKey> waiting_;  // The keys of the rows that follow `rows_`.
  size_t rows_ = 0;
  PlainVector<uint16_t> codes_;  // Or twice as many bytes.
  PlainVector<StoredKey> cold_keys_;
  PlainVector<uint32_t> cold_rows_;

  HotKeys<StoredKey> hot_;
  size_t sample_rows_ = 0;  // That the hot keys were chosen from.
  double cold_share_ = 0;   // Of the rows, while they stay like the sample.
};

}  // namespace nightjar
