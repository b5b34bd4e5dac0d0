#include "learn/models/deep/rectified_layer.h"

#include <algorithm>
#include <array>
#include <bit>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "learn/models/deep/rectified_layer.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace {
namespace hn = hwy::HWY_NAMESPACE;

using PanelLanes = hn::CappedTag<float, kGridLanes>;
constexpr size_t kPanelLanes = hn::MaxLanes(PanelLanes());
constexpr size_t kPanelWidth = RectifiedLayer::kPanelOutputs;
constexpr size_t kListStep = RectifiedLayer::kPanelInputs + kGridLanes;

// The numbers of the chosen lanes, and then those of the others.
HWY_INLINE auto ChosenLanesFirst(hn::Mask<PanelLanes> chosen) {
  const hn::RebindToUnsigned<PanelLanes> du;
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
  // Here the rest repeat one lane that is not chosen.
  const auto other = hn::Set(du, std::countr_one(chosen.raw) % kPanelLanes);
  return decltype(other){_mm512_mask_compress_epi32(other.raw, chosen.raw, hn::Iota(du, 0).raw)};
#else
  // Highway's Compress builds its table on the stack in each call.
  static constexpr auto kOrders = [] {
    std::array<std::array<uint32_t, kPanelLanes>, 1 << kPanelLanes> orders{};
    for (size_t mask = 0; mask < orders.size(); ++mask) {
      for (size_t i = 0, next = 0; i < 2 * kPanelLanes; ++i) {
        if ((mask >> i % kPanelLanes & 1) != i / kPanelLanes)
          orders[mask][next++] = i % kPanelLanes;
      }
    }
    return orders;
  }();
  uint8_t mask[8] = {};
  hn::StoreMaskBits(PanelLanes(), chosen, mask);
  return hn::LoadU(du, kOrders[mask[0]].data());
#endif
}

// Adds to `kVectors` vectors of outputs from `first` on. They start as `biases`, unless it is null.
template <size_t kRows, size_t kVectors>
HWY_INLINE void AddActive(ActiveInputs& active, size_t row, const float* weights,
                          const float* biases, SlicedVectors& outputs, size_t first) {
  const PanelLanes d;
  const auto place = [&](size_t i) {
    return outputs.at(row + i / kVectors, first + i % kVectors * kPanelLanes);
  };
  hn::Vec<PanelLanes> sums[kRows * kVectors];
#pragma GCC unroll 16
  for (size_t i = 0; i < kRows * kVectors; ++i) {
    sums[i] = hn::Load(d, biases != nullptr ? biases + i % kVectors * kPanelLanes : place(i));
  }
  const float* const values = &active.values[row * kListStep];
  const uint32_t* const offsets = &active.offsets[row * kListStep];
  const size_t count = std::max(active.counts[row], active.counts[row + kRows - 1]);
  for (size_t at = 0; at < count; ++at) {
#pragma GCC unroll 2
    for (size_t r = 0; r < kRows; ++r) {
      const auto value = hn::Set(d, values[r * kListStep + at]);
      const float* own = weights + offsets[r * kListStep + at];
      asm("" : "+r"(own));  // With an index in its address, a multiplication takes two slots.
#pragma GCC unroll 4
      for (size_t v = 0; v < kVectors; ++v) {
        auto& sum = sums[r * kVectors + v];
        sum = hn::MulAdd(value, hn::Load(d, own + v * kPanelLanes), sum);
      }
    }
  }
#pragma GCC unroll 16
  for (size_t i = 0; i < kRows * kVectors; ++i) hn::Store(sums[i], d, place(i));
}

template <size_t kVectors>
void AddActiveOfAll(ActiveInputs& active, const float* weights, const float* biases,
                    SlicedVectors& outputs, size_t first) {
  const size_t rows = active.counts.size();
  for (size_t row = 0; row + 1 < rows; row += 2) {
    AddActive<2, kVectors>(active, row, weights, biases, outputs, first);
  }
  if (rows % 2 == 1) AddActive<1, kVectors>(active, rows - 1, weights, biases, outputs, first);
}

}  // namespace

