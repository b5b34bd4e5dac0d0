#include "learn/models/small_columns.h"

#include <algorithm>

#include "base/prefetch.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/small_columns.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using Values = hn::CappedTag<float, 16>;

size_t MostCodesKernel() { return 2 * hn::Lanes(Values()); }

void GatherSmallKernel(std::span<const CodedColumn> columns, const float* by_code,
                       std::span<float> by_row) {
  constexpr size_t kBlockRows = 128;
  constexpr size_t kRowsAhead = 512;
  const Values tag;
  const hn::RebindToSigned<Values> indices;
  const hn::Rebind<uint8_t, Values> bytes;
  const size_t lanes = hn::Lanes(tag);
  std::vector<float> tables(columns.size() * 2 * lanes);
  for (size_t i = 0; i < columns.size(); ++i) {
    std::copy_n(by_code + columns[i].first_value, columns[i].codes, &tables[i * 2 * lanes]);
  }
  size_t first = 0;
  for (; first + kBlockRows <= by_row.size(); first += kBlockRows) {
    HWY_ALIGN float sums[kBlockRows];
    std::copy_n(&by_row[first], kBlockRows, sums);
    for (const float* table = tables.data(); const CodedColumn& column : columns) {
      const auto low = hn::LoadU(tag, table);
      const auto high = hn::LoadU(tag, table + lanes);
      table += 2 * lanes;
      const uint8_t* const codes = column.narrow + first;
      Prefetch(codes, kRowsAhead, kBlockRows);
      HWY_UNROLL(16)
      for (size_t row = 0; row < kBlockRows; row += lanes) {
        const auto code = hn::PromoteTo(indices, hn::LoadU(bytes, codes + row));
        const auto last = hn::Set(indices, lanes - 1);
        const auto lane = hn::IndicesFromVec(tag, hn::And(code, last));
        const auto value =
            hn::IfThenElse(hn::RebindMask(tag, hn::Gt(code, last)),
                           hn::TableLookupLanes(high, lane), hn::TableLookupLanes(low, lane));
        hn::Store(hn::Add(hn::Load(tag, sums + row), value), tag, sums + row);
      }
    }
    std::copy_n(sums, kBlockRows, &by_row[first]);
  }
  for (const CodedColumn& column : columns) {
    for (size_t row = first; row < by_row.size(); ++row) {
      by_row[row] += by_code[column.first_value + column.narrow[row]];
    }
  }
}

}  // namespace
}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(MostCodesKernel);
HWY_EXPORT(GatherSmallKernel);

size_t MostCodesInSmallColumn() { return HWY_DYNAMIC_DISPATCH(MostCodesKernel)(); }

void GatherSmallColumns(std::span<const CodedColumn> columns, const float* by_code,
                        std::span<float> by_row) {
  HWY_DYNAMIC_DISPATCH(GatherSmallKernel)(columns, by_code, by_row);
}

}  // namespace nightjar
#endif
