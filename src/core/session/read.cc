#include "core/session/read.h"

#include <absl/strings/str_cat.h>

#include <algorithm>

#include "core/protocol/sparse_reply.h"

#include "core/table/row_kernels.h"

namespace nightjar {

Read::Read(const pb::JobShape& job, std::vector<ReadPart> parts, ShardId home)
    : job_(&job), parts_(std::move(parts)), home_(home), shards_(ShardMap(job).shards()) {}

absl::StatusOr<Read> Read::Create(const pb::JobShape& job, std::vector<ReadPart> parts,
                                  ShardId home) {
  Read read(job, std::move(parts), home);
  std::vector<size_t> request_bytes(ShardMap(job).shards(), sizeof(ReadHeader));
  read.offsets_.reserve(read.parts_.size() * ShardMap(job).shards());
  for (const ReadPart& part : read.parts_) {
    const size_t width = job.matrices(static_cast<int>(part.keys->matrix)).width();
    NJ_RETURN_IF_ERROR(CheckShape(job, *part.keys, part.encoding, part.keys->size() * width));
    for (ShardId shard = 0; shard < ShardMap(job).shards(); ++shard) {
      Share& share = read.shards_[shard];
      read.offsets_.push_back(share.reply_bytes);
      if (!read.GoesTo(part, shard)) continue;
      if (!std::exchange(share.awaited, true)) read.asked_ = ++read.unanswered_;
      share.reply_bytes += PadTo8(part.keys->CountIn(shard) * width * ValueBytes(part.encoding));
      request_bytes[shard] += sizeof(SectionHeader) + PadTo8(part.keys->KeysIn(shard).size());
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
  frame.Put(ReadHeader{id});
  for (const ReadPart& part : parts_) {
    if (!GoesTo(part, shard)) continue;
    frame.Put(part.keys->HeaderFor(shard, part.clock, part.encoding));
    frame.AppendPadded(part.keys->KeysIn(shard));
  }
  if (wants_kept_) AppendTrailer({.kept = ByteView()}, frame);
}

bool Read::Accept(const ReplyHeader& header, Bytes values) {
  Share& share = shards_[header.shard];
  std::optional<Bytes> whole = wants_kept_ || values.size() == share.reply_bytes
                                   ? std::move(values)
                                   : RestoreZeros(values.view(), share.reply_bytes);
  if (!whole) return false;
  if (!std::exchange(share.awaited, false)) return true;
  share.reply = *std::move(whole);
  --unanswered_;
  parked_reads_ = std::max(parked_reads_, header.parked_reads);
  parked_micros_ = std::max<uint64_t>(parked_micros_, header.parked_micros);
  job_rows_ = std::max(job_rows_, header.job_rows);
  mean_steps_ = std::max(mean_steps_, header.mean_steps);
  return true;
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
    return reinterpret_cast<const Wire*>(shards_[shard].reply.data() +
                                         offsets_[part * shards_.size() + shard]);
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
