#include "learn/train/baseline.h"

#include <absl/container/flat_hash_map.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include "core/protocol/shard_map.h"
#include "core/table/row_block.h"
#include "data/input/read/split_reader.h"
#include "io/blob/parallel.h"
#include "learn/models/column_averages.h"
#include "learn/models/model_kind.h"
#include "learn/train/paired_losses.h"
#include "registry/model_io/export.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/parent.h"
#include "registry/model_io/part_file.h"

namespace nightjar {
namespace {

constexpr uint64_t kComparedAtOnce = 8192;

// Named like a part, so that publishing clears away any that a killed task leaves.
std::string ExtractUrl(const pb::JobSpec& job, size_t shard) {
  return JoinUrl(JoinUrl(job.out(), kPartsFolder),
                 absl::StrFormat("%d-%s-shard%d-previous", job.generation(), job.id(), shard));
}

// Reads the compared records: short runs, evenly spaced.
class ComparedReader {
 public:
  ComparedReader(const pb::InputSpec& spec, const pb::Baseline& baseline)
      : reader_(spec, baseline.rows()), skipped_for_each_(baseline.skipped_for_each()) {}

  absl::StatusOr<uint64_t> Read(Rows& rows) {
    const uint64_t run = skipped_for_each_ == 0 ? kComparedAtOnce : kSpacedRun;
    if (reader_.position() > 0) NJ_RETURN_IF_ERROR(reader_.Skip(run * skipped_for_each_).status());
    return reader_.Read(run, rows);
  }
  std::span<const DamagedRecord> damaged() const { return reader_.damaged(); }

 private:
  static constexpr uint64_t kSpacedRun = 1024;

  SplitReader reader_;
  const uint64_t skipped_for_each_;
};

// The baseline's weights that the compared rows use.
class BaselineWeights {
 public:
  BaselineWeights(const pb::JobSpec& job, const BatchMaker& make_batch)
      : job_(job),
        model_(job.baseline().model().job()),
        batch_(make_batch(model_)),
        shards_(model_.servers(), std::vector<Slice>(model_.matrices_size())) {}

  // Notes the keys in the shards that `wanted` picks. Their weights are then 0.
  absl::Status FindKeys(const std::function<bool(size_t shard)>& wanted,
                        const std::stop_token& stop) {
    ComparedReader reader(model_.input(), job_.baseline());
    for (Rows rows; !stop.stop_requested(); rows.clear()) {
      NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(rows));
      if (records == 0) return absl::OkStatus();
      ForEachKey(rows, [&](size_t shard, Slice& slice, Key stored, std::span<float> values) {
        if (!wanted(shard) || !slice.places.emplace(stored, slice.values.size()).second) return;
        slice.values.resize(slice.values.size() + values.size());
      });
    }
    return absl::CancelledError("the task has ended");
  }

  absl::Status LoadPart(size_t shard, const std::stop_token& stop) {
    const pb::ModelPart& part = job_.baseline().model().parts(static_cast<int>(shard));
    const auto take = [&](const RowBatch& rows) {
      Take(shard, rows);
      return stop.stop_requested() ? absl::CancelledError("the task has ended") : absl::OkStatus();
    };
    const PartFile file = job_.baseline().is_init() ? FileOfParent(job_, part, PartKind::kWeights)
                                                    : FileOf(job_.out(), part, PartKind::kWeights);
    return ReadWeightsFile(file, model_, part.shard(), take);
  }

  std::string Extract(size_t shard) const {
    pb::Extract extract;
    for (const Slice& slice : shards_[shard]) {
      pb::Extract::Matrix& matrix = *extract.add_matrices();
      std::vector<std::pair<size_t, Key>> keys;
      for (const auto& [key, place] : slice.places) keys.emplace_back(place, key);
      std::ranges::sort(keys);
      for (const auto& [place, key] : keys) matrix.add_keys(key);
      matrix.mutable_values()->Add(slice.values.begin(), slice.values.end());
    }
    return extract.SerializeAsString();
  }

