// What a master can say of its own ability to direct the job.
#pragma once

namespace nightjar {

enum class Fitness {
  kProven,    // Every task has lately advanced under this master.
  kUnproven,  // Some task has not, and nothing suggests that the master is the cause.
  kInDoubt,   // The job stands still, and a master on another machine might do better.
};

}  // namespace nightjar
