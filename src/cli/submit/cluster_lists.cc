#include "cli/submit/cluster_lists.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <iostream>
#include <map>
#include <set>

#include "cli/submit/other_releases.h"
#include "cli/submit/queue_place.h"
#include "cli/submit/roster.h"
#include "cluster/records/earlier_jobs.h"
#include "cluster/sharing/loans.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

using Listing = nlohmann::ordered_json;

Listing TimeOrNull(int64_t unix_ms) {
  if (unix_ms == 0) return nullptr;
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
}

Listing ListedJob(const pb::PastJob& job) {
  return {{"job", job.job()},
          {"state", job.state()},
          {"owner", job.owner()},
          {"priority", job.priority()},
          {"since", TimeOrNull(job.since_unix_ms())},
          {"deadline", TimeOrNull(job.deadline_unix_ms())},
          {"out", PublicUrl(job.out())},
          {"explanation", job.explanation()}};
}

// The latest first.
absl::StatusOr<std::vector<pb::PastJob>> EndedJobs(const ClusterView& view,
                                                   const pb::CurrentJob& current,
                                                   const std::vector<QueuedTicket>& queue) {
  std::map<std::pair<int64_t, std::string>, pb::PastJob, std::greater<>> by_start;
  const auto add = [&](const pb::PastJob& job) {
    by_start[{job.since_unix_ms(), job.job()}] = job;
  };
  for (const QueuedTicket& queued : queue) {
    if (!queued.waits()) add(DescribeLapsed(queued.ticket));
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<pb::PastJob> history, view.store().history().Read());
  for (const pb::PastJob& job : history) {
    if (FindJobRecord(current, job.job()) == nullptr) add(job);
  }
  for (const pb::CurrentJob& job : JobRecords(current)) {
    if (!job.ended()) continue;
    NJ_ASSIGN_OR_RETURN(const pb::PastJob past, view.Summarize(job));
    add(past);
  }
  std::vector<pb::PastJob> jobs;
  jobs.reserve(by_start.size());
  for (auto& [start, job] : by_start) jobs.push_back(std::move(job));
  return jobs;
}

std::string CellText(const Listing& value) {
  if (value.is_array()) return absl::StrJoin(value.get<std::vector<std::string>>(), ",");
  if (value.is_null() || value == "") return "-";
  std::string text = value.is_string() ? value.get<std::string>() : value.dump();
  std::ranges::replace_if(text, absl::ascii_iscntrl, '?');  // Another user chose it.
  return text;
}

}  // namespace

absl::StatusOr<Listing> ListJobs(const ClusterView& view, bool ended) {
  NJ_ASSIGN_OR_RETURN(const Stored<pb::CurrentJob> stored, view.store().ReadCurrent());
  const pb::CurrentJob& current = stored.record;
  Listing list = Listing::array();
  const auto add = [&](pb::PastJob job, const std::string& explanation) {
    job.set_explanation(explanation);
    list.push_back(ListedJob(job));
  };
  for (const JobsByRank& jobs : {RunningJobs(current), SuspendedJobs(current)}) {
    for (const pb::CurrentJob* job : jobs) {
      add(PastJobOf(*job, job->job(), job->suspended() ? "suspended" : "running"),
          WhyJobWaits(current, *job));
    }
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<QueuedTicket> queue, view.store().queue().Read());
  std::set<std::string> commands;
  for (const QueuedTicket& queued : queue) {
    if (!queued.waits() || !commands.insert(queued.ticket.command()).second) continue;
    const pb::Ticket& ticket = queued.ticket;
    add(PastJobOf(ticket, ticket.command(), "waiting"), ticket.waits_for().empty()
                                                            ? "its command is planning it"
                                                            : "it waits for " + ticket.waits_for());
  }
  if (!ended) return list;
  NJ_ASSIGN_OR_RETURN(const std::vector<pb::PastJob> jobs, EndedJobs(view, current, queue));
  for (const pb::PastJob& job : jobs) {
    const pb::CurrentJob* record = FindJobRecord(current, job.job());
    list.push_back(ListedJob(job));
    list.back()["resumable"] = record != nullptr && NeedsReplicas(*record) &&
                               !view.store().HasFoundStoreOutdated(job.job()).value_or(false);
  }
  return list;
}

absl::StatusOr<Listing> ListAgents(const ClusterView& view) {
  NJ_ASSIGN_OR_RETURN(const Roster live, ReadRoster(view.store()));
  if (!live.unreachable.empty())
    std::cerr << "Nobody knows the agents: " << live.unreachable << ".\n";
  if (live.strangers > 0) {
    const std::string strangers = absl::StrCat(live.strangers, " agents have another secret");
    if (live.ours.empty()) return absl::UnauthenticatedError("all " + strangers);
    std::cerr << strangers << ", and are not listed.\n";
  }
  NJ_ASSIGN_OR_RETURN(const std::string others, NameAgentsOfOtherReleases(view.store()));
  if (!others.empty()) std::cerr << "Not all are listed, since " << others << ".\n";
  // The agents are worth listing even if the jobs cannot be read.
  const pb::CurrentJob current = view.Current().value_or(pb::CurrentJob());
  Listing list = Listing::array();
  for (const pb::AgentRecord& agent : live.ours) {
    const pb::AgentReport& machine = agent.machine();
    const pb::CurrentJob* borrower = BorrowerOf(current, machine.name());
    Listing roles = Listing::array();
    if (agent.runs_master()) roles.push_back("master");
    if (machine.runs_servers()) roles.push_back("server");
    if (machine.runs_workers()) roles.push_back("worker");
    list.push_back({{"name", machine.name()},
                    {"host", machine.host()},
                    {"state", machine.draining() ? "draining" : "ready"},
                    {"job", borrower != nullptr ? Listing(borrower->job()) : Listing()},
                    {"domain", machine.domain()},
                    {"roles", roles},
                    {"has_program", agent.has_program()},
                    {"allows_code", agent.allows_code()},
                    {"cores", machine.cores()},
                    {"memory_bytes", machine.memory_bytes()},
                    {"disk_bytes", machine.disk_bytes()}});
  }
  return list;
}

std::string FormatColumns(const Listing& list, const std::vector<std::string>& names) {
  std::vector<std::string> lines(list.size() + 1);
  for (const std::string& name : names) {
    const size_t width = std::ranges::max(lines, {}, &std::string::size).size();
    for (size_t i = 0; i < lines.size(); ++i) {
      if (width > 0) lines[i].resize(width + 2, ' ');
      lines[i] +=
          i == 0 ? absl::AsciiStrToUpper(name) : CellText(list[i - 1].value(name, Listing()));
    }
  }
  return absl::StrJoin(lines, "\n") + "\n";
}

}  // namespace nightjar
