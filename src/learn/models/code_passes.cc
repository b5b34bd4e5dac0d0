#include "learn/models/code_passes.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "base/prefetch.h"
#include "base/vectorize.h"
#include "learn/models/plain_vector.h"
#include "learn/models/small_columns.h"

namespace nightjar {
namespace {

constexpr size_t kMostCombinations = 8192;
// Tables visited together. They fit the cache, and additions to one column's frequent code no
// longer wait for each other.
constexpr size_t kTablesInGroup = 4;
constexpr size_t kBlockRows = 128;
// Rows that are summed in one unit.
constexpr size_t kSummedRows = 1 << 16;

using BlockCodes = std::array<uint16_t, kBlockRows>;

NJ_VECTORIZED void JoinCodes(std::span<const CodedColumn> columns, size_t first, size_t count,
                             uint16_t* __restrict joined) {
  std::copy_n(columns[0].narrow + first, count, joined);
  for (uint16_t unit = columns[0].codes; const CodedColumn& column : columns.subspan(1)) {
    const uint8_t* codes = column.narrow + first;
    for (size_t row = 0; row < count; ++row) joined[row] += codes[row] * unit;
    unit *= column.codes;
  }
}

const uint16_t* CodesFrom(std::span<const CodedColumn> columns, size_t first, size_t count,
                          BlockCodes& room) {
  constexpr size_t kRowsAhead = 512;
  if (const uint16_t* const wide = columns[0].wide) {
    Prefetch(wide + first, kRowsAhead, kBlockRows);
    return wide + first;
  }
  for (const CodedColumn& column : columns) Prefetch(column.narrow + first, kRowsAhead, kBlockRows);
  JoinCodes(columns, first, count, room.data());
  return room.data();
}

// Gives each combination the sum of its codes' values.
NJ_VECTORIZED void JoinValues(std::span<const CodedColumn> columns, const float* by_code,
                              float* __restrict table) {
  size_t size = columns[0].codes;
  std::copy_n(by_code + columns[0].first_value, size, table);
  for (const CodedColumn& column : columns.subspan(1)) {
    for (size_t code = column.codes; code-- > 0;) {
      const float value = by_code[column.first_value + code];
#pragma omp simd
      for (size_t i = 0; i < size; ++i) table[code * size + i] = table[i] + value;
    }
    size *= column.codes;
  }
}

// Additions of integers to memory are nearly twice as fast as those of floats. Returns the unit, a
// power of two, in which no sum of the terms overflows.
NJ_VECTORIZED float RoundTerms(std::span<const float> values, int32_t* __restrict terms) {
  float total = 0;
#pragma omp simd reduction(+ : total)
  for (size_t i = 0; i < values.size(); ++i) total += std::abs(values[i]);
  if (!std::isfinite(total)) {  // Then so is every sum.
    std::fill_n(terms, values.size(), 0);
    return total;
  }
  const float unit = std::ldexp(1.0F, std::max(std::ilogb(total), -60) - 29);
  const float scale = 1 / unit;
  for (size_t i = 0; i < values.size(); ++i)
    terms[i] = static_cast<int32_t>(std::rint(values[i] * scale));
  return unit;
}

// Adds to each code the sums of its combinations, and spoils the table.
NJ_VECTORIZED void SplitSums(std::span<const CodedColumn> columns, size_t size,
                             int32_t* __restrict table, float unit, float* by_code) {
  for (; columns.size() > 1; columns = columns.first(columns.size() - 1)) {
    const CodedColumn& column = columns.back();
    size /= column.codes;
    for (size_t code = 0; code < column.codes; ++code) {
      const int32_t kept = code == 0 ? 0 : -1;
      int32_t sum = 0;
#pragma omp simd reduction(+ : sum)
      for (size_t i = 0; i < size; ++i) {
        const int32_t term = table[code * size + i];
        sum += term;
        table[i] += kept & term;
      }
      by_code[column.first_value + code] += unit * static_cast<float>(sum);
    }
  }
  by_code += columns[0].first_value;
  for (size_t code = 0; code < size; ++code)
    by_code[code] += unit * static_cast<float>(table[code]);
}

}  // namespace

void CodePasses::Plan(std::vector<CodedColumn> columns, size_t rows) {
  rows_ = rows;
  columns_ = std::move(columns);
  std::erase_if(columns_,
                [](const CodedColumn& column) { return column.codes == 1; });  // All cold.
  std::ranges::stable_sort(columns_, {}, &CodedColumn::codes);
  joined_.clear();
  const size_t most = std::min(kMostCombinations, rows / 8);  // The table must be worth filling.
  size_t largest = 0;
  for (const CodedColumn& column : columns_) {
    if (!joined_.empty() && column.narrow != nullptr &&
        joined_.back().codes * column.codes <= most) {
      Joined& last = joined_.back();
      last = {{last.columns.data(), last.columns.size() + 1}, last.codes * column.codes};
    } else {
      joined_.push_back({{&column, 1}, column.codes});
    }
    largest = std::max<size_t>(largest, joined_.back().codes);
  }
  group_codes_ = kTablesInGroup * largest;
}

void CodePasses::ForEachGroup(std::span<const Joined> left, auto pass) {
  for (; left.size() >= kTablesInGroup; left = left.subspan(kTablesInGroup)) {
    pass(left.first<kTablesInGroup>());
  }
  if (left.size() == 3) pass(left.first<3>());
  if (left.size() == 2) pass(left.first<2>());
  if (left.size() == 1) pass(left.first<1>());
}

void CodePasses::Gather(const float* by_code, float* by_row) const {
  std::span<const Joined> left = joined_;
  size_t small = 0;
  for (; !left.empty() && left[0].columns.back().codes <= MostCodesInSmallColumn();
       left = left.subspan(1)) {
    small += left[0].columns.size();
  }
  GatherSmallColumns(std::span(columns_).first(small), by_code, {by_row, rows_});
  ForEachGroup(left, [&](auto group) { GatherGroup(group, by_code, by_row); });
}

void CodePasses::Scatter(const float* by_row, float* by_code) const {
  PlainVector<int32_t> terms;
  for (size_t first = 0; first < rows_; first += kSummedRows) {
    terms.resize(std::min(kSummedRows, rows_ - first));
    const float unit = RoundTerms({by_row + first, terms.size()}, terms.data());
    ForEachGroup(joined_, [&](auto group) { ScatterGroup(group, terms, first, unit, by_code); });
  }
}

template <size_t kCount>
void CodePasses::GatherGroup(std::span<const Joined, kCount> group, const float* by_code,
                             float* by_row) const {
  PlainVector<float> memory(group_codes_);
  std::array<const float*, kCount> tables{};
  for (size_t i = 0, at = 0; i < kCount; at += group[i++].codes) {
    JoinValues(group[i].columns, by_code, &memory[at]);
    tables[i] = &memory[at];
  }
  std::array<BlockCodes, kCount> rooms;  // NOLINT(*-member-init)
  for (size_t first = 0; first < rows_; first += kBlockRows) {
    const size_t count = std::min(kBlockRows, rows_ - first);
    std::array<const uint16_t*, kCount> codes{};
    for (size_t i = 0; i < kCount; ++i)
      codes[i] = CodesFrom(group[i].columns, first, count, rooms[i]);
    float* const sums = by_row + first;
#pragma GCC unroll 4
    for (size_t row = 0; row < count; ++row) {
      float sum = sums[row];
      for (size_t i = 0; i < kCount; ++i) sum += tables[i][codes[i][row]];
#ifdef __x86_64__
      asm("" : "+x"(sum));  // Or GCC fills vectors lane by lane, which is slower.
#endif
      sums[row] = sum;
    }
  }
}

template <size_t kCount>
void CodePasses::ScatterGroup(std::span<const Joined, kCount> group, std::span<const int32_t> terms,
                              size_t first_row, float unit, float* by_code) const {
  PlainVector<int32_t> memory(group_codes_);
  std::array<int32_t*, kCount> tables{};
  for (size_t i = 0, at = 0; i < kCount; at += group[i++].codes) {
    tables[i] = &memory[at];
    std::fill_n(tables[i], group[i].codes, 0);
  }
  std::array<BlockCodes, kCount> rooms;  // NOLINT(*-member-init)
  for (size_t first = 0; first < terms.size(); first += kBlockRows) {
    const size_t count = std::min(kBlockRows, terms.size() - first);
    std::array<const uint16_t*, kCount> codes{};
    for (size_t i = 0; i < kCount; ++i) {
      codes[i] = CodesFrom(group[i].columns, first_row + first, count, rooms[i]);
    }
    const int32_t* const block = &terms[first];
#pragma GCC unroll 4
    for (size_t row = 0; row < count; ++row) {
      const int32_t term = block[row];
      for (size_t i = 0; i < kCount; ++i) tables[i][codes[i][row]] += term;
    }
  }
  for (size_t i = 0; i < kCount; ++i) {
    SplitSums(group[i].columns, group[i].codes, tables[i], unit, by_code);
  }
}

}  // namespace nightjar
