// Turns a briefly trained model into one as full as a long night's, so that warm starts, exports
// and dumps can be timed without the night. Prints how long each part took to write.
//
//   fill_model MODEL ROWS    Gives about that many rows random weights, in all matrices together.
#include <absl/strings/numbers.h>

#include <iostream>

#include "io/blob/blob.h"
#include "job/shape.h"
#include "registry/model_io/export.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/warm_start.h"

namespace nightjar {
namespace {

absl::Status Fill(const pb::JobSpec& job, ShardId shard, double rows, Weights& weights) {
  uint64_t draws = uint64_t{shard} << 40;
  const auto draw = [&] { return static_cast<float>(Mix64(++draws) >> 40) / (1 << 24); };
  // A network's layers keep what they have learnt.
  const auto is_filled = [](const pb::MatrixSpec& spec) { return !UsesAdam(spec); };
  for (MatrixId matrix = 0; std::cmp_less(matrix, job.matrices_size()); ++matrix) {
    const pb::MatrixSpec& spec = job.matrices(static_cast<int>(matrix));
    if (!is_filled(spec)) continue;
    std::vector<Key> keys;
    const ShardMap map(job);
    const double wanted =
        rows / static_cast<double>(std::ranges::count_if(job.matrices(), is_filled));
    const double span = IsSparse(spec) ? wanted : static_cast<double>(spec.rows());
    for (Key i = 1; i < static_cast<Key>(span); ++i) {
      const Key key = IsSparse(spec) ? Mix64(i) : i;
      if (map.ShardOf(spec, key) != shard || draw() * span > wanted) continue;
      keys.push_back(map.LocalKey(spec, key));
    }
    std::vector<float> values(keys.size() * RowBytes(spec) / sizeof(float) + 1);
    std::ranges::generate(values, [&] { return 0.01F + draw(); });
    if (spec.bfloat16()) {
      std::generate_n(reinterpret_cast<uint16_t*>(values.data()), 2 * values.size(),
                      [&] { return ToBfloat16(draw()); });
    }
    const ByteView bytes = AsBytes<float>(values).substr(0, keys.size() * RowBytes(spec));
    for (const Plane plane : {Plane::kValues, Plane::kSquares}) {
      NJ_RETURN_IF_ERROR(weights.Import(plane, {matrix, keys, bytes}));
    }
  }
  return absl::OkStatus();
}

absl::Status FillModel(const std::string& model, double rows) {
  NJ_ASSIGN_OR_RETURN(const Manifest manifest, ReadManifest(model));
  pb::JobSpec job = manifest.job();
  job.set_out(model);
  job.clear_inputs();
  pb::JobSpec heir = job;
  heir.set_init(model);
  heir.set_init_job(job.id());
  std::vector<pb::ModelPart> parts;
  for (ShardId shard = 0; shard < job.servers(); ++shard) {
    NJ_ASSIGN_OR_RETURN(const auto weights, InitialWeights(heir, shard));
    NJ_RETURN_IF_ERROR(Fill(job, shard, rows, *weights));
    const Time start = Time::clock::now();
    NJ_ASSIGN_OR_RETURN(parts.emplace_back(), ExportPart(job, shard, 0, 0, *weights));
    std::cout << parts.back().bytes() + parts.back().state_bytes() << " bytes in "
              << (Time::clock::now() - start) / 1.0s << " s\n";
  }
  NJ_RETURN_IF_ERROR(RemoveBlob(VersionUrl(model, manifest.number)));
  return WriteBlob(JoinUrl(model, kManifestName), FormatManifest(job, parts, {}));
}

}  // namespace
}  // namespace nightjar

int main(int count, char** words) {
  double rows = 0;
  const absl::Status status = count == 3 && absl::SimpleAtod(words[2], &rows)
                                  ? nightjar::FillModel(words[1], rows)
                                  : absl::InvalidArgumentError("usage: fill_model MODEL ROWS");
  if (!status.ok()) std::cerr << status.message() << '\n';
  return status.ok() ? 0 : 1;
}