// Lists `count` inputs from `first` on. The padding that follows them is never positive.
void ListActiveOnTarget(SlicedVectors& inputs, size_t first, size_t count, ActiveInputs& active) {
  const PanelLanes d;
  const hn::RebindToUnsigned<PanelLanes> du;
  const size_t rows = active.counts.size();
  const size_t step = inputs.slice_step();
  for (size_t row = 0; row < rows; ++row) {
    const float* const given = inputs.at(row, first);
    float* const values = &active.values[row * kListStep];
    uint32_t* const offsets = &active.offsets[row * kListStep];
    // Rows go in pairs, and the shorter list goes on with zeros, times any of the weights.
    for (size_t i = 0; i < count; i += kPanelLanes) {
      hn::Store(hn::Zero(d), d, values + i);
      hn::Store(hn::Zero(du), du, offsets + i);
      asm volatile("");  // Or GCC calls memset.
    }
    size_t listed = 0;
    for (size_t i = 0; i < count; i += kPanelLanes) {
      const auto some = hn::Load(d, given + i / kGridLanes * step + i % kGridLanes);
      const auto positive = hn::Gt(some, hn::Zero(d));
      const auto kept = hn::IfThenElseZero(positive, some);
      const auto order = ChosenLanesFirst(positive);
      hn::StoreU(hn::TableLookupLanes(kept, hn::IndicesFromVec(d, order)), d, values + listed);
      const auto own = hn::ShiftLeft<std::countr_zero(kPanelWidth)>(hn::Add(order, hn::Set(du, i)));
      hn::StoreU(own, du, offsets + listed);
      listed += hn::CountTrue(d, positive);
    }
    active.counts[row] = listed;
  }
}

void AddPanelOnTarget(ActiveInputs& active, const float* weights, const float* biases,
                      SlicedVectors& outputs, size_t first, size_t count) {
  for (size_t done = 0; done < count; done += 4 * kPanelLanes) {
    const auto add = count - done <= kPanelLanes ? AddActiveOfAll<1> : AddActiveOfAll<4>;
    add(active, weights + done, biases != nullptr ? biases + done : nullptr, outputs, first + done);
  }
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {
namespace {

HWY_EXPORT(ListActiveOnTarget);
HWY_EXPORT(AddPanelOnTarget);

}  // namespace

RectifiedLayer::RectifiedLayer(std::span<const float> weights, size_t inputs)
    : inputs_(inputs),
      outputs_(weights.size() / (inputs + 1)),
      panels_(CutIntoStrips(weights, outputs_, kPanelOutputs)) {
  // A zero at the end of a list may name the weights of an input that is only padding.
  panels_.resize(panels_.size() + kGridLanes * kPanelOutputs, 0.0F);
}

void RectifiedLayer::Apply(size_t rows, SlicedVectors& inputs, ActiveInputs& active,
                           SlicedVectors& outputs) const {
  outputs.Reshape(rows, PadTo(kPanelOutputs, outputs_));
  active.counts.resize(rows);
  active.values.resize(rows * (kPanelInputs + kGridLanes));
  active.offsets.resize(active.values.size());
  const auto list = HWY_DYNAMIC_DISPATCH(ListActiveOnTarget);
  const auto add = HWY_DYNAMIC_DISPATCH(AddPanelOnTarget);
  for (size_t input = 0; input < inputs_; input += kPanelInputs) {
    list(inputs, input, std::min(kPanelInputs, inputs_ - input), active);
    for (size_t first = 0; first < outputs_; first += kPanelOutputs) {
      const float* const strip = &panels_[first * (inputs_ + 1)];
      add(active, strip + input * kPanelOutputs,
          input == 0 ? strip + inputs_ * kPanelOutputs : nullptr, outputs, first,
          std::min(kPanelOutputs, outputs_ - first));
    }
  }
}

}  // namespace nightjar
#endif
