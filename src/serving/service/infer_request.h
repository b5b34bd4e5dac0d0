// Reads an inference request of the Open Inference Protocol, with its extension for binary tensors.
// It knows nothing of the model.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "data/input/encode/typed_values.h"

namespace nightjar {

// Of a request. An empty list counts as one, so this bounds the rows too. An input of one row
// counts for every row, since each is scored with it.
inline constexpr size_t kMostRequestValues = 2'000'000;
// Of the texts in inputs of one row, counted likewise.
inline constexpr size_t kMostRepeatedBytes = 64 << 20;

// One input, which has a value or a list for each of its rows.
struct InputTensor {
  size_t values() const { return kind == ValueKind::kText ? texts.size() : words.size(); }
  bool has_lists() const { return !list_ends.empty(); }
  // The place of a row's first value, which is also the end of the row before.
  size_t StartOf(size_t row) const { return has_lists() && row > 0 ? list_ends[row - 1] : row; }

  size_t rows = 0;  // The request's, or else 1: that row then holds for all.
  ValueKind kind = ValueKind::kText;
  std::vector<std::string_view> texts;         // For kText. A missing value is empty.
  std::vector<std::optional<uint64_t>> words;  // For other kinds, as SpellWord takes them.
  std::vector<uint32_t> list_ends;             // For each row, unless each has just one value.
  // Under the shape [rows, 1], a value may be a list's text or its only item.
  enum class OneWide { kNo, kFlat, kArrays } one_wide = OneWide::kNo;
};

struct WantedOutput {
  std::string name;
  std::optional<bool> is_binary;
};

struct InferRequest {
  std::optional<std::string_view> id;
  std::vector<WantedOutput> outputs;  // Empty if it wants all.
  bool binary_output = false;         // For those that do not say.
  size_t rows = 0;
  std::vector<std::string> names;  // Of the inputs.
  std::vector<InputTensor> inputs;
};

// For one thread at a time. It keeps its memory from call to call.
class InferParser {
 public:
  InferParser();
  ~InferParser();

  // The result lasts until the next call, and points into `binary`, which is the rest of the body.
  // OutOfRange if there are too many values.
  absl::StatusOr<const InferRequest*> Parse(std::string_view json, std::string_view binary);

 private:
  struct Document;

  std::unique_ptr<Document> document_;
  InferRequest request_;
};

}  // namespace nightjar
