// What Nightjar and its parquet-reader program say to each other. Each open file has a stream
// socket, which Nightjar hands over on the program's standard input. Both sides are built together
// and run on one machine, so values travel as they lie in memory.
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
  kOpen,  // The file's size; its path, if it is local; text that names this version of it.
  kScan,  // The first row; the end row; an array of the wanted fields. At most once.
  kData,  // The bytes of one range of a kFetch, as text.
  // From the reader.
  kFetch,   // An array of ByteRange.
  kSchema,  // An array of each row group's rows; of FieldType; and then each field's name.
  kBatch,   // The number of rows, and then for each wanted field a column: see ColumnHead.
  kFailure  // Text for the user. Nothing follows it.
};

struct ByteRange {
  uint64_t begin;
  uint64_t end;
};

// What a field's values are. Text travels as such, and the others as one word each.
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

inline bool TravelsAsText(ValueKind kind) { return kind <= ValueKind::kDecimal; }

struct FieldType {
  ValueKind kind = ValueKind::kNested;
  bool is_list = false;
  bool all_null = false;  // Then its kind is only the writer's guess.
  int64_t ticks_per_second = 1;
};

// A column is an index for each value, into entries that are numbered thus: 0 is null, then comes
// the row group's dictionary, and then the values that this batch has outside of it. Each entry of
// the dictionary is sent once, when it or a later one is first needed.
//
// After this head come two lists of entries: those of the dictionary from `first_new` on, and the
// batch's own. Each is an array of words and then text; for text, the words are where the entries
// end. Then come an array of indices and, for a list, an array of where each row's indices end.
struct ColumnHead {
  uint32_t first_new;
  uint32_t first_own;
  uint32_t index_bytes;  // 1, 2 or 4.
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
struct Handover {
  char byte = 0;
  iovec data{&byte, 1};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(int))> control{};
  msghdr header{.msg_iov = &data,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
};

}  // namespace nightjar::arrow_reader
