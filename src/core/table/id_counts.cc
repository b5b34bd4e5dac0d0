#include "core/table/id_counts.h"

#include <numeric>

#include "base/vectorize.h"
#include "core/protocol/embedding_sections.h"
#include "core/table/key_index.h"
#include "core/table/position_order.h"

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
constexpr uint32_t kPageEntries = kPageLines * kLineEntries;
constexpr uint32_t kFullPage = kPageEntries * 7 / 8;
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

static_assert(IdCounts::kExportedEntryBits == kMostEntryBits - 2);

// By their three highest bytes.
void SortEntries(std::vector<uint32_t>& entries, std::vector<uint32_t>& scratch) {
  scratch.resize(entries.size());
  for (const int shift : {8, 16, 24}) {
    std::array<uint16_t, 256> next = {};
    for (const uint32_t entry : entries) ++next[entry >> shift & 255];
    std::exclusive_scan(next.begin(), next.end(), next.begin(), uint16_t{0});
    for (const uint32_t entry : entries) scratch[next[entry >> shift & 255]++] = entry;
    entries.swap(scratch);
  }
}

// Pages are 44 to 88% full, and a line fills from its start. So a block's values are a byte for
// each line, with its number of words up to the last that is not 0, then padding, then those words.
NJ_VECTORIZED void AppendCountLines(const RowBlock& block, Bytes& out) {
  const size_t lines = block.rows.keys.size();
  const uint32_t* const words = AsSpan<uint32_t>(block.rows.values).data();
  std::vector<uint8_t> lengths(PadTo8(lines));
  size_t total = 0;
  for (size_t line = 0; line < lines; ++line) {
    uint32_t length = 0;
#pragma GCC unroll 1  // Or it is not vectorized.
    for (uint32_t i = 0; i < kLineEntries; ++i) {
      length = std::max(length, (i + 1) & -uint32_t{words[line * kLineEntries + i] != 0});
    }
    total += lengths[line] = static_cast<uint8_t>(length);
  }
  char* to = ExtendRowBlock(block, lengths.size() + total * sizeof(uint32_t), out);
  to = std::ranges::copy(AsBytes<uint8_t>(lengths), to).out;
  for (size_t line = 0; line < lines; ++line) {
    const uint32_t* const from = words + line * kLineEntries;
    const size_t bytes = lengths[line] * sizeof(uint32_t);
    // A whole line is quicker to copy, and the next overwrites its end.
    total >= kLineEntries ? std::memcpy(to, from, kCacheLine) : std::memcpy(to, from, bytes);
    to += bytes;
    total -= lengths[line];
  }
}

}  // namespace

struct IdCounts::Page {
  struct alignas(kCacheLine) Header {
    Code first;
    uint64_t depth;
  } header;
  Entry lines[kPageLines][kLineEntries];

  // Copies the entries that have a count, and returns their number. A branch would miss in each
  // line.
  size_t ListCounted(Entry (&counted)[kPageEntries]) const {
    size_t count = 0;
    for (const auto& line : lines) {
      for (const Entry entry : line) {
        counted[count] = entry;
        count += (entry & kCountMask) != 0 ? 1 : 0;
      }
    }
    return count;
  }
};

struct IdCounts::Batch {
  static constexpr size_t kMostKeys = 64;
  static_assert(kFullPage + kMostKeys < kPageEntries, "splits wait for its end");

  size_t count;
  uint32_t pages[kMostKeys];
  uint32_t lines[kMostKeys];
  Entry fresh[kMostKeys];  // What each key's entry is if it is new, without a count.
};

IdCounts::IdCounts(const Slice& slice)
    : matrix_(slice.matrix), min_count_(slice.spec.min_count()), age_(slice.spec.age()) {
  const auto first_slot = [shards = slice.map.shards()](uint64_t shard) {
    return ((shard << kSlotBits) + shards - 1) / shards;
  };
  const uint64_t first = first_slot(slice.shard.value());
  const uint64_t slots = std::max<uint64_t>(first_slot(slice.shard.value() + 1) - first, 1);
  first_order_ = first << (64 - kSlotBits);
  spared_bits_ = kSlotBits - static_cast<int>(std::bit_width(slots - 1));
  AddPages(1);
}

[[gnu::always_inline]] inline IdCounts::Page& IdCounts::PageAt(size_t page) const {
  return pages_.data<Page>()[page];
}

uint64_t IdCounts::bytes() const {
  return used_.size() * sizeof(Page) + directory_.size() * sizeof(Link);
}

// Besides its entries, a page takes its header's two numbers, and two bytes for each line.
uint64_t IdCounts::SnapshotBytes() const {
  return entries_ * sizeof(Entry) + used_.size() * (2 * sizeof(uint64_t) + size_t{2} * kPageLines);
}

// Takes the first of `keys`.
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
}

