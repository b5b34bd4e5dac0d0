// Lets commands that read files read pipes too.
#pragma once

#include <set>
#include <string>
#include <vector>

#include "base/status.h"
#include "io/blob/nameless_file.h"

namespace nightjar {

// Readers sample their input and read it side by side, which a pipe does not allow. So each pipe is
// copied to a file without a name, which lasts as long as this does.
class PipedInput {
 public:
  // Replaces "-", which is standard input, and the paths of pipes by those of their copies.
  absl::Status Copy(std::vector<std::string>& paths);

 private:
  std::vector<std::unique_ptr<NamelessFile>> copies_;
  std::set<std::string> emptied_;  // A pipe gives its bytes once.
};

}  // namespace nightjar
