// How often each id without a row has occurred, in one shard of an embedding table.
#pragma once

#include "core/table/table.h"
#include "core/table/tracked_rows.h"

namespace nightjar {

// An id is known here only by the first bits of its code, which is its hash with the slot first.
// The code's first bits choose a page, and an entry there holds up to 24 more, and the count. A
// full page splits in two by the next bit, so the size follows the ids, with no estimate and no
// pause. An id takes 4.6 to 9.3 bytes, and finding it usually one cache line.
//
// No count is ever lost to make room. Fewer than one id in 1,000 shares an entry with another.
// See journal/admission.md.
class IdCounts {
 public:
  // Every count falls by one each time that the matrix has aged by this many days.
  static constexpr uint32_t kDaysToFade = 3;
  // An export leaves out two of an entry's bits. So an import loses none, and can still leave two
  // splits undone, which lets the table shrink.
  static constexpr int kExportedEntryBits = 22;

  // How often a slot's counts have faded by this age. The slots take turns, so that the table has
  // the same size every night.
  static constexpr uint32_t FadesOf(uint64_t order, uint32_t age) {
    return static_cast<uint32_t>((order >> (64 - kSlotBits)) + age) / kDaysToFade;
  }

  explicit IdCounts(const Slice& slice);

  // Adds the occurrences in each key's mark. Replaces `admitted` with the indexes of the keys that
  // reach the matrix's min_count. Their counts start again from 0.
  void Count(std::span<const Key> keys, const uint8_t* marks, std::vector<uint32_t>& admitted);

  uint64_t bytes() const;

  // Snapshots and deltas hold the pages' cache lines, as rows, without their free entries.
  uint64_t SnapshotBytes() const;
  TrackedRows& tracked() { return tracked_; }
  const TrackedRows& tracked() const { return tracked_; }
  RowArray Lines() const;
  bool Restore(const RowBatch& lines);

  // As Plane::kCounts, with a row for each entry, by ascending position. The position is the known
  // bits of the id's hash, slot first, and then a 1. The value is the count plus the slot's fades
  // so far, modulo 256. So a row stays the same from job to job until its id occurs, or it goes.
  absl::Status Export(const RowVisitor& visit) const;
  // Lists whole pages of a snapshot's lines in that form, but with every bit that is known. False
  // if they are malformed.
  static bool ListLines(const Slice& slice, const RowBatch& lines, std::vector<Key>& keys,
                        std::vector<uint8_t>& values);
  static bool IsPossible(const RowBatch& rows);
  void Import(const RowBatch& rows);

 private:
  using Code = uint64_t;
  using Entry = uint32_t;
  struct Page;
  struct Batch;
  // A page has the codes that share their first `depth` bits.
  struct Link {
    uint32_t page : 27;
    uint32_t depth : 5;
  };

  // A shard's slots are consecutive, so its codes need fewer bits for them.
  Code CodeOfOrder(uint64_t order) const { return (order - first_order_) << spared_bits_; }
  uint64_t OrderOfCode(Code code) const { return (code >> spared_bits_) + first_order_; }
  size_t LinkIndex(Code code) const { return code >> 1 >> (63 - directory_bits_); }
  Link LinkOf(Code code) const { return directory_[LinkIndex(code)]; }
  Page& PageAt(size_t page) const;

  void Locate(std::span<const Key> keys, Batch& batch) const;
  void Prefetch(const Batch& batch, size_t key) const;
  uint64_t CountBatch(const Batch& batch, const uint8_t* marks, const Batch& next);
  size_t LineAt(const void* address) const {
    return (static_cast<const char*>(address) - pages_.data()) / kCacheLine;
  }
  [[gnu::always_inline]] void BeforeChange(const void* address) {
    tracked_.BeforeChange(LineAt(address), pages_.data() + LineAt(address) * kCacheLine);
  }
  void AddPages(size_t pages);
  void Enter(uint32_t page);
  void Split(uint32_t page);
  void ListPage(const Page& page, int most_bits, std::vector<Key>& keys,
                std::vector<uint8_t>& values) const;
  void ImportOne(Code code, int known_bits, uint32_t count);

  const MatrixId matrix_;
  const uint32_t min_count_;
  const uint32_t age_;
  uint64_t first_order_;
  int spared_bits_;

  ZeroedMemory pages_;
  TrackedRows tracked_{kCacheLine};
  // These four follow from the pages.
  std::vector<uint16_t> used_;  // Each page's entries.
  uint64_t entries_ = 0;
  std::vector<Link> directory_ = {Link{0, 0}};
  int directory_bits_ = 0;
};

}  // namespace nightjar
