// What is known of an input before it is cut into splits: its files, its schema and a sample.
#pragma once

#include <string>
#include <vector>

#include "data/input/plan/archive_index.h"
#include "data/input/read/file_text.h"
#include "data/input/read/split_reader.h"
#include "data/input/schema/schema.h"
#include "io/blob/blob.h"

namespace nightjar {

// The restart points through which a survey has sampled.
struct SurveyIndexes {
  RestartFile states;
  ArchiveIndexes indexes;
};

struct InputSurvey {
  pb::InputSpec spec;           // With the schema resolved. libsvm has no columns.
  std::vector<BlobInfo> files;  // In reading order, with absolute names. None is empty.
  std::vector<BlobInfo> empty_files;
  std::vector<std::string> empty_folders;  // As ListInput gives them.
  uint64_t bytes = 0;                      // As stored.
  uint64_t estimated_rows = 0;
  std::vector<FileText> texts;  // One for each file.
  ArchiveIndexes indexes;       // Those of `surveyed`, until PlanInput enters its job's.
  std::shared_ptr<const SurveyIndexes> surveyed;  // Null if it needed none.
  Rows sample;         // Some thousands of rows, from places all over the input.
  Rows larger_sample;  // Empty unless TakeLargerSample has found `sample` too small.
  std::vector<ColumnProfile> columns;  // One for each of the spec's.
  // The sampled places differ so much in their labels that file order would spoil training.
  bool sorted_by_label = false;
  bool is_cheap = false;  // See SchemaHints::cheap_sample.

  uint64_t text_bytes() const;
  const Rows& largest_sample() const { return larger_sample.size() > 0 ? larger_sample : sample; }
  // Whether a sample needs an index to reach all of the file. An unopened one is judged by its
  // kind.
  bool SeemsLargeArchive(size_t file) const;
};

// Lists `paths` (files, folders or URLs) and samples them. Resolves the schema, unless `spec` has
// one: then the files are held-out data, and must have its columns. Fails, with a message for the
// user, on a missing path, a missing column, or input in which no sampled record fits the format.
// It reads up to 32 archives to their ends, so that the sample is typical. Of many large ones it
// first reads one, and takes only the heads of the others if that has no order of its own.
// Input with no rows is no error: `estimated_rows` is then 0.
absl::StatusOr<InputSurvey> SurveyInput(const std::vector<std::string>& paths,
                                        const pb::InputSpec& spec,
                                        Labels labels = Labels::kRequired,
                                        const SchemaHints& hints = {});

// For an estimate of how many ids the input has. Rare ids hardly recur in a few thousand rows, and
// long rows make the usual sample smaller still. So this one is measured in rows, and not in bytes.
absl::Status TakeLargerSample(InputSurvey& survey);

}  // namespace nightjar
