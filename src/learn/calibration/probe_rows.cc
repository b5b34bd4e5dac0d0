#include "learn/calibration/probe_rows.h"

#include <absl/container/flat_hash_set.h>

#include <cmath>

#include "data/input/encode/column_encoder.h"

namespace nightjar {
namespace {

constexpr size_t kMostItemsOfProbeRow = 2048;

// A vector's number is stored as a byte: the inverse hyperbolic sine of its distance from the mean,
// in deviations. Near the mean a step is 1/16 of a deviation, and the largest byte is 1,400 away.
constexpr double kStepsOfDeviation = 16;
constexpr char kByteOfNoNumber = static_cast<char>(INT8_MIN);

char ByteOfVectorNumber(float number, const pb::VectorShape& shape, int place) {
  if (std::isnan(number)) return kByteOfNoNumber;
  const double distance = (double{number} - shape.means(place)) / shape.deviations(place);
  return static_cast<char>(
      std::lround(std::clamp(kStepsOfDeviation * std::asinh(distance), -127.0, 127.0)));
}

float VectorNumberOfByte(char byte, const pb::VectorShape& shape, int place) {
  if (byte == kByteOfNoNumber) return NAN;
  const double distance = std::sinh(static_cast<int8_t>(byte) / kStepsOfDeviation);
  return static_cast<float>(shape.means(place) + distance * shape.deviations(place));
}

struct VectorOfInput {
  int place;  // In InputSpec.columns.
  uint64_t seed;
  const pb::VectorShape& shape;
  VectorColumn column;
};

std::vector<VectorOfInput> VectorsOfInput(const pb::InputSpec& input) {
  std::vector<VectorOfInput> vectors;
  for (int place = 0; place < input.encodings_size(); ++place) {
    const pb::ColumnEncoding& encoding = input.encodings(place);
    if (!IsVector(encoding)) continue;
    vectors.push_back({place, ColumnSeed(input.columns(place)), encoding.vector(),
                       VectorColumn(input.columns(place), VectorWidth(encoding))});
  }
  return vectors;
}

void PackProbeVector(const Rows& rows, const VectorOfInput& vector, pb::ProbeRows::Vectors& to) {
  to.set_column(vector.seed);
  std::vector<float> numbers(vector.column.width());
  for (size_t row = 0; row < rows.size(); ++row) {
    vector.column.Copy(rows, row, numbers.data());
    for (int place = 0; const float number : numbers) {
      to.mutable_numbers()->push_back(ByteOfVectorNumber(number, vector.shape, place++));
    }
  }
}

// Appends the entries of one row's vector, if the probe has it.
void UnpackProbeVector(const pb::ProbeRows& probe, const VectorOfInput& vector, size_t row,
                       Rows& to) {
  const auto stored =
      std::ranges::find(probe.vectors(), vector.seed, &pb::ProbeRows::Vectors::column);
  const size_t width = vector.column.width();
  if (stored == probe.vectors().end() || stored->numbers().size() != width * to.size()) return;
  const std::string_view bytes = std::string_view(stored->numbers()).substr(row * width, width);
  if (bytes.find_first_not_of(kByteOfNoNumber) == bytes.npos) return;
  std::ranges::copy(vector.column.entries(), std::back_inserter(to.features));
  for (int place = 0; const char byte : bytes) {
    to.values.push_back(VectorNumberOfByte(byte, vector.shape, place++));
  }
}

}  // namespace

void CopyProbeRow(const Rows& from, size_t row, Rows& to) {
  to.labels.push_back(0);
  to.columns.resize(from.columns.size());
  for (size_t column = 0; column < from.columns.size(); ++column) {
    to.columns[column].push_back(from.columns[column][row]);
  }
  if (from.row_ends.empty()) return;
  for (size_t at = row == 0 ? 0 : from.row_ends[row - 1]; at < from.row_ends[row]; ++at) {
    to.features.push_back(from.features[at]);
    to.values.push_back(from.values[at]);
  }
  to.row_ends.push_back(to.features.size());
}

size_t BytesOfProbeRow(const pb::InputSpec& input, const Rows& sample) {
  size_t items = sample.features.size();
  for (const VectorOfInput& vector : VectorsOfInput(input)) {
    const auto lacking =
        std::ranges::count(sample.columns[vector.place], EmptyFeatureOf(input, vector.place));
    items -= std::min(items, (sample.size() - lacking) * vector.column.width());
  }
  const size_t of_row = std::min(items / std::max<size_t>(sample.size(), 1), kMostItemsOfProbeRow);
  return (1 + sample.columns.size() + 2 * of_row) * sizeof(Feature) + WidthOfVectors(input);
}

void PackProbe(const Rows& rows, const pb::InputSpec& input, pb::ProbeRows& probe) {
  probe.clear_columns();
  probe.clear_features();
  for (int column = 0; column < input.columns_size(); ++column) {
    probe.add_columns(ColumnSeed(input.columns(column)));
    probe.mutable_features()->Add(rows.columns[column].begin(), rows.columns[column].end());
  }
  probe.clear_vectors();
  absl::flat_hash_set<Feature> of_vectors;
  for (const VectorOfInput& vector : VectorsOfInput(input)) {
    PackProbeVector(rows, vector, *probe.add_vectors());
    of_vectors.insert(vector.column.entries().begin(), vector.column.entries().end());
  }
  probe.clear_row_ends();
  probe.clear_entries();
  probe.clear_values();
  for (size_t at = 0; const size_t end : rows.row_ends) {
    for (size_t items = 0; at < end; ++at) {
      if (of_vectors.contains(rows.features[at]) || ++items > kMostItemsOfProbeRow) continue;
      probe.add_entries(rows.features[at]);
      probe.add_values(rows.values[at]);
    }
    probe.add_row_ends(probe.entries_size());
  }
  probe.mutable_row_ends()->Resize(static_cast<int>(rows.size()), 0);
}

bool HasSameEntries(const pb::ProbeRows& probe, const pb::InputSpec& input) {
  absl::flat_hash_set<uint64_t> gone(probe.columns().begin(), probe.columns().end());
  bool has_untagged_items = false;
  for (int column = 0; column < input.columns_size(); ++column) {
    const bool is_new = gone.erase(ColumnSeed(input.columns(column))) == 0;
    if (column >= input.encodings_size()) continue;
    const pb::ColumnEncoding& encoding = input.encodings(column);
    const bool is_list = encoding.type() == pb::ColumnEncoding::LIST;
    if (is_new && (is_list || encoding.tags_items() || IsVector(encoding))) return false;
    has_untagged_items |= is_list && !encoding.tags_items();
  }
  if (gone.empty() || probe.entries().empty()) return true;
  // An item without a tag may be of any list.
  if (has_untagged_items || !HasEntries(input)) return false;
  absl::flat_hash_set<uint16_t> tags;
  for (const uint64_t seed : gone) tags.insert(TagOfColumn(seed));
  return std::ranges::none_of(probe.entries(),
                              [&](Feature item) { return tags.contains(TagOfItem(item)); });
}

Rows UnpackProbe(const pb::ProbeRows& probe, const pb::InputSpec& input) {
  Rows rows;
  rows.labels.resize(probe.row_ends_size());
  const auto size = std::ssize(rows.labels);
  for (int column = 0; column < input.columns_size(); ++column) {
    const auto place = std::ranges::find(probe.columns(), ColumnSeed(input.columns(column))) -
                       probe.columns().begin();
    auto& features = rows.columns.emplace_back(size, EmptyFeatureOf(input, column));
    if ((place + 1) * size > probe.features_size()) continue;
    if (input.encodings(column).passing()) continue;
    std::copy_n(probe.features().begin() + place * size, size, features.begin());
  }
  if (!HasEntries(input)) return rows;
  const std::vector<VectorOfInput> vectors = VectorsOfInput(input);
  for (int row = 0, at = 0; row < size; ++row) {
    for (const VectorOfInput& vector : vectors) UnpackProbeVector(probe, vector, row, rows);
    for (; std::cmp_less(at, probe.row_ends(row)); ++at) {
      rows.features.push_back(probe.entries(at));
      rows.values.push_back(probe.values(at));
    }
    rows.row_ends.push_back(rows.features.size());
  }
  return rows;
}

}  // namespace nightjar
