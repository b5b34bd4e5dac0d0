// --init-tables: a new series takes the embedding tables of another, the *lender*, and nothing
// else. See journal/borrowed-tables.md.
//
// With --init, a job goes on from that model and has no lender. So one job file serves every night.
#pragma once

#include "cli/submit/options.h"
#include "data/input/plan/survey.h"
#include "registry/model_io/initial_vectors.h"

namespace nightjar {

// A `deep` job without --width gets its lender's.
absl::Status TakeWidthOfLender(JobOptions& options);

// For SchemaHints::previous, since a value finds its row only if it is read as the lender read it.
// The columns count as absent, so that the job may leave them out or give them other types. Nothing
// if the job has no lender.
absl::StatusOr<std::optional<pb::InputSpec>> EncodingsOfLender(const JobOptions& options);

// Tells the user which tables fit, and why the others do not. Refuses the job if none does, or if
// the lender has learnt its files.
absl::StatusOr<BorrowedTables> ChooseBorrowedTables(const JobOptions& options,
                                                    const InputSurvey& train);

}  // namespace nightjar
