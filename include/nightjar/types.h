// The vocabulary shared by workers, servers and the master.
#pragma once

#include <compare>
#include <cstdint>
#include <stdexcept>
#include <vector>

namespace nightjar {

using TaskId = uint32_t;
using MatrixId = uint32_t;
using Attempt = uint32_t;     // Starts at 1. One number never names two processes.
using Clock = uint64_t;       // How often a task has ticked a matrix. Starts at 0.
using StepNumber = uint64_t;  // How many steps a task committed before this one.
using Key = uint64_t;

// A place in one task's input.
struct Position {
  uint64_t split = 0;   // Counts the splits granted to this task, from 0.
  uint64_t record = 0;  // Records of that split already consumed, damaged ones included.
  auto operator<=>(const Position&) const = default;
};

// The input that one step covers: from `begin` up to, but not including, `end`.
struct Cursor {
  Position begin;
  Position end;
  bool operator==(const Cursor&) const = default;
};

// How far some rows lie in the job's epochs. Only an embedding table that restarts in each epoch
// needs it: see core/table/embedding_table.cc.
struct EpochPlace {
  static constexpr uint16_t kEnd = UINT16_MAX;

  uint16_t epochs_left = 0;  // After that of the rows.
  uint16_t progress = 0;     // Through the input, from 0 to kEnd.
};

// What a worker says about a step. The servers add the totals exactly once.
struct StepSummary {
  Cursor cursor;
  uint32_t rows = 0;
  uint32_t skipped = 0;  // Damaged records.
  double loss = 0;       // Summed over the rows.
};

// A step's labels, for the report and the gate. The servers add them exactly once.
struct LabelSums {
  uint32_t rows = 0;
  uint32_t skipped_clicks = 0;  // Damaged records whose label shows a click.
  double weight = 0;
  double labels = 0;  // Each times its row's weight.
  float lowest = 1;   // Of ratings. They are unknown if this is above the highest.
  float highest = 0;
  std::vector<double> of_outputs = {};  // For the built-in trainers.
};

class Error : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// This attempt no longer owns its task, or the job is over. The process should exit.
class Superseded : public Error {
 public:
  using Error::Error;
};

}  // namespace nightjar
