// What Nightjar and its parquet-reader program say to each other. Nightjar hands over stream
// sockets on the program's standard input, and on each asks one question at a time. Both sides are
// built together and run on one machine, so values travel as they lie in memory.
//
// This is the only header that both include: Arrow needs newer libraries than Nightjar's own.
#pragma once

#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <cstdint>
#include <cstring>
#include <span>
#include <stdexcept>
#include <string_view>
#include <utility>

#include "base/bytes.h"

namespace nightjar::arrow_reader {

// An array is its length and then its elements. Text is an array of bytes.
enum class Topic : uint64_t {
  // From Nightjar.
  kFooter,        // Its bytes. Answered by arrays of each row group's rows, of FieldType, of
                  // StoredType and of each group's ColumnChunk for each field; then by the
                  // offset at which all that it describes ends, and by the names.
  kDecompress,    // A Codec, the size of the result and the bytes. Answered by the bytes.
  kToPlain,       // A StoredType, Parquet's number for an encoding, a count of values and their
                  // bytes. Answered by those values in the PLAIN encoding.
  kEncodeGroup,   // A TableShape, keys and the bytes of their values. Answered by an EncodedGroup
                  // and its bytes.
  kEncodeFooter,  // A TableShape, the file's EncodedGroups and a job's id. Answered by the bytes
                  // that end the file.
  // From the reader.
  kAnswer,
  kFailure  // Text for the user.
};

inline constexpr uint64_t kMostPageBytes = 1 << 30;

// What a field's values are. Text is held as such, and the others as one word each.
enum class ValueKind : uint32_t {
  kText,
  kDecimal,  // As text.
  kBoolean,
  kSigned,
  kUnsigned,
  kFloat,  // Widened to a double.
  kDouble,
  kDate,       // Days since 1970.
  kTimestamp,  // Ticks since 1970.
  kTime,       // Ticks since midnight.
  kNested,     // A struct, a map or a list of lists. This and the next cannot be scanned.
  kEncrypted,
};

inline bool IsHeldAsText(ValueKind kind) { return kind <= ValueKind::kDecimal; }

struct FieldType {
  ValueKind kind = ValueKind::kNested;
  bool is_list = false;
  bool all_null = false;  // Then its kind is only the writer's guess.
  int64_t ticks_per_second = 1;
  bool is_duration = false;  // Of kSigned.
};

// How a field's values lie in its pages.
struct StoredType {
  enum Physical : uint32_t { kBoolean, kInt32, kInt64, kInt96, kFloat, kDouble, kBytes, kFixed };

  Physical physical = kBytes;
  uint32_t value_bytes = 0;    // 0 where each value follows its length.
  uint32_t present_level = 0;  // The definition level of a value that is not null.
  uint32_t scale = 0;          // Of a decimal.
  bool is_uuid = false;
  bool is_int128 = false;    // Polars stores it as a decimal without a fraction would be stored.
  bool is_unsigned = false;  // With `is_int128`.
  int64_t wanted_ticks = 0;  // Nightjar sets it to read a duration in another unit.
};

enum class Codec : uint32_t { kNone = 0, kSnappy = 1, kZstd = 4 };  // Arrow numbers the others.

struct ColumnChunk {
  uint64_t begin = 0;
  uint64_t bytes = 0;             // At least as many as it has.
  uint64_t dictionary_bytes = 0;  // Only a hint.
  uint64_t values = 0;            // With the nulls.
  Codec codec = Codec::kNone;
  bool always_compressed = false;  // Whatever the header of a page of version 2 says.
};

// An exported matrix is these bytes, its row groups and its footer.
inline constexpr std::string_view kParquetFileStart = "PAR1";

struct TableShape {
  uint32_t width = 0;
  bool integers = false;  // Of 64 bits. Otherwise the values are floats of 32.
};

// Each array is for the column of keys, and then that of values.
struct EncodedGroup {
  int64_t rows = 0;
  std::array<int64_t, 2> bytes{};
  std::array<int64_t, 2> plain_bytes{};
  std::array<int32_t, 2> pages{};
};

class Message {
 public:
  void Begin(Topic topic) {
    bytes_.Resize(0);
    topic_ = topic;
  }
  Topic topic() const { return topic_; }

  template <typename T>
  void Put(const T& value) {
    std::memcpy(bytes_.ExtendPadded(sizeof value), &value, sizeof value);
  }
  // Returns the array, to be filled before anything else is put.
  template <typename T>
  std::span<T> Extend(uint64_t count) {
    Put(count);
    return {reinterpret_cast<T*>(bytes_.ExtendPadded(count * sizeof(T))), count};
  }
  template <typename Array>
  void PutArray(const Array& values) {
    std::ranges::copy(values, Extend<typename Array::value_type>(values.size()).begin());
  }

  // These take what was put, in order. Arrays last until the message is next used.
  template <typename T>
  T Take() {
    T value;
    std::memcpy(&value, Advance(sizeof value), sizeof value);
    return value;
  }
  template <typename T>
  std::span<const T> TakeArray() {
    const auto count = Take<uint64_t>();
    return {reinterpret_cast<const T*>(Advance(count * sizeof(T))), count};
  }
  std::string_view TakeText() {
    const std::span<const char> text = TakeArray<char>();
    return {text.data(), text.size()};
  }

  // False if the other side has gone.
  [[nodiscard]] bool Send(int socket) const {
    const std::array<uint64_t, 2> head{static_cast<uint64_t>(topic_), bytes_.size()};
    return SendAll(socket, reinterpret_cast<const char*>(head.data()), sizeof head) &&
           SendAll(socket, bytes_.data(), bytes_.size());
  }
  [[nodiscard]] bool Receive(int socket) {
    std::array<uint64_t, 2> head{};
    if (!ReceiveAll(socket, reinterpret_cast<char*>(head.data()), sizeof head)) return false;
    Begin(static_cast<Topic>(head[0]));
    taken_ = 0;
    return ReceiveAll(socket, bytes_.Extend(head[1]), head[1]);
  }

 private:
  const char* Advance(size_t size) {
    if (size > bytes_.size() - taken_) throw std::logic_error("a message ends too soon");
    return bytes_.data() + std::exchange(taken_, taken_ + PadTo8(size));
  }

  static bool SendAll(int socket, const char* data, size_t size) {
    for (ssize_t count = 0; size > 0; data += count, size -= count) {
      count = TEMP_FAILURE_RETRY(send(socket, data, size, MSG_NOSIGNAL));
      if (count < 0) return false;
    }
    return true;
  }

  static bool ReceiveAll(int socket, char* data, size_t size) {
    for (ssize_t count = 0; size > 0; data += count, size -= count) {
      count = TEMP_FAILURE_RETRY(recv(socket, data, size, MSG_WAITALL));
      if (count <= 0) return false;
    }
    return true;
  }

  Topic topic_ = Topic::kFailure;
  Bytes bytes_;
  size_t taken_ = 0;
};

// One byte and one descriptor, for sendmsg and recvmsg.
struct BufferHandover {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace nightjar::arrow_reader
