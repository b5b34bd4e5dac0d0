// Which of the job's splits a grant names.
#pragma once

#include <cstdint>

namespace nightjar {

struct SplitOrigin {
  uint64_t epoch = 0;   // From 0.
  uint64_t number = 0;  // In its epoch, from 0.
  uint64_t splits_in_epoch = 1;
};

}  // namespace nightjar
