#include "data/input/parquet/page_header.h"

#include <absl/functional/function_ref.h>

#include "data/input/parquet/rle_decoder.h"

namespace nightjar {
namespace {

// After a fault it reads only zeros, which end every struct.
class ThriftReader {
 public:
  enum Type {
    kStop,
    kTrue,
    kFalse,
    kByte,
    kI16,
    kI32,
    kI64,
    kDouble,
    kBinary,
    kList,
    kSet,
    kMap,
    kStruct
  };

  explicit ThriftReader(ByteView& bytes) : bytes_(bytes) {}

  bool failed() const { return failed_; }

  // `read(id, type)` takes a field's value, or returns false to have it passed over.
  void ReadStruct(absl::FunctionRef<bool(int64_t, int)> read) {
    int64_t id = 0;
    for (int head = Byte(); head != kStop; head = Byte()) {
      id = head >> 4 == 0 ? Int32() : id + (head >> 4);
      const int type = head & 15;
      if (!read(id, type) && type != kTrue && type != kFalse) Skip(type);
    }
  }

  uint32_t Int32() {
    const uint64_t zigzag = Varint();
    if (zigzag > UINT32_MAX) Fail();
    return static_cast<uint32_t>(zigzag >> 1 ^ -(zigzag & 1));
  }

 private:
  void Skip(int type) {
    constexpr int kMostDepth = 16;
    if (++depth_ > kMostDepth) Fail();
    if (type >= kTrue && type <= kByte) {
      Advance(1);
    } else if (type >= kI16 && type <= kI64) {
      Varint();
    } else if (type == kDouble || type == kBinary) {
      Advance(type == kDouble ? sizeof(double) : Varint());
    } else if (type == kList || type == kSet) {
      const int head = Byte();
      for (uint64_t left = head >> 4 == 15 ? Varint() : head >> 4; left > 0 && !failed_; --left) {
        Skip(head & 15);
      }
    } else if (type == kStruct) {
      ReadStruct([](int64_t, int) { return false; });
    } else {  // Parquet uses no maps.
      Fail();
    }
    --depth_;
  }

  int Byte() {
    const int byte = bytes_.empty() ? 0 : static_cast<uint8_t>(bytes_[0]);
    Advance(1);
    return byte;
  }
  uint64_t Varint() {
    const std::optional<uint64_t> number = TakeVarint(bytes_);
    if (!number) Fail();
    return number.value_or(0);
  }
  void Advance(uint64_t size) { size > bytes_.size() ? Fail() : bytes_.remove_prefix(size); }
  void Fail() {
    failed_ = true;
    bytes_ = {};
  }

  ByteView& bytes_;
  int depth_ = 0;
  bool failed_ = false;
};

}  // namespace

std::optional<PageHeader> TakePageHeader(ByteView& bytes) {
  ThriftReader thrift(bytes);
  PageHeader page;
  // `fields` has a place for each id from 1 on.
  const auto read_number = [&](int64_t id, int type, std::initializer_list<uint32_t*> fields) {
    if (type != ThriftReader::kI32 || id < 1 || id > std::ssize(fields)) return false;
    const uint32_t number = thrift.Int32();
    if (uint32_t* const field = fields.begin()[id - 1]) *field = number;
    return true;
  };
  const auto read_details = [&](int64_t id, int type) {
    if (page.type != PageHeader::kDataV2) {
      return read_number(
          id, type,
          {&page.values, &page.encoding, &page.definition_encoding, &page.repetition_encoding});
    }
    if (id == 7) page.is_compressed = type != ThriftReader::kFalse;
    return read_number(id, type,
                       {&page.values, nullptr, nullptr, &page.encoding, &page.definition_bytes,
                        &page.repetition_bytes});
  };
  thrift.ReadStruct([&](int64_t id, int type) {
    constexpr int64_t kFirstDetails = 5;  // A field for each type of page, in their order.
    if (type == ThriftReader::kStruct && id == kFirstDetails + page.type) {
      thrift.ReadStruct(read_details);
      return true;
    }
    return read_number(id, type,
                       {&page.type, &page.bytes, &page.stored_bytes,
                        id == 4 ? &page.checksum.emplace() : nullptr});
  });
  if (thrift.failed() || std::max({page.type, page.bytes, page.stored_bytes}) > INT32_MAX) {
    return std::nullopt;
  }
  return page;
}

}  // namespace nightjar