  // False if the extract is missing or cut short.
  bool LoadExtract(size_t shard) {
    pb::Extract extract;
    if (!extract.ParseFromString(ReadBlob(ExtractUrl(job_, shard)).value_or("")) ||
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

  // For rows whose keys were noted.
  std::vector<float> Score(const Rows& rows) {
    ForEachKey(rows, [](size_t, Slice& slice, Key stored, std::span<float> values) {
      std::copy_n(&slice.values[slice.places.at(stored)], values.size(), values.begin());
    });
    const std::span<const float> stored = batch_->Score();
    std::vector<float> scores(stored.begin(), stored.end());
    ApplyAverages(model_.input(), model_.averages(), *batch_, rows, scores);
    return scores;
  }

 private:
  // One shard's share of one matrix, by the keys that its part stores.
  struct Slice {
    absl::flat_hash_map<Key, size_t> places;
    std::vector<float> values;
  };

  template <typename Visit>
  void ForEachKey(const Rows& rows, Visit visit) {
    if (rows.size() == 0) return;
    const ShardMap map(model_);
    for (const KeyedValues& part : batch_->Hold(rows)) {
      const pb::MatrixSpec& matrix = model_.matrices(static_cast<int>(part.matrix));
      const auto values = std::get<std::span<float>>(part.values);
      for (size_t i = 0; i < part.keys.size(); ++i) {
        const Key key = part.keys[i];
        const auto shard = map.ShardOf(matrix, key).value();
        visit(shard, shards_[shard][part.matrix], map.LocalKey(matrix, key),
              values.subspan(i * matrix.width(), matrix.width()));
      }
    }
  }

  // `rows` hold floats or bfloat16.
  void Take(size_t shard, const RowBatch& rows) {
    Slice& slice = shards_[shard][rows.matrix];
    const size_t width = model_.matrices(static_cast<int>(rows.matrix)).width();
    for (size_t i = 0; i < rows.keys.size(); ++i) {
      const auto found = slice.places.find(rows.keys[i]);
      if (found == slice.places.end()) continue;
      const size_t bytes = rows.values.size() / rows.keys.size();
      WidenValues(rows.values.substr(i * bytes, bytes), {&slice.values[found->second], width});
    }
  }

  const pb::JobSpec& job_;
  const pb::JobSpec& model_;
  std::unique_ptr<Batch> batch_;
  std::vector<std::vector<Slice>> shards_;  // [shard][matrix]
};

// For each record of the last read, its row, or -1 if it was damaged.
std::vector<int64_t> RowsOfRecords(const ComparedReader& reader, const Rows& rows) {
  std::vector<int64_t> places;
  auto damaged = reader.damaged();
  for (size_t row = 0; row <= rows.size(); ++row) {
    for (; !damaged.empty() && damaged[0].before_row == row; damaged = damaged.subspan(1)) {
      places.push_back(-1);
    }
    if (row < rows.size()) places.push_back(static_cast<int64_t>(row));
  }
  return places;
}

// Each model reads the records in its own way, and may find other ones damaged.
absl::StatusOr<pb::Comparison> ScoreBoth(const pb::JobSpec& job, BaselineWeights& baseline,
                                         const RowScorer& score) {
  const ScoreType type = KindOf(job.model()).traits().score.value();
  ComparedReader reader(job.input(), job.baseline());
  ComparedReader old_reader(job.baseline().model().job().input(), job.baseline());
  std::vector<PairedRow> pairs;
  for (Rows rows, old_rows;; rows.clear(), old_rows.clear()) {
    NJ_ASSIGN_OR_RETURN(const uint64_t records, reader.Read(rows));
    NJ_ASSIGN_OR_RETURN(const uint64_t old_records, old_reader.Read(old_rows));
    if (records != old_records) return absl::InvalidArgumentError("it reads other records");
    if (records == 0) return CompareLosses(type, pairs);
    if (rows.size() == 0 || old_rows.size() == 0) continue;
    const std::span<const float> scores = score(rows);
    const std::vector<float> old_scores = baseline.Score(old_rows);
    const std::vector<int64_t> places = RowsOfRecords(reader, rows);
    const std::vector<int64_t> old_places = RowsOfRecords(old_reader, old_rows);
    for (size_t record = 0; record < records; ++record) {
      const int64_t row = places.at(record);
      const int64_t old_row = old_places.at(record);
      if (row < 0 || old_row < 0) continue;
      pairs.push_back({rows.weights.empty() ? 1 : rows.weights[row], rows.labels[row], scores[row],
                       old_scores[old_row]});
    }
  }
}

}  // namespace

absl::Status WriteExtracts(const pb::JobSpec& job, const BatchMaker& make_batch, TaskId task,
                           const std::stop_token& stop) {
  const size_t shards = job.baseline().model().parts_size();
  const auto first = static_cast<size_t>(task);
  if (!job.baseline().extracts() || first >= shards) return absl::OkStatus();
  BaselineWeights baseline(job, make_batch);
  NJ_RETURN_IF_ERROR(
      baseline.FindKeys([&](size_t shard) { return shard % job.workers() == first; }, stop));
  for (size_t shard = first; shard < shards; shard += job.workers()) {
    if (baseline.LoadExtract(shard)) continue;  // An earlier attempt wrote it.
    NJ_RETURN_IF_ERROR(baseline.LoadPart(shard, stop));
    NJ_RETURN_IF_ERROR(WriteBlob(ExtractUrl(job, shard), baseline.Extract(shard)));
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::Comparison> CompareWithBaseline(const pb::JobSpec& job,
                                                   const BatchMaker& make_batch,
                                                   const RowScorer& score) {
  const size_t shards = job.baseline().model().parts_size();
  const bool extracts = job.baseline().extracts();
  BaselineWeights baseline(job, make_batch);
  NJ_RETURN_IF_ERROR(baseline.FindKeys([](size_t) { return true; }, {}));
  std::vector<char> loaded(shards);
  NJ_RETURN_IF_ERROR(ForEachInParallel(extracts ? shards : 0, [&](size_t shard) {
    loaded[shard] = static_cast<char>(baseline.LoadExtract(shard));
    return absl::OkStatus();
  }));
  int parts_read = 0;
  for (size_t shard = 0; shard < shards; ++shard) {
    // The others go on writing extracts while this task reads a part.
    if (loaded[shard] != 0 || (extracts && baseline.LoadExtract(shard))) continue;
    NJ_RETURN_IF_ERROR(
        OutwaitStorage("reading the previous model", [&] { return baseline.LoadPart(shard, {}); }));
    ++parts_read;
  }
  spdlog::info("read {} of the previous model's {} parts, and extracts of the rest", parts_read,
               shards);
  NJ_ASSIGN_OR_RETURN(pb::Comparison comparison, ScoreBoth(job, baseline, score));
  comparison.set_previous_job(job.baseline().model().job().id());
  return comparison;
}

}  // namespace nightjar
