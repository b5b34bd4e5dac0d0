// Resolves the schema: which columns the input has, how each becomes features, and what the labels
// mean. SurveyInput takes these steps in order, before training, and the model stores the result.
#pragma once

#include <span>

#include "data/input/schema/spelling.h"
#include "data/input/schema/text_sample.h"
#include "io/blob/blob.h"

namespace nightjar {

struct SchemaHints {
  // That of a warm start's model. The columns that it knows keep their encodings.
  const pb::InputSpec* previous = nullptr;
  bool infers_types = true;     // Otherwise an undeclared column is a category.
  bool keeps_texts = false;     // A category of floats is its text too, as the user's code expects.
  bool parquet = false;         // The user has said that every file is.
  bool keeps_places = false;    // Of the columns of `previous`, for a worker that knows them so.
  bool finds_by_name = false;   // With `keeps_places`: they must stay, but may move after all.
  bool tags_items = false;      // The user names each list's matrix.
  bool has_day_levels = false;  // The model can learn a weekday from nights of one day each.
  bool cheap_sample = false;    // The heads of archives and remote row groups will do.
  uint32_t octave_bits = 0;     // For new columns of numbers.
};

// What a sample shows of the values behind one feature column.
struct ColumnProfile {
  uint64_t rows = 0;
  uint64_t empty = 0;
  uint64_t distinct = 0;  // Among the others.
  std::string example;
  std::vector<Feature> items;     // Of all the lists of a LIST column, with their repeats.
  size_t plain_vector_width = 0;  // Of a category or list in training files: see vector_shapes.h.
  OtherReadings other_readings;   // Only of scored files.
  std::vector<std::string> odd_spellings;  // Likewise: see FindOddSpellings.
};

// Gives the spec one column for each feature of the training files, as yet without a type.
absl::Status FindColumns(std::span<const BlobInfo> files, const SchemaHints& hints,
                         pb::InputSpec& spec);

// Gives each column its type. A column that yields a second feature adds a column at the end.
absl::Status ChooseEncodings(const TextSample& sample, const SchemaHints& hints,
                             pb::InputSpec& spec);

// Scored files may have another writer than the model's, so their own values say what 1,234 is.
void FindCommas(const TextSample& sample, pb::InputSpec& spec);

// Refuses labels whose meaning is unclear, with the option that would settle it.
absl::Status ResolveLabels(const TextSample& sample, pb::InputSpec& spec);

// Refuses a column whose values mostly do not fit the type that earlier input gave it, and scored
// files that are spelt otherwise than the training files.
absl::Status CheckValuesFit(const TextSample& sample, const pb::InputSpec& spec);

std::vector<ColumnProfile> ProfileColumns(const TextSample& sample, const pb::InputSpec& spec);

// As users see it.
std::string_view TypeName(pb::ColumnEncoding::Type type);

// For each column that has been found, how the model has read it so far. The default if it has not.
// A vector has its type from the start.
std::vector<pb::ColumnEncoding> LearntEncodings(const SchemaHints& hints,
                                                const pb::InputSpec& spec);

}  // namespace nightjar
