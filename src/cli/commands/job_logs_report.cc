#include "cli/commands/job_logs_report.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>

#include <cstring>
#include <iostream>

#include "cli/submit/cluster_lists.h"
#include "cli/submit/gather_logs.h"
#include "cluster/records/job_records.h"
#include "cluster/records/names.h"
#include "cluster/status/status_text.h"
#include "cluster/store/job_logs.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

constexpr uint32_t kLogTailBytes = 16 << 10;

// A worker may have printed anything, and must not steer the reader's terminal.
void PrintInert(std::string text) {
  std::ranges::replace_if(
      text, [](char c) { return absl::ascii_iscntrl(c) && c != '\n' && c != '\t'; }, '?');
  std::cout << text << (text.ends_with('\n') ? "" : "\n");
}

// False if the cluster does not list the job.
absl::StatusOr<bool> PrintJobHeading(const ClusterView& view, const std::string& job) {
  NJ_ASSIGN_OR_RETURN(const auto jobs, ListJobs(view, /*ended=*/true));
  for (const auto& listed : jobs) {
    if (listed["job"] != job) continue;
    const auto field = [&](const char* name) { return listed.value(name, std::string()); };
    PrintInert(absl::StrCat("job ", job, " of ", field("owner"), " (", field("out"),
                            "): ", field("state"), field("explanation").empty() ? "" : ": ",
                            field("explanation")));
    return true;
  }
  return false;
}

// A master's log is lost with its machine, but the store has what it replaced.
absl::Status PrintSavedReplacements(const ClusterView& view, const std::string& job) {
  NJ_ASSIGN_OR_RETURN(const MasterLog master, view.store().ReadMaster(job));
  NJ_ASSIGN_OR_RETURN(const std::optional<pb::MasterState> saved, master.State());
  if (!saved) return absl::OkStatus();
  for (const pb::Replacement& old : ReplacedAndLost(saved->summary())) {
    PrintInert(DescribeReplacement(old));
  }
  return absl::OkStatus();
}

// Masters first, and worker-9 before worker-10.
void PrintProcessLogs(const std::vector<pb::AgentLogs>& answers) {
  std::vector<std::pair<const pb::ProcessLog*, std::string>> logs;
  for (const pb::AgentLogs& answer : answers) {
    for (const pb::ProcessLog& log : answer.logs()) logs.emplace_back(&log, answer.agent());
  }
  std::ranges::sort(logs, [](const auto& a, const auto& b) {
    return strverscmp(a.first->name().c_str(), b.first->name().c_str()) < 0;
  });
  for (const auto& [log, agent] : logs) {
    PrintInert(absl::StrCat("\n==> ", log->name(), agent.empty() ? "" : " on ", agent,
                            IsMasterLog(*log) ? ": decisions" : "", " <=="));
    if (log->bytes_left_out() > 0) {
      std::cout << "(without its first " << log->bytes_left_out() << " bytes)\n";
    }
    PrintInert(log->text());
  }
}

}  // namespace

absl::Status PrintJobLogs(const ClusterView& view, const std::string& state, std::string job,
                          const std::string& process) {
  if (job.empty()) {
    NJ_ASSIGN_OR_RETURN(const pb::CurrentJob current, view.Current());
    if (const JobsByRank running = RunningJobs(current); running.size() > 1) {
      return absl::FailedPreconditionError("several jobs run, so name one: " + JoinIds(running));
    }
    job = LatestJob(current).job();
  }
  if (!process.empty() && !IsPlainName(process)) {
    return absl::InvalidArgumentError("--process must be like master, worker-3 or server-0.2");
  }
  NJ_ASSIGN_OR_RETURN(const bool listed, PrintJobHeading(view, job));
  GatheredLogs logs;
  if (IsJobId(job)) {  // Otherwise it never left the queue.
    NJ_RETURN_IF_ERROR(PrintSavedReplacements(view, job));
    pb::LogQuery query;
    query.set_job(job);
    query.set_process(process);
    query.set_tail_bytes(process.empty() ? kLogTailBytes : UINT32_MAX);
    if (state.empty()) {
      NJ_ASSIGN_OR_RETURN(logs, GatherLogs(view.store(), query));
    } else {
      logs.answers.push_back(ReadJobLogs(StateFolder(state), query));
    }
  }
  // The agents hide them too, but only those that have run the job since they last started.
  NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> stored, view.store().ReadCurrent());
  for (const pb::CurrentJob& record : JobRecords(stored.record)) {
    ImportLogins(view.store().secret(), record.logins());
  }
  for (pb::AgentLogs& answer : logs.answers) {
    for (pb::ProcessLog& log : *answer.mutable_logs()) log.set_text(HidePasswords(log.text()));
  }
  PrintProcessLogs(logs.answers);
  if (!logs.silent.empty()) {
    std::cerr << "These agents did not answer: " << absl::StrJoin(logs.silent, ", ") << ".\n";
  }
  const auto has_logs = [](const pb::AgentLogs& answer) { return !answer.logs().empty(); };
  if (std::ranges::any_of(logs.answers, has_logs)) return absl::OkStatus();
  if (!listed) {
    return absl::NotFoundError(
        absl::StrCat("there is no job ", job, "; `nightjar jobs --all` lists them"));
  }
  std::cerr << (IsJobId(job) ? "No machine that answers has such a log.\n"
                             : "It has not started, so it has no logs.\n");
  return absl::OkStatus();
}

}  // namespace nightjar
