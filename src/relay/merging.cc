#include "relay/merging.h"

#include <numeric>

#include "base/vectorize.h"
#include "protocol/packed_rows.h"
#include "weights/arithmetic.h"

namespace nightjar {
namespace {

// Sections merge if they are of one kind: the same matrix and encoding. Integers of either width
// are alike.
constexpr size_t kEncodings = 3;
size_t KindOf(const Section& section) {
  const Encoding encoding = IsInteger(section.encoding) ? Encoding::kInt64 : section.encoding;
  return section.matrix * kEncodings + static_cast<size_t>(encoding);
}

class Kinds {
 public:
  Kinds(const pb::JobSpec& job, std::span<const Parcel* const> parcels)
      : starts_(job.matrices_size() * kEncodings + 2) {
    for (const Parcel* parcel : parcels) {
      for (const Section& section : parcel->sections) ++starts_[KindOf(section) + 2];
    }
    std::partial_sum(starts_.begin(), starts_.end(), starts_.begin());
    sections_.resize(starts_.back());
    for (const Parcel* parcel : parcels) {
      for (const Section& each : parcel->sections) sections_[starts_[KindOf(each) + 1]++] = &each;
    }
  }

  size_t size() const { return starts_.size() - 2; }
  std::span<const Section* const> operator[](size_t kind) const {
    return std::span(sections_).subspan(starts_[kind], starts_[kind + 1] - starts_[kind]);
  }

