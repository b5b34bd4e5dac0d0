#include "core/table/id_counts.h"

#include "base/vectorize.h"
#include "core/protocol/embedding_sections.h"
#include "core/table/key_index.h"

namespace nightjar {
namespace {

// From its highest bit down, an entry is bits of a code, a 1 that ends them, zeros, and the count.
// Each split uses up one bit of the entries that are there. A free entry is 0.
constexpr int kCountBits = 7;
constexpr uint32_t kCountMask = (1U << kCountBits) - 1;
static_assert(kMaxMinCount <= kCountMask);
constexpr int kMostEntryBits = 31 - kCountBits;
// These choose the line where the search begins. An entry that would be left with fewer is stored
// twice, once for each value of the bit that it lacks.
constexpr int kHomeBits = 12;

constexpr uint32_t kLineEntries = kCacheLine / sizeof(uint32_t);
constexpr uint32_t kPageLines = 63;
constexpr uint32_t kFullPage = kPageLines * kLineEntries * 7 / 8;
constexpr int kDeepestPage = 26;

constexpr int BitsOfEntry(uint32_t entry) { return 31 - std::countr_zero(entry & ~kCountMask); }
constexpr uint32_t CodeMaskOf(uint32_t entry) {
  const uint32_t marked = entry & ~kCountMask;
  return marked ^ -marked;
}
// At the top of the result.
constexpr uint64_t CodeOfEntry(uint32_t entry) { return uint64_t{entry & CodeMaskOf(entry)} << 32; }

// With the first `bits` bits of `code`, or as many as fit.
constexpr uint32_t MakeCountEntry(uint64_t code, int bits, uint32_t count) {
  const uint32_t end = 1U << (31 - std::min(bits, kMostEntryBits));
  return (static_cast<uint32_t>(code >> 32) & -end) | end | count;
}

constexpr uint32_t HomeLine(uint32_t entry) { return (entry >> (32 - kHomeBits)) % kPageLines; }

// The first entry from `line` on that is free or, if `kMatch`, stands for `sought`.
template <bool kMatch>
[[gnu::always_inline]] inline uint32_t& SeekEntry(uint32_t (&lines)[kPageLines][kLineEntries],
                                                  uint32_t line, uint32_t sought) {
  for (uint32_t seen = 0;; line = (line + 1) % kPageLines) {
    uint32_t first = kLineEntries;
#pragma GCC unroll 1  // Or it is not vectorized.
    for (uint32_t i = 0; i < kLineEntries; ++i) {
      const uint32_t entry = lines[line][i];
      const uint32_t differs = kMatch ? (entry ^ sought) & CodeMaskOf(entry) : entry;
      first = std::min(first, i | (differs != 0 ? kLineEntries : 0));
    }
    if (first < kLineEntries) return lines[line][first];
    NJ_CHECK(++seen < kPageLines);
  }
}

constexpr uint64_t Unmix64(uint64_t x) {
  x = (x ^ (x >> 31) ^ (x >> 62)) * 0x319642b2d24d8ec3;
  x = (x ^ (x >> 27) ^ (x >> 54)) * 0x96de1b173f119089;
  return x ^ (x >> 30) ^ (x >> 60);
}
static_assert(Unmix64(Mix64(0x0123456789abcdef)) == 0x0123456789abcdef);

// What the key of an exported row stands for. It is the key whose hash spells this, so that the row
// goes to the shard of its ids.
struct CountsLabel {
  static constexpr int kPrefixBits = kSlotBits + kDeepestPage;

  static CountsLabel Of(Key key) {
    const uint64_t bits = std::rotr(Mix64(key), kSlotBits);
    return {bits & ~(UINT64_MAX >> kPrefixBits), static_cast<uint8_t>(bits >> 16),
            static_cast<uint16_t>(bits)};
  }
  Key key() const {
    return Unmix64(std::rotl(prefix | uint64_t{page_bits} << 16 | age, kSlotBits));
  }
  int known() const { return std::max<int>(page_bits, kSlotBits); }

  uint64_t prefix;    // The first known() bits of its ids' hashes, slot first. The entries go on.
  uint8_t page_bits;  // How many of them all ids of their page shared.
  uint16_t age;       // The matrix's, at the export.
};

}  // namespace

struct IdCounts::Page {
  struct alignas(kCacheLine) Header {
    Code first;
    uint64_t depth;
  } header;
  Entry lines[kPageLines][kLineEntries];

