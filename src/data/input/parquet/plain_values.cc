#include "data/input/parquet/plain_values.h"

#include <cmath>

#include "base/vectorize.h"

namespace nightjar {
namespace {

constexpr size_t kLengthBytes = sizeof(uint32_t);

// Ids often have one length. While they do, the next need not wait for this one to be loaded.
// Returns how many of the first `count` values in `bytes` are known to have the first one's length.
size_t CountAlike(ByteView bytes, size_t count) {
  constexpr size_t kTogether = 8;
  const uint32_t usual = LoadUnaligned<uint32_t>(bytes.data());
  const size_t stride = kLengthBytes + usual;
  count = std::min(count, bytes.size() / stride);
  size_t alike = 0;
  for (const char* at = bytes.data(); alike + kTogether <= count; alike += kTogether) {
    __builtin_prefetch(at + kPrefetchedPageBytes);
    __builtin_prefetch(at + kPrefetchedPageBytes + 64);
    uint32_t differs = 0;
    for (size_t i = 0; i < kTogether; ++i, at += stride)
      differs |= LoadUnaligned<uint32_t>(at) ^ usual;
    if (differs != 0) break;
  }
  return alike;
}

// Calls `found(offset, size)` for values that each follow their length, and returns where they end:
// beyond `bytes`, if they do not fit.
[[gnu::always_inline]] inline size_t WalkByteArrays(ByteView bytes, size_t count, auto found) {
  const size_t usual = LoadUnaligned<uint32_t>(bytes.data());
  const size_t alike = CountAlike(bytes, count);
  size_t at = 0;
  for (size_t i = 0; i < alike; ++i, at += kLengthBytes + usual) found(at + kLengthBytes, usual);
  for (count -= alike; count > 0 && at <= bytes.size(); --count) {
    const size_t size = LoadUnaligned<uint32_t>(bytes.data() + at);
    __builtin_prefetch(bytes.data() + at + kPrefetchedPageBytes);
    found(at + kLengthBytes, size);
    at += kLengthBytes + size;
  }
  return at;
}

// Of a number in two's complement, with its highest byte first.
std::string DigitsOfBigEndian(std::string number) {
  const bool negative = (number[0] & 0x80) != 0;
  for (size_t i = number.size(), carry = 1; negative && i-- > 0; carry >>= 8) {
    carry += static_cast<uint8_t>(~number[i]);
    number[i] = static_cast<char>(carry);
  }
  constexpr uint64_t kUnit = 10'000'000'000'000'000;  // The most that leaves room for a byte.
  std::string digits;
  for (bool more = true; more;) {
    uint64_t rest = 0;
    more = false;
    for (char& byte : number) {
      rest = rest << 8 | static_cast<uint8_t>(byte);
      byte = static_cast<char>(rest / kUnit);
      rest %= kUnit;
      more |= byte != 0;
    }
    digits.insert(0, more ? std::to_string(kUnit + rest).substr(1) : std::to_string(rest));
  }
  return negative ? '-' + digits : digits;
}

std::string SpellDecimal(const StoredType& stored, ByteView value) {
  if (stored.is_int128) {
    return DigitsOfBigEndian(
        std::string(stored.is_unsigned ? 1 : 0, '\0').append(value.rbegin(), value.rend()));
  }
  std::string digits =
      stored.physical == StoredType::kInt32   ? std::to_string(LoadUnaligned<int32_t>(value.data()))
      : stored.physical == StoredType::kInt64 ? std::to_string(LoadUnaligned<int64_t>(value.data()))
                                              : DigitsOfBigEndian(std::string(value));
  const size_t first = digits.starts_with('-') ? 1 : 0;
  if (digits.size() - first <= stored.scale) {
    digits.insert(first, stored.scale + 1 + first - digits.size(), '0');
  }
  if (stored.scale > 0) digits.insert(digits.size() - stored.scale, ".");
  return digits;
}

std::string SpellUuid(ByteView value) {
  std::string text;
  for (size_t byte = 0; byte < value.size(); ++byte) {
    if (byte == 4 || byte == 6 || byte == 8 || byte == 10) text += '-';
    for (const int shift : {4, 0}) text += "0123456789abcdef"[value[byte] >> shift & 15];
  }
  return text;
}

double WidenHalf(uint16_t bits) {
  const int exponent = bits >> 10 & 31;
  const int fraction = bits & 1023;
  const double size = exponent == 31  ? (fraction == 0 ? INFINITY : NAN)
                      : exponent == 0 ? std::ldexp(fraction, -24)
                                      : std::ldexp(1024 + fraction, exponent - 25);
  return bits >> 15 != 0 ? -size : size;
}

// Nanoseconds of the day, and then a Julian day. Spark's sum overflows for the latest times, which
// it then writes with both parts negative, and wrapping around restores. Later ones are clamped.
uint64_t MicrosecondsOfInt96(const char* value) {
  constexpr int64_t kJulianDayOf1970 = 2'440'588;
  constexpr int64_t kDayMicroseconds = 86'400'000'000;
  constexpr int64_t kMostDays = INT64_MAX / kDayMicroseconds;
  const int64_t day = LoadUnaligned<int32_t>(value + 8);
  if (day < -kMostDays) return uint64_t{1} << 63;
  if (day - kJulianDayOf1970 >= kMostDays) return INT64_MAX;
  return static_cast<uint64_t>(day - kJulianDayOf1970) * kDayMicroseconds +
         static_cast<uint64_t>(LoadUnaligned<int64_t>(value) / 1000);
}

void LoadNumbers(ValueKind kind, const StoredType& stored, const char* bytes,
                 std::span<uint64_t> words) {
  const auto load = [&]<typename T>(T /*type*/, auto widen) {
    for (size_t i = 0; i < words.size(); ++i) {
      words[i] = std::bit_cast<uint64_t>(widen(LoadUnaligned<T>(bytes + i * sizeof(T))));
    }
  };
  if (stored.value_bytes == 12) {
    for (size_t i = 0; i < words.size(); ++i) words[i] = MicrosecondsOfInt96(bytes + 12 * i);
  } else if (stored.value_bytes == 8) {
    std::memcpy(words.data(), bytes, words.size_bytes());
  } else if (stored.value_bytes == 2) {
    load(uint16_t{}, [](uint16_t bits) { return WidenHalf(bits); });
  } else if (kind == ValueKind::kFloat) {
    load(float{}, [](double value) { return value; });
  } else if (kind == ValueKind::kUnsigned) {
    load(uint32_t{}, [](uint64_t value) { return value; });
  } else {
    load(int32_t{}, [](int64_t value) { return value; });
  }
}

void ConvertDurations(int64_t from_ticks, int64_t to_ticks, std::span<uint64_t> words) {
  for (uint64_t& word : words) {
    const __int128_t ticks = __int128_t{static_cast<int64_t>(word)} * to_ticks / from_ticks;
    word = static_cast<uint64_t>(std::clamp<__int128_t>(ticks, INT64_MIN, INT64_MAX));
  }
}

// Returns the bytes that hold them.
NJ_VECTORIZED ByteView FindTexts(const StoredType& stored, ByteView bytes,
                                 std::span<uint64_t> words) {
  uint64_t* word = words.data();
  const auto note = [&](size_t at, size_t size) { *word++ = ParquetEntries::WordOfText(at, size); };
  const size_t size = stored.value_bytes;
  if (size == 0) return bytes.substr(0, WalkByteArrays(bytes, words.size(), note));
  for (size_t i = 0; i < words.size(); ++i) note(i * size, size);
  return bytes.substr(0, words.size() * size);
}

}  // namespace

std::optional<ByteView> TakePlainValues(const FieldType& type, const StoredType& stored,
                                        size_t count, ByteView& bytes) {
  if (count == 0) return ByteView();
  if (bytes.empty()) return std::nullopt;
  size_t size = count * stored.value_bytes;
  bool sound = true;
  if (size == 0 && type.kind == ValueKind::kDecimal) {
    size = WalkByteArrays(bytes, count, [&](size_t, size_t length) {
      sound &= length > 0 && length <= kMostDecimalBytes;
    });
  } else if (size == 0) {
    size = WalkByteArrays(bytes, count, [](size_t, size_t) {});
  }
  if (!sound || size > bytes.size()) return std::nullopt;
  return std::exchange(bytes, bytes.substr(size)).substr(0, size);
}

std::vector<uint32_t> BoundsOfByteArrays(ByteView bytes, size_t count) {
  std::vector<uint32_t> bounds(1 + std::min(count, bytes.size() / kLengthBytes));
  uint32_t* last = bounds.data();
  WalkByteArrays(bytes, bounds.size() - 1, [&](size_t at, size_t size) {
    if (at + size <= bytes.size()) *++last = at + size;
  });
  bounds.resize(last + 1 - bounds.data());
  return bounds;
}

void VisitPlainValues(const FieldType& type, const StoredType& stored, ByteView bytes, size_t count,
                      uint32_t first, EntryVisitor visit) {
  std::array<uint64_t, kMostVisitedEntries> room;  // NOLINT(*-member-init)
  std::string spelt;
  for (size_t done = 0; done < count; done += room.size()) {
    const std::span words(room.data(), std::min(count - done, room.size()));
    ParquetEntries entries{type, static_cast<uint32_t>(first + done), words};
    entries.is_uuid = stored.is_uuid;
    entries.is_half = type.kind == ValueKind::kFloat && stored.value_bytes == 2;
    if (IsHeldAsText(type.kind)) {
      entries.text = FindTexts(stored, bytes, words);
      bytes.remove_prefix(entries.text.size());
    } else {
      LoadNumbers(type.kind, stored, bytes.data(), words);
      bytes.remove_prefix(words.size() * stored.value_bytes);
      if (stored.wanted_ticks != 0)
        ConvertDurations(type.ticks_per_second, stored.wanted_ticks, words);
    }
    if (type.kind == ValueKind::kDecimal || stored.is_uuid) {
      spelt.clear();
      for (size_t i = 0; i < words.size(); ++i) {
        const ByteView value = entries.TextOf(i);
        const std::string text = stored.is_uuid ? SpellUuid(value) : SpellDecimal(stored, value);
        words[i] = ParquetEntries::WordOfText(spelt.size(), text.size());
        spelt += text;
      }
      spelt.append(kValuePadding, '\0');
      entries.text = {spelt.data(), spelt.size() - kValuePadding};
    }
    visit(entries);
  }
}

}  // namespace nightjar
