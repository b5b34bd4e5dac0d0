#include "cluster/store/record_upgrade.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include "io/blob/final_slash.h"
#include "io/os/logins.h"
#include "job/schema_upgrade.h"

namespace nightjar {
namespace {

void UpgradeOptions(google::protobuf::Map<std::string, std::string>& options) {
  options.erase("relay-group");  // An option of 0.2.0, which never changed a job's result.
  // Release 0.1.0 stored URLs with their logins.
  for (const char* name : {"data", "eval", "init", "out"}) {
    const auto option = options.find(name);
    if (option == options.end()) continue;
    std::vector<std::string> urls = absl::StrSplit(option->second, ' ');
    for (std::string& url : urls) url = WithoutLogin(url);
    option->second = absl::StrJoin(urls, " ");
  }
}

// A click job from before 0.3.0 kept no level sample of the rows that it has trained, so it reads
// them again at its end.
void SupplyLevelSample(pb::JobSpec& job) {
  const bool clicks = job.model() == pb::JobSpec::LR || job.model() == pb::JobSpec::FM;
  if (!clicks || job.latest_level() || job.has_level_sample()) return;
  job.mutable_level_sample()->set_rows(65536);
  job.mutable_level_sample()->set_reread(true);
}

// Earlier releases stored --out as the user had spelt it.
void RespellOut(pb::CurrentJob& job) { job.set_out(WithoutFinalSlash(WithoutLogin(job.out()))); }

// A job that has not ended has no success to report yet. Records up to 0.4.0 lack the flag.
void MarkUnreported(pb::CurrentJob& job) {
  if (!job.ended() && !job.succeeded()) job.set_unreported(true);
}

}  // namespace

void UpgradeJobRecord(pb::JobRecord& record) {
  UpgradeOptions(*record.mutable_options());
  pb::JobSpec& job = *record.mutable_spec();
  if (!job.has_input()) return;
  UpgradeInputSpec(*job.mutable_input());
  SupplyLevelSample(job);
}

absl::Status UpgradeCurrentJob(const JobStore& store, pb::CurrentJob& current) {
  if (current.out().empty()) {  // Release 0.1.0 had it only in the job's spec.
    const absl::StatusOr<pb::JobRecord> record = store.ReadJob(current.job());
    if (absl::IsUnavailable(record.status())) return record.status();
    if (record.ok()) current.set_out(record->spec().out());
  }
  RespellOut(current);
  MarkUnreported(current);
  for (pb::CurrentJob& earlier : *current.mutable_earlier()) {
    RespellOut(earlier);
    MarkUnreported(earlier);
    if (!earlier.has_suspended()) earlier.set_suspended(true);  // Up to 0.3.0, only one job ran.
  }
  return absl::OkStatus();
}

}  // namespace nightjar
