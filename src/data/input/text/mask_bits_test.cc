#include <gtest/gtest.h>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "data/input/text/mask_bits_test.cc"
#include <hwy/foreach_target.h>
#include <hwy/highway.h>

#include "base/mask_bits-inl.h"

HWY_BEFORE_NAMESPACE();
namespace nightjar::HWY_NAMESPACE {
namespace hn = hwy::HWY_NAMESPACE;

HWY_NOINLINE void SoilStack() {
  volatile char junk[512];
  for (volatile char& byte : junk) byte = 0x55;
}

// Compares a vector with an equal one, and has no register left for the result.
template <typename Lane>
HWY_NOINLINE uint64_t SpilledBits(const Lane* lanes) {
  const hn::ScalableTag<Lane> tag;
  const uint64_t bits = MaskBits(tag, hn::Eq(hn::LoadU(tag, lanes), hn::LoadU(tag, lanes + 64)));
#if HWY_ARCH_X86_64 && HWY_TARGET <= HWY_AVX3
  asm volatile("" : : "g"(bits));
  asm volatile("" ::
                   : "rax", "rbx", "rcx", "rdx", "rsi", "rdi", "r8", "r9", "r10", "r11", "r12",
                     "r13", "r14", "r15", "k0", "k1", "k2", "k3", "k4", "k5", "k6", "k7");
#endif
  return bits;
}

template <typename Lane>
void CheckSpilledBits() {
  static Lane zeros[128];
  const Lane* volatile lanes = zeros;
  SoilStack();
  const uint64_t bits = SpilledBits(lanes);
  EXPECT_EQ(bits, UINT64_MAX >> (64 - hn::Lanes(hn::ScalableTag<Lane>())))
      << hwy::TargetName(HWY_TARGET);
}

void CheckEachLaneSize() {
  CheckSpilledBits<uint8_t>();
  CheckSpilledBits<uint16_t>();
  CheckSpilledBits<uint32_t>();
  CheckSpilledBits<uint64_t>();
}

}  // namespace nightjar::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace nightjar {

HWY_EXPORT(CheckEachLaneSize);

TEST(MaskBits, SurviveASpillOnEveryProcessor) {
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    HWY_DYNAMIC_DISPATCH(CheckEachLaneSize)();
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace nightjar
#endif
