// Turns one piece of a Parquet file into rows: the ones that the same values would give in CSV.
#pragma once

#include "data/input/encode/column_encoder.h"
#include "data/input/encode/labels.h"
#include "data/input/parquet/parquet_scanner.h"

namespace nightjar {

class OddNumbers;

// Not thread-safe.
class ParquetParser {
 public:
  // Nothing else may call the scanner's Fill. `odd_numbers` may be null.
  ParquetParser(const pb::InputSpec& spec, ParquetScanner& scanner, OddNumbers* odd_numbers);

  // Fetches the next rows and hashes their entries, if Read has yet to.
  absl::Status Prepare();

  // Consumes some rows, up to `most`, and returns how many: 0 only at the end of the piece.
  absl::StatusOr<size_t> Read(uint64_t most, Rows& rows, std::vector<DamagedRecord>& damaged);

 private:
  // The label, the trials or the weight.
  struct TargetColumn {
    const ParquetColumn* column = nullptr;  // Null if the file has none.
    ValueTexts texts;
    EntryTable<float> numbers;  // NaN for damage.
  };

  struct FeatureColumn {
    const ParquetColumn* column = nullptr;
    EntryTable<Feature> table;
    EntryTable<std::optional<Feature>> items;  // For a list that the file stores as one.
    EntryTable<float> numbers;                 // For a vector that the file stores as a list.
    ValueTexts texts;  // For a list that is stored as text, and for the text of a stored list.
    absl::flat_hash_map<uint32_t, std::string> odd_texts;  // By index: for OddNumbers::Note.
  };

  void UpdateTargets();
  void UpdateFeatures(const ColumnEncoder& encoder, FeatureColumn& features);
  bool IsWatched(size_t column) const;
  void UpdateOddTexts(size_t column);
  void NoteOddNumbers(size_t column);
  void Gather(size_t column, std::span<Feature> out);
  // For a row that shows others to be misread.
  void Stop(size_t row, const std::string& reason);
  void ReadTargets(Rows& rows);
  void ReadColumn(size_t column, Rows& rows);
  void AppendItems(size_t column, size_t place, Rows& rows) const;
  absl::Status AppendVector(size_t column, size_t place, Rows& rows, Feature& own);
  void RemoveRejected(Rows& rows, std::vector<DamagedRecord>& damaged);

  ParquetScanner& scanner_;
  OddNumbers* const odd_numbers_;
  const bool ratings_;
  const bool weighted_;
  const TargetReader targets_;
  const std::vector<ColumnEncoder> encoders_;
  ItemEncoder items_;

  uint64_t prepared_ = 0;  // The batch_end that the tables are for.
  TargetColumn label_;
  TargetColumn trials_;
  TargetColumn weight_;
  std::vector<FeatureColumn> features_;

  // Of the rows being read.
  size_t size_ = 0;
  std::map<size_t, std::string> rejected_;  // The first reason for each.
  std::set<size_t> lost_weights_;           // Those of them that are DamagedRecord::lost_weight.
  absl::Status refusal_;
  std::vector<float> vector_;  // Scratch space.
};

}  // namespace nightjar
