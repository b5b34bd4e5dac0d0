// From the user's paths to splits, in two steps, because the first one's estimate chooses the
// number of workers:
//
//   NJ_ASSIGN_OR_RETURN(InputSurvey train, SurveyInput(paths, spec));
//   NJ_ASSIGN_OR_RETURN(InputSurvey eval, SurveyInput(eval_paths, train.spec));
//   NJ_ASSIGN_OR_RETURN(pb::InputPlan plan, PlanInput(train, eval, job));
#pragma once

#include <string>
#include <vector>

#include "blob/blob.h"
#include "input/decompress.h"
#include "input/schema.h"
#include "input/split_reader.h"

namespace nightjar {

struct InputSurvey {
  pb::InputSpec spec;           // With the schema resolved. libsvm has no columns.
  std::vector<BlobInfo> files;  // In reading order, with absolute names. None is empty.
  uint64_t bytes = 0;           // As stored.
  uint64_t estimated_rows = 0;
  std::vector<FileText> texts;         // One for each file.
  Rows sample;                         // Some thousands of rows, from places all over the input.
  std::vector<ColumnProfile> columns;  // One for each of the spec's.
  // The sampled places differ so much in their labels that file order would spoil training.
  bool sorted_by_label = false;

  uint64_t text_bytes() const;
  // A file's entry of `texts`, with its storage known, for cutting within its first `depth` bytes.
  absl::StatusOr<FileText> TextOf(size_t file, uint64_t depth) const;
};

// Lists `paths` (files, folders or URLs) and samples them. Resolves the schema, unless `spec` has
// one: then the files are held-out data, and must have its columns. Fails, with a message for the
// user, on a missing path, a missing column, or input in which no sampled record fits the format.
// Input with no rows is no error: `estimated_rows` is then 0.
absl::StatusOr<InputSurvey> SurveyInput(const std::vector<std::string>& paths,
                                        const pb::InputSpec& spec,
                                        Labels labels = Labels::kRequired,
                                        const SchemaHints& hints = {});

// Splits in file order, sized so that each of `workers` gets several. Small files share a split,
// and archives stay whole.
absl::StatusOr<std::vector<pb::Split>> CutSplits(const InputSurvey& survey, uint32_t workers);

// Cuts both inputs; `eval` may be empty. Training goes in file order and may end on a closing
// sample (closing_sample.h), but input that is sorted by label is interleaved throughout. Large
// archives are read once, and their restart points written to the job's output folder
// (archive_index.h).
absl::StatusOr<pb::InputPlan> PlanInput(const InputSurvey& train, const InputSurvey& eval,
                                        const pb::JobSpec& job);

// The files whose first bytes the splits hold: for a plan's training splits, each file once.
using PlannedSplits = google::protobuf::RepeatedPtrField<pb::Split>;
absl::StatusOr<std::vector<BlobInfo>> FilesOf(const PlannedSplits& splits);

// One split that holds all of `files`, for a single reader.
pb::Split WholeFiles(std::span<const BlobInfo> files);

}  // namespace nightjar
