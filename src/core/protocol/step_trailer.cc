#include "core/protocol/step_trailer.h"

#include <algorithm>
#include <cmath>

#include "core/protocol/data_frames.h"

namespace nightjar {
namespace {

// Logs hold these numbers, in SectionHeader::matrix.
constexpr uint16_t kSpanSection = kFirstTrailerSection;
constexpr uint16_t kKeptSection = 0xfffd;
constexpr uint16_t kKeyedSection = 0xfffe;
constexpr uint16_t kCountersSection = 0xffff;

// The section's header counts the sums that follow this, of which logs before 0.4.0 have none.
struct FirstCounters {
  uint32_t weighed_rows;
  uint32_t count;
  double weight;
  double sum;
};

// Ends the step, unless the range is empty.
struct CounterRange {
  float lowest;
  float highest;
};

bool TakeCounters(uint32_t further_sums, ByteReader& reader, StepCounters& counters) {
  const auto first = reader.Take<FirstCounters>();
  if (!first || further_sums >= kMaxCounterSums) return false;
  counters = {first->weighed_rows, first->count, first->weight, {first->sum}};
  double total = first->weight + first->sum;
  for (; further_sums > 0; --further_sums) {
    const auto sum = reader.Take<double>();
    if (!sum) return false;
    total += counters.sums.emplace_back(*sum);
  }
  if (const auto range = reader.Take<CounterRange>()) {
    counters.lowest = range->lowest;
    counters.highest = range->highest;
  }
  return reader.done() && std::isfinite(total + counters.lowest + counters.highest);
}

}  // namespace

void AddCounters(const StepCounters& step, pb::Counters& totals) {
  totals.set_weighed_rows(totals.weighed_rows() + step.weighed_rows);
  totals.set_count(totals.count() + step.count);
  totals.set_weight(totals.weight() + step.weight);
  auto& sums = *totals.mutable_sums();
  for (int i = 0; const double sum : step.sums) {
    if (i == sums.size()) sums.Add(0);
    sums[i++] += sum;
  }
  if (step.lowest > step.highest) return;
  const bool is_first = !totals.has_range();
  pb::Counters::Range& range = *totals.mutable_range();
  if (is_first || step.lowest < range.lowest()) range.set_lowest(step.lowest);
  if (is_first || step.highest > range.highest()) range.set_highest(step.highest);
}

void KeyedCounters::Add(ByteView serialized) {
  for (ByteReader reader(serialized); const auto each = reader.Take<KeyedCounter>();) Add(*each);
}

KeyedCounter KeyedCounters::Find(uint64_t key, uint64_t subkey) const {
  const auto found = totals_.find(std::pair(key, subkey));
  return found == totals_.end() ? KeyedCounter() : found->second;
}

std::vector<KeyedCounter> KeyedCounters::Sorted() const {
  std::vector<KeyedCounter> sorted;
  sorted.reserve(totals_.size());
  for (const auto& [key, total] : totals_) sorted.push_back(total);
  std::ranges::sort(sorted, {},
                    [](const KeyedCounter& each) { return std::pair(each.key, each.subkey); });
  return sorted;
}

std::string KeyedCounters::Serialize(uint64_t first_key, uint64_t last_key) const {
  std::vector<KeyedCounter> wanted = Sorted();
  std::erase_if(wanted,
                [&](const auto& each) { return each.key < first_key || each.key > last_key; });
  return std::string(AsBytes<KeyedCounter>(wanted));
}

void AppendTrailer(const StepTrailer& trailer, Bytes& step) {
  const auto& [counters, keyed, kept, span_end] = trailer;
  if (span_end) {
    step.Put(SectionHeader{.matrix = kSpanSection});
    step.Put(*span_end);
  }
  if (const auto count = static_cast<uint32_t>(keyed.size() / sizeof(KeyedCounter)); count > 0) {
    step.Put(SectionHeader{.count = count, .matrix = kKeyedSection});
    step.Append(keyed);
  }
  if (kept) {
    const auto count = static_cast<uint32_t>(kept->size() / sizeof(uint64_t));
    step.Put(SectionHeader{.count = count, .matrix = kKeptSection});
    step.Append(*kept);
  }
  const bool has_range = counters.lowest <= counters.highest;
  const bool has_sums = std::ranges::any_of(counters.sums, [](double sum) { return sum != 0; });
  if (counters.weighed_rows == 0 && counters.count == 0 && !has_sums && !has_range) return;
  const auto further = std::span(counters.sums).subspan(1);
  step.Put(
      SectionHeader{.count = static_cast<uint32_t>(further.size()), .matrix = kCountersSection});
  step.Put(FirstCounters{counters.weighed_rows, counters.count, counters.weight, counters.sums[0]});
  for (const double sum : further) step.Put(sum);
  if (has_range) step.Put(CounterRange{counters.lowest, counters.highest});
}

absl::Status TakeTrailerSection(const SectionHeader& header, ByteReader& reader,
                                StepTrailer* trailer) {
  if (header.matrix == kKeptSection) {
    const auto kept = reader.TakePadded(header.count * sizeof(uint64_t));
    if (!kept) return absl::InvalidArgumentError("a step's kept bytes are cut short");
    if (trailer != nullptr) trailer->kept = kept;
  } else if (trailer == nullptr) {
    return absl::InvalidArgumentError("a section names no matrix of this job");
  } else if (header.matrix == kSpanSection) {
    trailer->span_end = reader.Take<Position>();
    if (!trailer->span_end)
      return absl::InvalidArgumentError("the end of a step's span is cut short");
  } else if (header.matrix == kKeyedSection) {
    const auto keyed = reader.TakePadded(header.count * sizeof(KeyedCounter));
    if (!keyed) return absl::InvalidArgumentError("a step's keyed counters are cut short");
    trailer->keyed_counters = *keyed;
  } else if (!TakeCounters(header.count, reader, trailer->counters)) {
    return absl::InvalidArgumentError("a step's counters are malformed");
  }
  return absl::OkStatus();
}

}  // namespace nightjar
