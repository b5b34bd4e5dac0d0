#include "learn/train/earlier_weights.h"

#include <absl/strings/str_cat.h>
#include <spdlog/spdlog.h>

#include "core/protocol/shard_map.h"
#include "core/table/row_block.h"
#include "io/blob/parallel.h"
#include "learn/models/column_averages.h"
#include "learn/models/served_matrix.h"
#include "registry/model_io/checked_file.h"
#include "registry/model_io/export.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/parent.h"

namespace nightjar {

EarlierWeights::EarlierWeights(const pb::JobSpec& job, const BatchMaker& make_batch,
                               std::optional<TaskId> extractor)
    : job_(job),
      extractor_(extractor),
      batch_(make_batch(model_)),
      shards_(model_.servers(), std::vector<Slice>(model_.matrices_size())) {}

// It also leaves the batch with the weights that are known so far.
void EarlierWeights::NoteKeys(const Rows& rows) {
  if (rows.size() == 0) return;
  const ShardMap map(model_);
  for (const KeyedValues& part : batch_->Hold(rows)) {
    const pb::MatrixSpec& matrix = model_.matrices(static_cast<int>(part.matrix));
    const auto values = std::get<std::span<float>>(part.values);
    const std::optional<Noise> noise = NoiseOf(model_, part.matrix);
    for (size_t i = 0; i < part.keys.size(); ++i) {
      const Key key = part.keys[i];
      const auto shard = map.ShardOf(matrix, key).value();
      if (!Holds(shard)) continue;
      Slice& slice = shards_[shard][part.matrix];
      const size_t width = matrix.width();
      const auto [entry, is_new] =
          slice.places.emplace(map.LocalKey(matrix, key), slice.values.size());
      if (is_new) slice.values.resize(slice.values.size() + width);
      const std::span<float> own(&slice.values[entry->second], width);
      if (is_new && noise) noise->Fill(key, own);
      std::ranges::copy(own, &values[i * width]);
    }
  }
}

absl::Status EarlierWeights::WriteExtracts(const std::stop_token& stop) {
  for (size_t shard = 0; shard < shards_.size(); ++shard) {
    if (!Holds(shard) || LoadExtract(shard)) continue;  // An earlier attempt may have written it.
    NJ_RETURN_IF_ERROR(LoadPart(shard, stop));
    NJ_RETURN_IF_ERROR(WriteBlob(ExtractUrl(shard), Extract(shard)));
  }
  return absl::OkStatus();
}

absl::Status EarlierWeights::Load() {
  std::atomic<int> parts_read = 0;
  NJ_RETURN_IF_ERROR(ForEachInParallel(shards_.size(), [&](size_t shard) {
    if (source_.extracts() && LoadExtract(shard)) return absl::OkStatus();
    ++parts_read;
    return OutwaitStorage("reading an earlier model", [&] { return LoadPart(shard, {}); });
  }));
  spdlog::info("read {} of the previous model's {} parts, and extracts of the rest",
               parts_read.load(), shards_.size());
  return absl::OkStatus();
}

std::vector<float> EarlierWeights::Score(const Rows& rows) {
  NoteKeys(rows);
  const std::span<const float> stored = batch_->Score();
  std::vector<float> scores(stored.begin(), stored.end());
  ApplyAverages(model_.input(), model_.averages(), *batch_, rows, scores);
  return scores;
}

void EarlierWeights::Take(size_t shard, const RowBatch& rows) {
  Slice& slice = shards_[shard][rows.matrix];
  const size_t width = model_.matrices(static_cast<int>(rows.matrix)).width();
  for (size_t i = 0; i < rows.keys.size(); ++i) {
    const auto found = slice.places.find(rows.keys[i]);
    if (found == slice.places.end()) continue;
    const size_t bytes = rows.values.size() / rows.keys.size();
    WidenValues(rows.values.substr(i * bytes, bytes), {&slice.values[found->second], width});
  }
}

absl::Status EarlierWeights::LoadPart(size_t shard, const std::stop_token& stop) {
  const pb::ModelPart& part = source_.model().parts(static_cast<int>(shard));
  const auto take = [&](const RowBatch& rows) {
    Take(shard, rows);
    return stop.stop_requested() ? absl::CancelledError("the task has ended") : absl::OkStatus();
  };
  const PartLocator files = source_.is_init() ? FilesOfParent(job_) : InModelFolder(job_.out());
  if (!IsDelta(part)) return ReadWeightsOfPart(files, source_.model(), part.shard(), take);
  NJ_ASSIGN_OR_RETURN(const Manifest with_bases, source_.is_init()
                                                     ? ReadParentManifest(job_)
                                                     : ReadVersionOfJob(job_.out(), model_.id()));
  return ReadWeightsOfPart(files, with_bases.index, part.shard(), take);
}

// Named like a part, so that publishing clears away any that a killed task leaves.
std::string EarlierWeights::ExtractUrl(size_t shard) const {
  return JoinUrl(JoinUrl(job_.out(), kPartsFolder),
                 absl::StrCat(JobPrefix(job_), "shard", shard, "-previous"));
}

std::string EarlierWeights::Extract(size_t shard) const {
  pb::Extract extract;
  for (const Slice& slice : shards_[shard]) {
    pb::Extract::Matrix& matrix = *extract.add_matrices();
    std::vector<std::pair<size_t, Key>> keys;
    for (const auto& [key, place] : slice.places) keys.emplace_back(place, key);
    std::ranges::sort(keys);
    for (const auto& [place, key] : keys) matrix.add_keys(key);
    matrix.mutable_values()->Add(slice.values.begin(), slice.values.end());
  }
  return Sealed(extract.SerializeAsString());
}

bool EarlierWeights::LoadExtract(size_t shard) {
  pb::Extract extract;
  if (!extract.ParseFromString(ReadSealed(ExtractUrl(shard)).value_or("")) ||
      extract.matrices_size() != model_.matrices_size()) {
    return false;
  }
  for (int id = 0; id < extract.matrices_size(); ++id) {
    const pb::Extract::Matrix& matrix = extract.matrices(id);
    const Slice& slice = shards_[shard][id];
    if (static_cast<size_t>(matrix.keys_size()) != slice.places.size() ||
        static_cast<size_t>(matrix.values_size()) != slice.values.size()) {
      return false;
    }
    Take(shard, {static_cast<MatrixId>(id),
                 {matrix.keys().data(), slice.places.size()},
                 AsBytes<float>({matrix.values().data(), slice.values.size()})});
  }
  return true;
}

}  // namespace nightjar
