#include "serving/predict/other_readings.h"

#include "serving/predict/value_scorer.h"

namespace nightjar {
namespace {

// How many weights the model has for rows with these values in one column, and no other values.
absl::StatusOr<int64_t> CountWeights(const Model& model, int column, const Names& values,
                                     Batch& batch) {
  const pb::InputSpec& spec = model.job().input();
  const Names names = SourceColumns(spec);
  NJ_ASSIGN_OR_RETURN(const Places places, FindPlaces(spec, names));
  const auto value_of = [&](size_t row, size_t place) {
    return place == places[column] ? std::string_view(values[row]) : "";
  };
  NJ_ASSIGN_OR_RETURN(const Rows rows, EncodeValues(spec, names, value_of, values.size()));
  int64_t count = 0;
  NJ_RETURN_IF_ERROR(model.Read([&] {
    for (const KeyedValues& part : batch.Hold(rows)) {
      count += std::ranges::count_if(part.keys, [&](Key key) {
        return model.Row(part.matrix, key).find_first_not_of('\0') != ByteView::npos;
      });
    }
  }));
  return count;
}

// Whether the model has far more weights for the other readings than for the values as written.
absl::StatusOr<bool> FavoursOthers(const Model& model, int column, const OtherReadings& readings,
                                   Batch& batch) {
  Names texts;
  Names others;
  for (const auto& [text, other] : readings) {
    texts.push_back(text);
    others.push_back(other);
  }
  NJ_ASSIGN_OR_RETURN(const int64_t as_written, CountWeights(model, column, texts, batch));
  NJ_ASSIGN_OR_RETURN(const int64_t otherwise, CountWeights(model, column, others, batch));
  // In a hashed matrix, a few unseen values of either reading meet weights by chance.
  return 4 * (otherwise - as_written) > std::ssize(texts);
}

}  // namespace

absl::Status CheckOtherReadings(const Model& model, int column, const OtherReadings& readings,
                                Batch& batch) {
  NJ_ASSIGN_OR_RETURN(const bool is_misread, FavoursOthers(model, column, readings, batch));
  if (!is_misread) return absl::OkStatus();
  return RefuseOtherReadings(model.job().input().encodings(column).source(), readings);
}

absl::StatusOr<bool> HasLearntAsWritten(const Model& model, int column,
                                        const OtherReadings& readings, Batch& batch) {
  OtherReadings beside_unseen;
  for (const auto& [text, other] : readings) beside_unseen.emplace(text + "unseen", text);
  return FavoursOthers(model, column, beside_unseen, batch);
}

absl::Status RefuseOtherReadings(const std::string& column, const OtherReadings& readings) {
  const auto& [text, other] = *readings.begin();
  return absl::InvalidArgumentError("the column " + Excerpt(column) + " has values like " +
                                    Excerpt(text) + ", but the model learnt them like " +
                                    Excerpt(other) + ". Read and save the column as text");
}

}  // namespace nightjar
