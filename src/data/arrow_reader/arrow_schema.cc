#include "data/arrow_reader/arrow_schema.h"

#include <cstring>
#include <stdexcept>

namespace nightjar::arrow_reader {
namespace {

// A table of a FlatBuffer. Arrow's own reader rejects a whole schema that has a 128-bit integer.
// Reading beyond the bytes throws std::out_of_range.
struct FlatTable {
  template <typename T>
  T Load(size_t place) const {
    T value{};
    if (bytes.copy(reinterpret_cast<char*>(&value), sizeof value, place) < sizeof value) {
      throw std::out_of_range("the schema ends early");
    }
    return value;
  }
  size_t Follow(size_t place) const { return place + Load<uint32_t>(place); }

  // Where the table's field of this number lies, or 0 if it has its default.
  size_t Find(size_t field) const {
    const size_t offsets = at - Load<int32_t>(at);
    const size_t entry = 4 + 2 * field;
    const size_t offset = entry < Load<uint16_t>(offsets) ? Load<uint16_t>(offsets + entry) : 0;
    return offset == 0 ? 0 : at + offset;
  }
  template <typename T>
  T Scalar(size_t field, T usual) const {
    return Find(field) == 0 ? usual : Load<T>(Find(field));
  }
  FlatTable Table(size_t field) const { return {bytes, Follow(Find(field))}; }
  size_t Count(size_t vector) const {
    return Find(vector) == 0 ? 0 : Load<uint32_t>(Table(vector).at);
  }
  FlatTable Element(size_t vector, size_t index) const {
    return {bytes, Follow(Table(vector).at + 4 + 4 * index)};
  }

  std::string_view bytes;
  size_t at = 0;
};

// These numbers are from Message.fbs and Schema.fbs of Arrow's format.
enum : size_t { kSchemaOfMessage = 2, kFieldsOfSchema = 1 };
enum : size_t { kTypeTagOfField = 2, kTypeOfField = 3, kChildrenOfField = 5 };
enum : size_t { kBitsOfInt = 0, kSignOfInt = 1, kUnitOfDuration = 0 };
enum : uint8_t { kIntTag = 2, kDurationTag = 18 };

void ApplyField(FlatTable field, FieldType& type, StoredType& stored) {
  if (type.is_list && field.Count(kChildrenOfField) == 1)
    field = field.Element(kChildrenOfField, 0);
  const auto tag = field.Scalar<uint8_t>(kTypeTagOfField, 0);
  if (tag == kDurationTag && type.kind == ValueKind::kSigned) {
    constexpr std::array<int64_t, 4> kTicks{1, 1'000, 1'000'000, 1'000'000'000};
    type.ticks_per_second =
        kTicks.at(field.Table(kTypeOfField).Scalar<uint16_t>(kUnitOfDuration, 1));
    type.is_duration = true;
  } else if (tag == kIntTag && type.kind == ValueKind::kText && stored.value_bytes == 16 &&
             field.Table(kTypeOfField).Scalar<int32_t>(kBitsOfInt, 0) == 128) {
    stored.is_unsigned = field.Table(kTypeOfField).Scalar<uint8_t>(kSignOfInt, 0) == 0;
    stored.is_int128 = true;
    type.kind = ValueKind::kDecimal;
  }
}

}  // namespace

void ApplyArrowSchema(std::string_view message, std::span<FieldType> types,
                      std::span<StoredType> stored) try {
  // The message's length comes first, and since Arrow 0.15 a word of all ones before that.
  const FlatTable start{message.substr(message.starts_with("\xff\xff\xff\xff") ? 8 : 4)};
  const FlatTable schema = FlatTable{start.bytes, start.Follow(0)}.Table(kSchemaOfMessage);
  if (schema.Count(kFieldsOfSchema) != types.size()) return;
  for (size_t field = 0; field < types.size(); ++field) {
    ApplyField(schema.Element(kFieldsOfSchema, field), types[field], stored[field]);
  }
} catch (const std::out_of_range&) {  // NOLINT(*-empty-catch): Parquet's own types then stand.
}

}  // namespace nightjar::arrow_reader