[[gnu::always_inline]] inline void IdCounts::Prefetch(const Batch& batch, size_t key) const {
  const Entry* line = PageAt(batch.pages[key]).lines[batch.lines[key]];
  PrefetchFar(line);
  // In a page that is nearly full, many lines overflow into the next.
  PrefetchFar(line + size_t{used_[batch.pages[key]] > kFullPage * 3 / 4} * kLineEntries);
  tracked_.Prefetch(LineAt(line));
}

// Returns a bit for each key that is admitted. All entries are found before any is changed, because
// a search's loads would wait for the address of the store before them. It asks for the memory of
// `next` a key at a time, since asking for all at once would wait for it.
NJ_VECTORIZED uint64_t IdCounts::CountBatch(const Batch& batch, const uint8_t* marks,
                                            const Batch& next) {
  const auto seek = [&](size_t i) __attribute__((always_inline)) {
    return &SeekEntry<true>(PageAt(batch.pages[i]).lines, batch.lines[i], batch.fresh[i]);
  };
  Entry* entries[Batch::kMostKeys];
  for (size_t i = 0; i < batch.count; ++i) entries[i] = seek(i);
  uint64_t admitted = 0;
  size_t added = 0;
  for (size_t i = 0; i < batch.count; ++i) {
    if (i < next.count) Prefetch(next, i);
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
    added += old == 0 ? 1 : 0;
    *entry = (old == 0 ? batch.fresh[i] : old & ~kCountMask) | (admits ? 0 : count);
  }
  entries_ += added;
  return admitted;
}

