// Lets a task train the same rows in two lanes, each exactly once. spec/lanes.pml is the model.
//
// A span is a stretch of a task's input. Its fast steps each cover the next few of its rows, name
// the span's end, and leave the cursor at its beginning. Its slow step comes last, counts no rows,
// and moves the cursor to that end. So a new attempt can read the same span again, give the fast
// lane only the rows that it lacks, and give the slow lane all of them.
#pragma once

#include "nightjar/types.h"

namespace nightjar {

// What a ledger knows of a span whose slow step it lacks.
struct OpenSpan {
  Position end;
  uint64_t rows = 0;  // In its fast steps so far. 0 if no span is open.
};

inline bool MovesCursor(const StepSummary& step) { return step.cursor.begin != step.cursor.end; }

}  // namespace nightjar
