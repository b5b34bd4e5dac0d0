#include "registry/model_io/upgrade/upgrade.h"

#include <numeric>

#include "data/input/plan/planner.h"
#include "registry/model_io/upgrade/overlap.h"
#include "registry/model_io/upgrade/stored_prints.h"

namespace nightjar::upgrade {
namespace {

// Whether the input is proven to have over twice the night's rows. An estimate may be that far off,
// so both are counted, which release 0.2.0 did for a night of up to 256 MiB.
bool HasOutgrownOldNight(const InputSurvey& input, const pb::TrainedNight& night) {
  constexpr uint64_t kRecordsAtOnce = 1024;
  if (night.old_all_rows() == 0) return false;
  const uint64_t most = 2 * std::reduce(night.old_rows().begin(), night.old_rows().end());
  SplitReader reader(input.spec, WholeFiles(input.files));
  Rows rows;
  for (uint64_t counted = 0; counted <= most; counted += rows.size()) {
    rows.clear();
    if (reader.Read(kRecordsAtOnce, rows).value_or(0) == 0) return false;
  }
  return true;
}

}  // namespace

pb::JobSpec ConvertJob(pb::JobSpec job) {
  if (!job.has_expected_job() && job.init() == job.out()) job.set_expected_job(job.init_job());
  return job;
}

absl::Status SupplyMissingHistory(pb::JobRecord& record, const pb::InputPlan& input) {
  pb::JobSpec& job = *record.mutable_spec();
  if (job.has_inputs() || input.train().empty()) return absl::OkStatus();
  // An earlier master may have published a version with this history's checksum.
  absl::StatusOr<pb::InputHistory> history = ReadOwnHistory(job);
  if (absl::IsNotFound(history.status()) || absl::IsDataLoss(history.status())) {
    NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> files, FilesOf(input.train()));
    NJ_ASSIGN_OR_RETURN(pb::TrainedNight night, FingerprintFiles(files));
    night.set_job(job.id());
    night.set_listing(record.input_digest());
    night.set_settings(
        DigestSettings({record.options().begin(), record.options().end()}, job.init_job()));
    // Its parent is of that release too, and has no history to go before this night.
    *history.emplace().add_nights() = std::move(night);
    NJ_RETURN_IF_ERROR(WriteInputHistory(*history, job));
  }
  NJ_RETURN_IF_ERROR(history.status());
  job.mutable_inputs()->set_history_checksum(ChecksumOf(*history));
  return absl::OkStatus();
}

absl::StatusOr<RepeatedFiles> CompleteOldNight(const pb::JobSpec& job, const pb::InputPlan& input,
                                               NightList earlier, pb::TrainedNight& tonight) {
  RepeatedFiles repeated;
  if (tonight.old_stride() != 0) return repeated;  // That release's master got so far.
  NJ_ASSIGN_OR_RETURN(std::vector<BlobInfo> files, FilesOf(input.train()));
  const InputSurvey train = SurveyOfFiles(job.input(), std::move(files));
  NJ_ASSIGN_OR_RETURN(const pb::TrainedNight stored, FingerprintFiles(train.files));
  tonight.MergeFrom(stored);
  if (!tonight.accepts_overlap()) {
    if (!earlier.empty() && earlier.back()->job().empty()) earlier.pop_back();  // Its own sample.
    NJ_ASSIGN_OR_RETURN(const KnownFiles known, FindKnownFiles(earlier, train));
    if (known.any()) repeated.overlap = DescribeOverlap(job.init(), train.files, known);
  }
  if (tonight.accepts_copies()) return repeated;
  NJ_ASSIGN_OR_RETURN(const auto copy, FindCopy(stored, train));
  if (copy) repeated.copies = {train.files[copy->first], train.files[copy->second]};
  return repeated;
}

NightList EntriesOfNight(const pb::InputHistory& history, int index) {
  NightList entries{&history.nights(index)};
  if (index > 0 && history.nights(index - 1).job().empty()) {
    entries.push_back(&history.nights(index - 1));
  }
  return entries;
}

bool IsCorrectionOfOldNight(const NightList& entries, const KnownFiles& known,
                            const InputSurvey& input) {
  const size_t files = input.files.size();
  if (std::cmp_not_equal(entries[0]->old_ends_size(), files)) return false;
  // Of very many files only a sample is known, so there one match is enough.
  if (entries.size() > 1) return known.any();
  return known.some.size() == files && !HasOutgrownOldNight(input, *entries[0]);
}

void DropSample(pb::TrainedNight& night) {
  night.clear_old_sketch();
  night.clear_old_run_sketch();
}

void DropFileLists(pb::TrainedNight& night) {
  night.clear_old_ends();
  night.clear_old_starts();
  night.clear_old_middles();
  night.clear_old_trailers();
  night.clear_old_heads();
  night.clear_old_bodies();
  night.clear_old_rows();
}

}  // namespace nightjar::upgrade
