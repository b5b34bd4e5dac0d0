// What is kept of labelled files, to judge a model on parts of them, or beside another model.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cmath>
#include <string>
#include <vector>

#include "base/status.h"
#include "job/job.pb.h"
#include "registry/model_io/metrics.h"

namespace nightjar {

// Each record's text in one column. Equal texts are kept once.
class CodedTexts {
 public:
  void Add(std::string_view text) { codes_.push_back(CodeOf(text)); }
  void Append(const CodedTexts& other);

  const std::vector<uint32_t>& codes() const { return codes_; }  // By record.
  std::vector<std::string_view> TextsByCode() const;

 private:
  uint32_t CodeOf(std::string_view text);

  absl::flat_hash_map<std::string, uint32_t> known_;
  std::vector<uint32_t> codes_;
};

// As the models read it: 7.0 is 7, and a marker of a missing value is empty.
std::string PlainSpelling(std::string_view text);

// Equal for texts of the same plain spelling, and kNoGroup if that is empty.
inline constexpr uint64_t kNoGroup = 0;
uint64_t GroupOfText(std::string_view text);

// Every record in input order, damaged or not, so that those of two models stay paired.
struct ScoredRecords {
  ScoredRecords(size_t outputs, size_t columns)
      : labels(outputs), scores(outputs), excesses(outputs), by(columns) {}

  size_t size() const { return weights.size(); }
  // Whether the record is sound, and has a label for that output.
  bool Teaches(size_t record, size_t output) const { return !std::isnan(labels[output][record]); }
  // Refuses more records than 32 bits can number.
  absl::Status Append(const ScoredRecords& other);

  std::vector<float> weights;
  std::vector<std::vector<float>> labels;  // These two are [output][record], of rates.
  std::vector<std::vector<float>> scores;
  // By output, for the few records that have one: see Rows::excesses.
  std::vector<absl::flat_hash_map<uint32_t, float>> excesses;
  std::vector<CodedTexts> by;    // For each column to slice by.
  std::vector<uint64_t> groups;  // From GroupOfText. Empty unless a column gives groups.
};

// What one model has made of the files.
struct ScoredData {
  pb::InputSpec input;
  ScoreType type;
  Metrics metrics;
  ScoredRecords records;  // Empty unless they were asked for.
};

}  // namespace nightjar