void IdCounts::Count(std::span<const Key> keys, const uint8_t* marks,
                     std::vector<uint32_t>& admitted) {
  admitted.clear();
  Batch batches[2];
  Batch* batch = &batches[0];
  Batch* next = &batches[1];
  Locate(keys, *batch);
  for (size_t i = 0; i < batch->count; ++i) Prefetch(*batch, i);
  for (size_t first = 0; first < keys.size(); first += batch->count, std::swap(batch, next)) {
    const std::span<const Key> later = keys.subspan(first + batch->count);
    Locate(later, *next);
    ForEachBit(CountBatch(*batch, marks + first, *next),
               [&](size_t i) { admitted.push_back(first + i); });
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
  const Page::Header old = PageAt(page).header;
  Entry counted[kPageEntries];
  const size_t count = PageAt(page).ListCounted(counted);
  const auto depth = static_cast<int>(old.depth);
  if (depth == kDeepestPage) FailOutOfMemory();
  for (size_t at = 0; at < sizeof(Page); at += kCacheLine) {
    BeforeChange(pages_.data() + page * sizeof(Page) + at);
  }
  const uint32_t halves[] = {page, static_cast<uint32_t>(used_.size())};
  AddPages(1);
  for (const uint64_t bit : {0, 1}) {
    Page& half = PageAt(halves[bit]);
    std::memset(&half, 0, sizeof half);
    half.header.first = old.first | bit << (63 - depth);
    half.header.depth = depth + 1;
    entries_ -= std::exchange(used_[halves[bit]], 0);
    Enter(halves[bit]);
  }
  Entry moved[kPageEntries];
  uint32_t homes[kPageEntries];
  for (size_t i = 0; i < count; ++i) {  // In a loop of their own, these are vectorized.
    moved[i] = (counted[i] & ~kCountMask) << 1 | (counted[i] & kCountMask);
    homes[i] = HomeLine(moved[i]);
  }
  Page* const targets[] = {&PageAt(halves[0]), &PageAt(halves[1])};
  uint8_t filled[2][kPageLines] = {};
  std::vector<Entry> short_ones;
  for (size_t i = 0; i < count; ++i) {
    if (BitsOfEntry(counted[i]) <= kHomeBits) {
      short_ones.push_back(counted[i]);
      continue;
    }
    const uint32_t bit = counted[i] >> 31;
    uint32_t line = homes[i];
    while (filled[bit][line] == kLineEntries) line = (line + 1) % kPageLines;
    targets[bit]->lines[line][filled[bit][line]++] = moved[i];
  }
  for (const uint32_t bit : {0, 1}) {
    for (const uint8_t entries : filled[bit]) used_[halves[bit]] += entries;
    entries_ += used_[halves[bit]];
  }
  for (const uint32_t half : halves) {
    if (used_[half] >= kFullPage) Split(half);
  }
  for (const Entry entry : short_ones) {
    ImportOne(old.first | CodeOfEntry(entry) >> depth, depth + BitsOfEntry(entry),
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
  ++entries_;
  if (++used_[link.page] >= kFullPage) Split(link.page);
}

RowArray IdCounts::Lines() const {
  return {matrix_, kCountLines, pages_.data(), kCacheLine, nullptr, AppendCountLines};
}

bool IdCounts::Restore(const RowBatch& lines) {
  constexpr size_t kLines = sizeof(Page) / kCacheLine;
  ByteReader reader(lines.values);
  const std::optional<ByteView> lengths = reader.TakePadded(lines.keys.size());
  if (!lengths) return false;
  ByteView words = reader.rest();
  for (size_t i = 0; i < lines.keys.size(); ++i) {
    const uint64_t page = lines.keys[i] / kLines;
    if (page > used_.size()) return false;
    if (page == used_.size()) AddPages(1);
    char* const line = pages_.data() + lines.keys[i] * kCacheLine;
    const size_t bytes = AsSpan<uint8_t>(*lengths)[i] * sizeof(Entry);
    if (bytes > std::min<size_t>(kCacheLine, words.size())) return false;
    Entry whole[kLineEntries] = {};
    std::memcpy(whole, words.data(), bytes);
    words.remove_prefix(bytes);
    const ByteView stored = AsBytes<Entry>(whole);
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
      const auto added = std::ranges::count(AsSpan<Entry>({line, kCacheLine}), 0U) -
                         std::ranges::count(entries, 0U);
      used_[page] += added;
      entries_ += added;
    }
    std::memcpy(line, stored.data(), kCacheLine);
    if (is_header) Enter(page);
  }
  return words.empty();
}

void IdCounts::ListPage(const Page& page, int most_bits, std::vector<Key>& keys,
                        std::vector<uint8_t>& values) const {
  Entry counted[kPageEntries];
  std::vector<Entry> entries(counted, counted + page.ListCounted(counted));
  for (Entry& entry : entries) {
    const int bits = std::min(BitsOfEntry(entry), most_bits);
    entry = MakeCountEntry(CodeOfEntry(entry), bits, entry & kCountMask);
  }
  std::vector<Entry> scratch;
  SortEntries(entries, scratch);
  for (auto entry = entries.begin(); entry != entries.end();) {
    const Entry marked = *entry & ~kCountMask;
    uint32_t count = 0;
    for (; entry != entries.end() && (*entry & ~kCountMask) == marked; ++entry) {
      count = std::max(count, *entry & kCountMask);
    }
    const uint64_t order =
        OrderOfCode(page.header.first | uint64_t{marked} << 32 >> page.header.depth);
    keys.push_back(KeyAtPosition(order));
    values.push_back(static_cast<uint8_t>(count + FadesOf(order, age_)));
  }
}

// A page says in its header which codes it has, so it can be restored under any number.
bool IdCounts::ListLines(const Slice& slice, const RowBatch& lines, std::vector<Key>& keys,
                         std::vector<uint8_t>& values) {
  constexpr size_t kLines = sizeof(Page) / kCacheLine;
  std::vector<Key> numbers(lines.keys.size());
  std::iota(numbers.begin(), numbers.end(), 0);
  IdCounts pages(slice);
  if (numbers.empty() || lines.keys[0] % kLines != 0 || numbers.size() % kLines != 0 ||
      !pages.Restore({lines.matrix, numbers, lines.values})) {
    return false;
  }
  keys.clear();
  values.clear();
  for (size_t page = 0; page < numbers.size() / kLines; ++page) {
    pages.ListPage(pages.PageAt(page), kMostEntryBits, keys, values);
  }
  return true;
}

absl::Status IdCounts::Export(const RowVisitor& visit) const {
  std::vector<Key> keys;
  std::vector<uint8_t> values;
  for (size_t i = 0; i < directory_.size();) {
    const Page& page = PageAt(directory_[i].page);
    ListPage(page, kExportedEntryBits, keys, values);
    i += size_t{1} << (directory_bits_ - static_cast<int>(page.header.depth));
    if (i < directory_.size() && keys.size() + kFullPage <= RowsPerBlock(sizeof(Key))) continue;
    NJ_RETURN_IF_ERROR(visit({matrix_, keys, AsBytes<uint8_t>(values)}));
    keys.clear();
    values.clear();
  }
  return absl::OkStatus();
}

NJ_VECTORIZED bool IdCounts::IsPossible(const RowBatch& rows) {
  uint64_t too_short = 0;
  for (const Key key : rows.keys) too_short |= PositionOf(key) << kExportedEntryBits == 0 ? 1 : 0;
  return too_short == 0;
}

void IdCounts::Import(const RowBatch& rows) {
  const auto values = AsSpan<uint8_t>(rows.values);
  for (size_t row = 0; row < rows.keys.size(); ++row) {
    const uint64_t marked = PositionOf(rows.keys[row]);
    const auto count = static_cast<uint8_t>(values[row] - FadesOf(marked, age_));
    if (count == 0 || count > kCountMask) continue;  // It has faded.
    const Code code = CodeOfOrder(marked & (marked - 1));
    const int known = 63 - std::countr_zero(marked) - spared_bits_;
    const int least_depth = std::min(known - kMostEntryBits, kDeepestPage);
    while (static_cast<int>(LinkOf(code).depth) < least_depth) Split(LinkOf(code).page);
    ImportOne(code, known, count);
  }
}

}  // namespace nightjar