  template <typename Visit>
  void ForEachCounted(Visit visit) const {
    for (const auto& line : lines) {
      for (const Entry entry : line) {
        if ((entry & kCountMask) != 0) visit(entry);
      }
    }
  }
};

struct IdCounts::Batch {
  static constexpr size_t kMostKeys = 64;
  static_assert(kFullPage + kMostKeys < size_t{kPageLines} * kLineEntries,
                "splits wait for its end");

  size_t count;
  uint32_t pages[kMostKeys];
  uint32_t lines[kMostKeys];
  Entry fresh[kMostKeys];  // What each key's entry is if it is new, without a count.
};

IdCounts::IdCounts(const Slice& slice)
    : matrix_(slice.matrix),
      min_count_(slice.spec.min_count()),
      age_(static_cast<uint16_t>(slice.spec.age())) {
  const auto first_slot = [shards = slice.map.shards()](uint64_t shard) {
    return ((shard << kSlotBits) + shards - 1) / shards;
  };
  const uint64_t first = first_slot(slice.shard.value());
  const uint64_t slots = std::max<uint64_t>(first_slot(slice.shard.value() + 1) - first, 1);
  first_order_ = first << (64 - kSlotBits);
  spared_bits_ = kSlotBits - static_cast<int>(std::bit_width(slots - 1));
  AddPages(1);
}

IdCounts::Page& IdCounts::PageAt(size_t page) const { return pages_.data<Page>()[page]; }

uint64_t IdCounts::bytes() const {
  return used_.size() * sizeof(Page) + directory_.size() * sizeof(Link);
}

// Takes the first of `keys`, and asks for their memory.
NJ_VECTORIZED void IdCounts::Locate(std::span<const Key> keys, Batch& batch) const {
  const size_t count = batch.count = std::min(keys.size(), Batch::kMostKeys);
  Code codes[Batch::kMostKeys];
  for (size_t i = 0; i < count; ++i) codes[i] = CodeOfOrder(std::rotr(Mix64(keys[i]), kSlotBits));
  for (size_t i = 0; i < count; ++i) {
    const Link link = LinkOf(codes[i]);
    batch.pages[i] = link.page;
    batch.fresh[i] = MakeCountEntry(codes[i] << link.depth, kMostEntryBits, 0);
  }
  for (size_t i = 0; i < count; ++i) batch.lines[i] = HomeLine(batch.fresh[i]);
  for (size_t i = 0; i < count; ++i) {
    const Entry* line = PageAt(batch.pages[i]).lines[batch.lines[i]];
    PrefetchFar(line);
    // In a page that is nearly full, many lines overflow into the next.
    if (used_[batch.pages[i]] > kFullPage * 3 / 4) PrefetchFar(line + kLineEntries);
    tracked_.Prefetch(LineAt(line));
  }
}

// Returns a bit for each key that is admitted. All entries are found before any is changed, because
// a search's loads would wait for the address of the store before them.
NJ_VECTORIZED uint64_t IdCounts::CountBatch(const Batch& batch, const uint8_t* marks) {
  const auto seek = [&](size_t i) __attribute__((always_inline)) {
    return &SeekEntry<true>(PageAt(batch.pages[i]).lines, batch.lines[i], batch.fresh[i]);
  };
  Entry* entries[Batch::kMostKeys];
  for (size_t i = 0; i < batch.count; ++i) entries[i] = seek(i);
  uint64_t admitted = 0;
  for (size_t i = 0; i < batch.count; ++i) {
    Entry* entry = entries[i];
    // An earlier key has taken the free entry.
    if (((*entry ^ batch.fresh[i]) & CodeMaskOf(*entry)) != 0) [[unlikely]]
      entry = seek(i);
    const Entry old = *entry;
    const uint32_t count = (old & kCountMask) + (marks[i] & kMostOccurrences);
    const bool admits = count >= min_count_;
    admitted |= uint64_t{admits} << i;
    if (admits && old == 0) continue;
    BeforeChange(entry);
    used_[batch.pages[i]] += old == 0 ? 1 : 0;
    *entry = (old == 0 ? batch.fresh[i] : old & ~kCountMask) | (admits ? 0 : count);
  }
  return admitted;
}

void IdCounts::Count(std::span<const Key> keys, const uint8_t* marks,
                     std::vector<uint32_t>& admitted) {
  admitted.clear();
  Batch batches[2];
  Batch* batch = &batches[0];
  Batch* next = &batches[1];
  Locate(keys, *batch);
  for (size_t first = 0; first < keys.size(); first += batch->count, std::swap(batch, next)) {
    const std::span<const Key> later = keys.subspan(first + batch->count);
    Locate(later, *next);
    ForEachBit(CountBatch(*batch, marks + first), [&](size_t i) { admitted.push_back(first + i); });
    const size_t pages = used_.size();
    for (const uint32_t page : std::span(batch->pages, batch->count)) {
      if (used_[page] >= kFullPage) Split(page);
    }
    if (used_.size() != pages) Locate(later, *next);
  }
}

void IdCounts::AddPages(size_t pages) {
  used_.resize(used_.size() + pages);
  pages_.GrowTo(used_.size() * sizeof(Page));
  tracked_.Grow(used_.size() * sizeof(Page) / kCacheLine);
}

// Makes the directory lead to the page.
void IdCounts::Enter(uint32_t page) {
  const Page::Header& header = PageAt(page).header;
  const auto depth = static_cast<int>(header.depth);
  for (; directory_bits_ < depth; ++directory_bits_) {
    directory_.resize(2 * directory_.size());
    for (size_t i = directory_.size(); i-- > 0;) directory_[i] = directory_[i / 2];
  }
  std::fill_n(&directory_[LinkIndex(header.first)], size_t{1} << (directory_bits_ - depth),
              Link{page, static_cast<uint32_t>(depth)});
}

// Entries whose ids have been admitted are dropped here.
NJ_VECTORIZED void IdCounts::Split(uint32_t page) {
  const Page old = PageAt(page);
  const auto depth = static_cast<int>(old.header.depth);
  if (depth == kDeepestPage) FailOutOfMemory();
  for (size_t at = 0; at < sizeof(Page); at += kCacheLine) {
    BeforeChange(pages_.data() + page * sizeof(Page) + at);
  }
  const uint32_t halves[] = {page, static_cast<uint32_t>(used_.size())};
  AddPages(1);
  for (const uint64_t bit : {0, 1}) {
    Page& half = PageAt(halves[bit]);
    std::memset(&half, 0, sizeof half);
    half.header.first = old.header.first | bit << (63 - depth);
    half.header.depth = depth + 1;
    used_[halves[bit]] = 0;
    Enter(halves[bit]);
  }
  uint8_t filled[2][kPageLines] = {};
  std::vector<Entry> short_ones;
  old.ForEachCounted([&](Entry entry) {
    if (BitsOfEntry(entry) <= kHomeBits) return short_ones.push_back(entry);
    const uint32_t bit = entry >> 31;
    const Entry moved = (entry & ~kCountMask) << 1 | (entry & kCountMask);
    uint32_t line = HomeLine(moved);
    while (filled[bit][line] == kLineEntries) line = (line + 1) % kPageLines;
    PageAt(halves[bit]).lines[line][filled[bit][line]++] = moved;
  });
  for (const uint32_t bit : {0, 1}) {
    for (const uint8_t entries : filled[bit]) used_[halves[bit]] += entries;
  }
  for (const uint32_t half : halves) {
    if (used_[half] >= kFullPage) Split(half);
  }
  for (const Entry entry : short_ones) {
    ImportOne(old.header.first | CodeOfEntry(entry) >> depth, depth + BitsOfEntry(entry),
              entry & kCountMask);
  }
}

// Adds an entry for the ids whose codes start with the first `known_bits` of `code`.
NJ_VECTORIZED void IdCounts::ImportOne(Code code, int known_bits, uint32_t count) {
  const Link link = LinkOf(code);
  const int bits = known_bits - static_cast<int>(link.depth);
  if (bits < kHomeBits) {
    ImportOne(code, known_bits + 1, count);
    return ImportOne(code | uint64_t{1} << (63 - known_bits), known_bits + 1, count);
  }
  const Entry entry = MakeCountEntry(code << link.depth, bits, count);
  SeekEntry<false>(PageAt(link.page).lines, HomeLine(entry), entry) = entry;
  if (++used_[link.page] >= kFullPage) Split(link.page);
}

RowArray IdCounts::Lines() const { return {matrix_, kCountLines, pages_.data(), kCacheLine}; }

bool IdCounts::Restore(const RowBatch& lines) {
  constexpr size_t kLines = sizeof(Page) / kCacheLine;
  if (lines.values.size() != lines.keys.size() * kCacheLine) return false;
  for (size_t i = 0; i < lines.keys.size(); ++i) {
    const uint64_t page = lines.keys[i] / kLines;
    if (page > used_.size()) return false;
    if (page == used_.size()) AddPages(1);
    char* const line = pages_.data() + lines.keys[i] * kCacheLine;
    const ByteView stored = lines.values.substr(i * kCacheLine, kCacheLine);
    const bool is_header = lines.keys[i] % kLines == 0;
    if (is_header) {
      const auto header = *ByteReader(stored).Take<Page::Header>();
      if (header.depth > kDeepestPage || header.first << header.depth != 0) return false;
    } else {
      const auto entries = AsSpan<Entry>(stored);
      const auto too_short = [](Entry entry) {
        return entry != 0 && BitsOfEntry(entry) < kHomeBits;
      };
      if (std::ranges::any_of(entries, too_short)) return false;
      used_[page] += std::ranges::count(AsSpan<Entry>({line, kCacheLine}), 0U) -
                     std::ranges::count(entries, 0U);
    }
    std::memcpy(line, stored.data(), kCacheLine);
    if (is_header) Enter(page);
  }
  return true;
}

absl::Status IdCounts::Export(const RowVisitor& visit) const {
  std::vector<Key> keys;
  std::vector<Entry> values;
  std::vector<Entry> entries;
  for (size_t i = 0; i < directory_.size();) {
    const Page& page = PageAt(directory_[i].page);
    const auto depth = static_cast<int>(page.header.depth);
    entries.clear();
    page.ForEachCounted([&](Entry entry) { entries.push_back(entry); });
    // A row's ids must share their slot.
    if (depth + spared_bits_ < kSlotBits) std::ranges::sort(entries);
    CountsLabel label{0, static_cast<uint8_t>(depth + spared_bits_), age_};
    const int known = label.known();
    size_t room = 0;
    for (const Entry entry : entries) {
      const uint64_t order = OrderOfCode(page.header.first | CodeOfEntry(entry) >> depth);
      const uint64_t prefix = order & ~(UINT64_MAX >> known);
      if (std::exchange(label.prefix, prefix) != prefix || room == 0) {
        keys.push_back(label.key());
        room = kCountsInRow;
        values.resize(values.size() + room);
      }
      values[values.size() - room--] = MakeCountEntry(
          order << known, spared_bits_ + depth + BitsOfEntry(entry) - known, entry & kCountMask);
    }
    i += size_t{1} << (directory_bits_ - depth);
    // The next page may need a row for each of its entries.
    if (i < directory_.size() &&
        keys.size() + kFullPage <= RowsPerBlock(kCountsInRow * sizeof(Entry))) {
      continue;
    }
    NJ_RETURN_IF_ERROR(visit({matrix_, keys, AsBytes<Entry>(values)}));
    keys.clear();
    values.clear();
  }
  return absl::OkStatus();
}

bool IdCounts::IsPossible(const RowBatch& rows) {
  const auto entries = AsSpan<Entry>(rows.values);
  for (size_t row = 0; row < rows.keys.size(); ++row) {
    const CountsLabel label = CountsLabel::Of(rows.keys[row]);
    if (label.page_bits > CountsLabel::kPrefixBits || label.prefix << label.known() != 0) {
      return false;
    }
    for (const Entry entry : entries.subspan(row * kCountsInRow, kCountsInRow)) {
      const int bits = BitsOfEntry(entry);
      if (entry != 0 && (bits < kMostEntryBits - kSlotBits)) return false;
    }
  }
  return true;
}

void IdCounts::Import(const RowBatch& rows) {
  const auto entries = AsSpan<Entry>(rows.values);
  for (size_t row = 0; row < rows.keys.size(); ++row) {
    const CountsLabel label = CountsLabel::Of(rows.keys[row]);
    // The slots take turns to fade, so that the table has the same size every night.
    const uint64_t slot = label.prefix >> (64 - kSlotBits);
    const auto days = static_cast<uint16_t>(age_ - label.age);
    const auto faded =
        static_cast<uint32_t>(((slot + label.age) % kDaysToFade + days) / kDaysToFade);
    // Rows come in order, so a page would otherwise be split many times just after it was filled,
    // and its entries would lose as many bits. Two splits are left undone, to let the table shrink.
    const Code first = CodeOfOrder(label.prefix);
    while (static_cast<int>(LinkOf(first).depth) + 2 < label.page_bits - spared_bits_) {
      Split(LinkOf(first).page);
    }
    for (const Entry entry : entries.subspan(row * kCountsInRow, kCountsInRow)) {
      if ((entry & kCountMask) <= faded) continue;
      ImportOne(CodeOfOrder(label.prefix | CodeOfEntry(entry) >> label.known()),
                label.known() + BitsOfEntry(entry) - spared_bits_, (entry & kCountMask) - faded);
    }
  }
}

}  // namespace nightjar
