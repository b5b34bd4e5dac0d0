#include "cluster/records/release.h"

namespace nightjar {

// The number is text, so that a test can change it in a copy of the program: see
// tests/bugs/rig/previous_release.py.
uint32_t RecordVersion() {
  static const volatile char kText[] = "nightjar record version 03";
  constexpr auto kTens = sizeof kText - 3;
  return static_cast<uint32_t>(10 * (kText[kTens] - '0') + (kText[kTens + 1] - '0'));
}

}  // namespace nightjar
