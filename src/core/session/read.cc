#include "core/session/read.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/protocol/embedding_sections.h"
#include "core/protocol/sparse_reply.h"
#include "core/table/coarse_rows.h"
#include "core/table/noise.h"
#include "core/table/row_kernels.h"
#include "core/table/rowwise_adagrad.h"

namespace nightjar {

Read::Read(const pb::JobShape& job, std::vector<ReadPart> parts, ShardId home)
    : job_(&job), parts_(std::move(parts)), home_(home), shards_(ShardMap(job).shards()) {}

absl::StatusOr<Read> Read::Create(const pb::JobShape& job, std::vector<ReadPart> parts,
                                  ShardId home) {
  Read read(job, std::move(parts), home);
  std::vector<size_t> request_bytes(ShardMap(job).shards(), sizeof(ReadHeader));
  read.offsets_.reserve(read.parts_.size() * ShardMap(job).shards());
  for (const ReadPart& part : read.parts_) {
    if (part.encoding == Encoding::kInt8)
      return absl::InvalidArgumentError("only pushes travel in 8 bits");
    const size_t width = job.matrices(static_cast<int>(part.keys->matrix)).width();
    NJ_RETURN_IF_ERROR(CheckShape(job, *part.keys, part.encoding, part.keys->size() * width));
    for (ShardId shard = 0; shard < ShardMap(job).shards(); ++shard) {
      Share& share = read.shards_[shard];
      read.offsets_.push_back(share.reply_bytes);
      if (!read.GoesTo(part, shard)) continue;
      if (!std::exchange(share.awaited, true)) read.asked_ = ++read.unanswered_;
      share.reply_bytes += MostReplyBytes(job, part.keys->HeaderFor(shard, 0, part.encoding));
      share.has_embeddings |= IsEmbedding(read.SpecOf(part));
      request_bytes[shard] += sizeof(SectionHeader) + PadTo8(part.keys->KeysIn(shard).size());
      if (ReadHasHead(read.SpecOf(part), part.keys->CountIn(shard)))
        request_bytes[shard] += sizeof(EmbeddingHead);
      // With the largest step beside it, the request must still fit one frame.
      if (std::max(share.reply_bytes, request_bytes[shard]) + sizeof(ReplyHeader) > kMaxStepBytes) {
        return absl::InvalidArgumentError(
            absl::StrCat("a read may take ", kMaxStepBytes >> 20, " MiB from each server"));
      }
    }
  }
  for (ShardId shard = 0; shard < ShardMap(job).shards(); ++shard) {
    read.bytes_ += request_bytes[shard] + read.shards_[shard].reply_bytes;
  }
  return read;
}

bool Read::GoesTo(const ReadPart& part, ShardId shard) const {
  return part.keys->size() == 0 ? shard == home_ : part.keys->CountIn(shard) > 0;
}

void Read::AppendRequest(ShardId shard, ReadId id, Bytes& frame) const {
  frame.Put(ReadHeader{id, turn_rows_});
  for (const ReadPart& part : parts_) {
    if (!GoesTo(part, shard)) continue;
    frame.Put(part.keys->HeaderFor(shard, part.clock, part.encoding));
    frame.AppendPadded(part.keys->KeysIn(shard));
    if (ReadHasHead(SpecOf(part), part.keys->CountIn(shard)))
      frame.Put(EmbeddingHead{.place = part.keys->place});
  }
  if (counters_) {
    AppendTrailer({.keyed_counters = AsBytes<KeyedCounter>(std::span(&*counters_, 1))}, frame);
  } else if (wants_kept_) {
    AppendTrailer({.kept = ByteView()}, frame);
  }
}

bool Read::Accept(const ReplyHeader& header, Bytes values) {
  Share& share = shards_[header.shard];
  if (!wants_kept_ && share.has_embeddings && share.awaited &&
      !FindParts(header.shard, values.view()))
    return false;
  std::optional<Bytes> whole =
      wants_kept_ || share.has_embeddings || values.size() == share.reply_bytes
          ? std::move(values)
          : RestoreZeros(values.view(), share.reply_bytes);
  if (!whole) return false;
  if (!std::exchange(share.awaited, false)) return true;
  share.header = header;
  share.reply = *std::move(whole);
  --unanswered_;
  parked_reads_ = std::max(parked_reads_, header.parked_reads);
  parked_micros_ = std::max<uint64_t>(parked_micros_, header.parked_micros);
  job_rows_ = std::max(job_rows_, header.job_rows);
  mean_steps_ = std::max(mean_steps_, header.mean_steps);
  workers_ = std::max(workers_, header.workers);
  return true;
}

const pb::MatrixSpec& Read::SpecOf(const ReadPart& part) const {
  return job_->matrices(static_cast<int>(part.keys->matrix));
}

// Sets a shard's offsets from the masks in its reply. False unless the parts fill the reply.
bool Read::FindParts(ShardId shard, ByteView reply) {
  size_t offset = 0;
  for (size_t i = 0; i < parts_.size(); ++i) {
    const pb::MatrixSpec& spec = SpecOf(parts_[i]);
    const SectionHeader section = parts_[i].keys->HeaderFor(shard, 0, parts_[i].encoding);
    offsets_[i * shards_.size() + shard] = offset;
    const std::optional<size_t> bytes =
        IsEmbedding(spec) ? EmbeddingReplyBytes(spec, section, reply.substr(offset))
                          : MostReplyBytes(*job_, section);
    if (!bytes || *bytes > reply.size() - offset) return false;
    offset += *bytes;
  }
  return offset == reply.size();
}

const char* Read::AnswerTo(size_t part, ShardId shard) const {
  return shards_[shard].reply.data() + offsets_[part * shards_.size() + shard];
}

void Read::NoteMissingRows() const {
  for (size_t part = 0; part < parts_.size(); ++part) {
    const pb::MatrixSpec& spec = SpecOf(parts_[part]);
    const uint32_t min_count = spec.min_count() > 1 ? spec.min_count() : 0;
    for (ShardId shard = 0; IsEmbedding(spec) && shard < shards_.size(); ++shard) {
      const auto* held = reinterpret_cast<const uint64_t*>(AnswerTo(part, shard));
      const std::span<uint8_t> marks = parts_[part].keys->MarksIn(shard);
      for (size_t i = 0; i < marks.size(); ++i) {
        const uint32_t count = marks[i] & kMostOccurrences;
        const uint32_t has_row = held[i / 64] >> i % 64 & 1;
        marks[i] =
            (count & (has_row - 1)) | (has_row | uint32_t{count >= min_count}) * kHasGradient;
      }
    }
  }
}

// An id without a row reads as a fresh one.
void Read::DecodeEmbeddings(size_t part, float* rows) const {
  const RoutedKeys& keys = *parts_[part].keys;
  const pb::MatrixSpec& spec = SpecOf(parts_[part]);
  const size_t width = spec.width();
  const auto mask_of = [&](ShardId shard) {
    return reinterpret_cast<const uint64_t*>(AnswerTo(part, shard));
  };
  // The caller's rows are the larger, so they are written in their order.
  const size_t row_bytes = ReplyRowBytes(spec, parts_[part].encoding);
  std::vector<char> zeros(row_bytes);
  std::vector<char*> sources(keys.sent(), zeros.data());
  for (ShardId shard = 0; shard < shards_.size(); ++shard) {
    const std::span<const uint32_t> origins = keys.OriginsIn(shard);
    char* next = const_cast<char*>(AnswerTo(part, shard)) + MaskBytes(origins.size());
    for (size_t first = 0; first < origins.size(); first += 64) {
      ForEachBit(mask_of(shard)[first / 64], [&](size_t i) {
        sources[origins[first + i]] = std::exchange(next, next + row_bytes);
      });
    }
  }
  if (parts_[part].encoding == Encoding::kCoarse) {
    DecodeNibbleRows(CoarseShape::Of(spec), sources, rows);
  } else if (parts_[part].encoding == Encoding::kBfloat16) {
    WidenRows(sources, width, rows);
  } else {
    GatherRows({sources}, width, rows);
  }
  if (spec.init_scale() == 0) return;
  const Noise noise(spec, NoiseSeed(spec, job_->seed(), keys.matrix));
  const auto origins = AsSpan<uint32_t>(keys.origins.view());
  for (size_t i = 0; i < origins.size(); ++i) {
    if (sources[origins[i]] != zeros.data()) continue;
    noise.Fill(AsSpan<Key>(keys.wire_keys.view())[i], {rows + origins[i] * width, width});
  }
}

absl::Status Read::CheckOutput(size_t part, Encoding encoding, size_t values) const {
  NJ_CHECK(answered());
  if (part >= parts_.size()) {
    return absl::InvalidArgumentError(
        absl::StrCat("there is no key set ", part, ": the pull has ", parts_.size()));
  }
  return CheckShape(*job_, *parts_[part].keys, encoding, values);
}

template <typename Wire, typename Value, typename Convert>
void Read::Scatter(size_t part, std::span<Value> values, Convert convert) const {
  const RoutedKeys& keys = *parts_[part].keys;
  const size_t width = job_->matrices(static_cast<int>(keys.matrix)).width();
  const auto values_from = [&](ShardId shard) {
    return reinterpret_cast<const Wire*>(AnswerTo(part, shard));
  };
  if (keys.form == KeyForm::kPacked && keys.places.empty()) {
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      std::ranges::transform(std::span(values_from(shard), keys.CountIn(shard)),
                             values.begin() + keys.starts[shard], convert);
    }
    return;
  }
  if (keys.form == KeyForm::kPacked) {
    const auto sorted = std::make_unique_for_overwrite<Wire[]>(keys.size());
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      std::copy_n(values_from(shard), keys.CountIn(shard), sorted.get() + keys.starts[shard]);
    }
    std::ranges::transform(keys.Places(), values.begin(),
                           [&](uint32_t place) { return convert(sorted[place]); });
    return;
  }
  const auto decode = [&](Value* rows) {
    if constexpr (std::is_same_v<Value, float>) {
      if (IsEmbedding(SpecOf(parts_[part]))) return DecodeEmbeddings(part, rows);
    }
    for (ShardId shard = 0; shard < shards_.size(); ++shard) {
      DecodeRows(values_from(shard), width, parts_[part].encoding, keys.OriginsIn(shard), rows);
    }
  };
  if (keys.ids.empty()) return decode(values.data());
  const auto distinct = std::make_unique_for_overwrite<Value[]>(keys.sent() * width);
  decode(distinct.get());
  EncodeRows(distinct.get(), keys.ids, width,
             ExactEncoding(job_->matrices(static_cast<int>(keys.matrix))), values.data());
}

absl::Status Read::Get(size_t part, std::span<float> values) const {
  NJ_RETURN_IF_ERROR(CheckOutput(part, Encoding::kFloat32, values.size()));
  if (parts_[part].encoding != Encoding::kBfloat16) {
    Scatter<float>(part, values, std::identity());
  } else {
    Scatter<uint16_t>(part, values, [](uint16_t value) { return FromBfloat16(value); });
  }
  return absl::OkStatus();
}

absl::Status Read::Get(size_t part, std::span<int64_t> values) const {
  NJ_RETURN_IF_ERROR(CheckOutput(part, Encoding::kInt64, values.size()));
  Scatter<int64_t>(part, values, std::identity());
  return absl::OkStatus();
}

}  // namespace nightjar
