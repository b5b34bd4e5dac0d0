// Parquet is known by its first bytes, as archives are, so any reader may meet either kind of file.
#pragma once

#include "data/input/parquet/parquet_scanner.h"
#include "data/input/text/record_scanner.h"

namespace nightjar {

// Has one of the two scanners.
struct OpenPiece {
  static absl::StatusOr<OpenPiece> Open(const pb::InputSpec& spec, Labels labels,
                                        const pb::Piece& piece) {
    OpenPiece open;
    // To look would start a transfer of columns that may not be needed.
    if (!piece.parquet() && !piece.url().ends_with(".parquet")) {
      auto text = RecordScanner::Open(spec, labels, piece);
      if (!IsParquetRefusal(text.status())) {
        NJ_ASSIGN_OR_RETURN(open.text, std::move(text));
        return open;
      }
    }
    NJ_ASSIGN_OR_RETURN(open.parquet, ParquetScanner::Open(spec, labels, piece));
    return open;
  }

  const FileLayout& layout() const { return text ? text->layout() : parquet->layout(); }
  double progress() const { return text ? text->progress() : parquet->progress(); }

  std::unique_ptr<RecordScanner> text;
  std::unique_ptr<ParquetScanner> parquet;
};

}  // namespace nightjar