 private:
  std::vector<uint32_t> starts_;
  std::vector<const Section*> sections_;
};

template <typename Row>
void Gather(const char* rows, std::span<const uint32_t> places, char* out) {
  std::ranges::transform(places, reinterpret_cast<Row*>(out), [rows](uint32_t place) {
    return reinterpret_cast<const Row*>(rows)[place];
  });
}

template <typename Wire, typename Sum>
NJ_VECTORIZED void AddRows(std::span<const Wire> values, const uint32_t* places, size_t width,
                           Sum* __restrict sums) {
  const auto decode = [](Wire value) -> Sum {
    if constexpr (!std::is_same_v<Wire, uint16_t>) {
      return value;
    } else {
      return FromBfloat16(value);
    }
  };
  if (width == 1) {
    for (const Wire value : values) sums[*places++] += decode(value);
    return;
  }
  for (size_t first = 0; first < values.size(); first += width) {
    Sum* const row = sums + *places++ * width;
    for (size_t i = 0; i < width; ++i) row[i] += decode(values[first + i]);
  }
}

template <typename Wide, typename Narrow>
std::vector<Wide> SumRows(std::span<const Section* const> sections, const uint32_t* places,
                          size_t rows, size_t width) {
  std::vector<Wide> sums(rows * width);
  for (const Section* section : sections) {
    if (ValueBytes(section->encoding) == sizeof(Wide)) {
      AddRows(AsSpan<Wide>(section->values), places, width, sums.data());
    } else {
      AddRows(AsSpan<Narrow>(section->values), places, width, sums.data());
    }
    places += section->count;
  }
  return sums;
}

void AppendIntegers(Section section, std::span<const uint64_t> sums, Bytes& frame) {
  const std::vector<int32_t> narrow(sums.begin(), sums.end());
  const bool fits = std::ranges::equal(
      sums, narrow, [](uint64_t sum, int32_t cut) { return static_cast<int64_t>(sum) == cut; });
  section.encoding = fits ? Encoding::kInt32 : Encoding::kInt64;
  section.values = fits ? AsBytes<int32_t>(narrow) : AsBytes(sums);
  AppendSection(section, frame);
}

void AppendSums(const pb::JobSpec& job, std::span<const Section* const> sections, Section all,
                std::span<const uint32_t> places, Bytes& frame) {
  const pb::MatrixSpec& matrix = job.matrices(all.matrix);
  if (IsInteger(all.encoding)) {
    return AppendIntegers(
        all, SumRows<uint64_t, int32_t>(sections, places.data(), all.count, matrix.width()), frame);
  }
  auto sums = SumRows<float, uint16_t>(sections, places.data(), all.count, matrix.width());
  for (float& value : sums) value = Saturate(value);
  if (matrix.rule() != pb::MatrixSpec::WINDOW_ADAGRAD) all.encoding = Encoding::kFloat32;
  AppendSection(all, frame);
  EncodeFloats(all.encoding, sums.data(), sums.size(), frame.ExtendPadded(ValuesSize(job, all)));
}

}  // namespace

std::optional<Parcel> Parcel::Open(const pb::JobSpec& job, SectionKind kind, ByteView sections,
                                   const RecentKeys& recent) {
  Parcel parcel;
  parcel.sections.reserve(job.matrices_size());
  RowUnpacker unpacker;
  LabelSums* labels = kind == SectionKind::kStep ? &parcel.labels : nullptr;
  if (!ParseSections(job, kind, sections, parcel.sections, labels).ok() ||
      !recent.Recall(parcel.sections) || !unpacker.Unpack(job, parcel.sections)) {
    return std::nullopt;
  }
  size_t size = 0;
  for (const Section& section : parcel.sections) {
    size += PadTo8(section.keys.size()) + PadTo8(section.values.size());
  }
  parcel.storage.Reserve(size);
  const auto keep = [&parcel](ByteView& bytes) {
    const size_t start = parcel.storage.size();
    parcel.storage.AppendPadded(bytes);
    bytes = parcel.storage.view().substr(start, bytes.size());
  };
  for (Section& section : parcel.sections) {
    const pb::MatrixSpec& matrix = job.matrices(section.matrix);
    const bool beyond =
        section.count > 0 && !IsSparse(matrix) &&
        HighestRow(AsSpan<uint32_t>(section.keys)) >= ShardMap(job).RowsIn(matrix, 0);
    if (beyond || !AllFinite(section.encoding, section.values)) return std::nullopt;
    keep(section.keys);
    keep(section.values);
    section.form = KeyForm::kPlain;
    parcel.value_bytes += PadTo8(ValuesSize(job, section));
  }
  return parcel;
}

MergedRead::MergedRead(const pb::JobSpec& job, std::span<const Parcel* const> reads, KeyUnion& keys,
                       Bytes& request) {
  const Kinds kinds(job, reads);
  std::vector<Cut> next(kinds.size());
  size_t count = 0;
  for (const Parcel* read : reads) count += CountKeys(read->sections);
  places_.reserve(count);
  for (size_t kind = 0; kind < kinds.size(); ++kind) {
    const auto sections = kinds[kind];
    if (sections.empty()) continue;
    const size_t row_bytes =
        job.matrices(sections[0]->matrix).width() * ValueBytes(sections[0]->encoding);
    next[kind] = {reply_bytes_, row_bytes, places_.size()};
    const Section all = keys.Unite(job, sections, places_);
    AppendSection(all, request);
    reply_bytes_ += PadTo8(all.count * row_bytes);
  }
  for (const Parcel* read : reads) {
    std::vector<Cut>& cuts = cuts_.emplace_back();
    cuts.reserve(read->sections.size());
    for (const Section& section : read->sections) {
      Cut& cut = next[KindOf(section)];
      cut.first_place += std::exchange(cut.count, section.count);
      cuts.push_back(cut);
    }
  }
}

Bytes MergedRead::ValuesFor(size_t reader, ByteView reply) const {
  size_t size = 0;
  for (const Cut& cut : cuts_[reader]) size += PadTo8(cut.count * cut.row_bytes);
  Bytes values;
  values.Reserve(size);
  for (const Cut& cut : cuts_[reader]) {
    const char* rows = reply.data() + cut.reply_offset;
    const auto places = std::span(places_).subspan(cut.first_place, cut.count);
    char* out = values.ExtendPadded(cut.count * cut.row_bytes);
    if (cut.row_bytes == 2) {
      Gather<uint16_t>(rows, places, out);
    } else if (cut.row_bytes == 4) {
      Gather<uint32_t>(rows, places, out);
    } else if (cut.row_bytes == 8) {
      Gather<uint64_t>(rows, places, out);
    } else {
      for (const size_t place : places) {
        out = std::copy_n(rows + place * cut.row_bytes, cut.row_bytes, out);
      }
    }
  }
  return values;
}

void SumSteps(const pb::JobSpec& job, std::span<const Parcel* const> steps, KeyUnion& keys,
              std::span<Bytes> frames) {
  const Kinds kinds(job, steps);
  std::vector<bool> sent(job.matrices_size());
  std::vector<uint32_t> places;
  for (size_t step = 0; step < steps.size(); ++step) {
    std::optional<uint16_t> ticked;
    for (const Section& section : steps[step]->sections) {
      const uint16_t matrix = section.matrix;
      if (std::exchange(ticked, matrix) == matrix) continue;
      if (sent[matrix]) {
        frames[step].Put(SectionHeader{section.clock, 0, matrix, section.encoding});
        continue;
      }
      sent[matrix] = true;
      for (size_t kind = matrix * kEncodings; kind < (matrix + 1) * kEncodings; ++kind) {
        if (kinds[kind].empty()) continue;
        places.clear();
        Section all = keys.Unite(job, kinds[kind], places);
        all.clock = section.clock;
        AppendSums(job, kinds[kind], all, places, frames[step]);
      }
    }
    AppendLabels(steps[step]->labels, frames[step]);
  }
}

}  // namespace nightjar
