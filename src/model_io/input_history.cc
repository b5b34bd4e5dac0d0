#include "model_io/input_history.h"

#define XXH_INLINE_ALL
#include <xxhash.h>

#include "model_io/cleaning.h"

namespace nightjar {
namespace {

uint64_t ChecksumOf(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

void AddNight(pb::TrainedNight night, pb::InputHistory& history, size_t most_listed) {
  size_t listed = night.contents_size();
  for (int i = history.nights_size() - 1; i >= 0; --i) {
    pb::TrainedNight& earlier = *history.mutable_nights(i);
    if (history.nights_size() - i >= kMostSketchedNights) {
      earlier.clear_sketch();
      earlier.clear_run_sketch();
    }
    listed += earlier.contents_size();
    if (listed <= most_listed) continue;
    earlier.clear_contents();
    earlier.clear_starts();
    earlier.clear_middles();
    earlier.clear_trailers();
    earlier.clear_stamps();
    earlier.clear_heads();
    earlier.clear_bodies();
    earlier.clear_rows();
  }
  *history.add_nights() = std::move(night);
}

absl::StatusOr<pb::InputHistory> ReadInputHistory(const std::string& model,
                                                  const Manifest& manifest) {
  pb::InputHistory history;
  if (manifest.inputs_checksum == 0) return history;
  const std::string url = InputHistoryUrl(FolderOf(model), manifest.job());
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlob(url));
  if (ChecksumOf(bytes) == manifest.inputs_checksum && history.ParseFromString(bytes)) {
    return history;
  }
  return absl::DataLossError(url + ", the list of files that the model holds, is damaged");
}

absl::StatusOr<pb::InputHistory> ReadOwnHistory(const pb::JobSpec& job) {
  const std::string url = InputHistoryUrl(job.out(), job);
  NJ_ASSIGN_OR_RETURN(const std::string bytes, ReadBlob(url));
  pb::InputHistory history;
  if (history.ParseFromString(bytes) && !history.nights().empty() &&
      history.nights().rbegin()->job() == job.id()) {
    return history;
  }
  return absl::DataLossError(url + ", the list of files for the new model, is damaged");
}

absl::Status WriteInputHistory(const pb::InputHistory& history, pb::JobSpec& job) {
  const std::string bytes = history.SerializeAsString();
  job.mutable_inputs()->set_history_checksum(ChecksumOf(bytes));
  return WriteBlob(InputHistoryUrl(job.out(), job), bytes);
}

}  // namespace nightjar
