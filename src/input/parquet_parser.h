// Turns one piece of a Parquet file into rows: the ones that the same values would give in CSV.
#pragma once

#include "input/column_encoder.h"
#include "input/labels.h"
#include "input/parquet_scanner.h"

namespace nightjar {

// Not thread-safe.
class ParquetParser {
 public:
  // Nothing else may call the scanner's Fill.
  ParquetParser(const pb::InputSpec& spec, ParquetScanner& scanner);

  // Fetches the next rows and hashes their entries, if Read has yet to.
  absl::Status Prepare();

  // Consumes some rows, up to `most`, and returns how many: 0 only at the end of the piece.
  absl::StatusOr<size_t> Read(uint64_t most, Rows& rows, std::vector<DamagedRecord>& damaged);

 private:
  // A column of the file, as one use of it sees its entries.
  template <typename T>
  struct Use {
    const ParquetColumn* column = nullptr;  // Null if there is no such use.
    EntryTable<T> table;
  };

  struct FeatureColumn : Use<Feature> {
    EntryTable<std::optional<Feature>> items;  // For a list that the file stores as one.
    ValueTexts texts;  // For a list that is stored as text, and for the text of a stored list.
    std::string separator = ",";
  };

  void UpdateLabels();
  void UpdateFeatures(const ColumnEncoder& encoder, FeatureColumn& features);
  template <typename T>
  void Gather(const Use<T>& use, std::span<T> out);
  void ReadLabels(Rows& rows);
  void ReadColumn(size_t column, Rows& rows);
  void AppendItems(size_t column, size_t place, Rows& rows) const;
  void RemoveRejected(Rows& rows, std::vector<DamagedRecord>& damaged);

  ParquetScanner& scanner_;
  const bool ratings_;
  const bool weighted_;
  const ClickReader clicks_;
  const std::vector<ColumnEncoder> encoders_;
  ItemEncoder items_;

  uint64_t prepared_ = 0;  // The batch_end that the tables are for.
  Use<float> label_;
  const ParquetColumn* count_ = nullptr;  // In place of the label, with trials.
  ValueTexts counts_;
  Use<float> trials_;
  Use<float> weight_;
  std::vector<FeatureColumn> features_;

  // Of the rows being read.
  size_t size_ = 0;
  std::map<size_t, std::string> rejected_;  // The first reason for each.
  std::vector<float> factors_;
};

}  // namespace nightjar
