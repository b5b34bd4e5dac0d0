#include "submit/cluster_lists.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <absl/time/time.h>

#include <iostream>
#include <set>

#include "model_io/manifest.h"
#include "status/status_text.h"
#include "store/earlier_jobs.h"

namespace nightjar {
namespace {

using Listing = nlohmann::ordered_json;

Listing TimeOrNull(int64_t unix_ms) {
  if (unix_ms == 0) return nullptr;
  return absl::FormatTime("%Y-%m-%dT%H:%M:%SZ", absl::FromUnixMillis(unix_ms), absl::UTCTimeZone());
}

// `job` is a ticket or a job's record.
Listing ListedJob(const std::string& id, const std::string& state, const auto& job) {
  return {{"job", id},
          {"state", state},
          {"owner", job.owner()},
          {"since", TimeOrNull(job.since_unix_ms())},
          {"deadline", TimeOrNull(job.deadline_unix_ms())},
          {"out", PublicUrl(job.out())}};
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
  if (stored.exists() && !current.ended()) {
    list.push_back(ListedJob(current.job(), "running", current));
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<QueuedTicket> queue, view.store().queue().Read());
  std::set<std::string> commands;
  for (const QueuedTicket& queued : queue) {
    if (!queued.waits() || !commands.insert(queued.ticket.command()).second) continue;
    list.push_back(ListedJob(queued.ticket.command(), "waiting", queued.ticket));
  }
  if (!ended) return list;
  std::vector<pb::CurrentJob> jobs(current.earlier().begin(), current.earlier().end());
  if (current.ended()) jobs.insert(jobs.begin(), current);
  for (const pb::CurrentJob& job : jobs) {
    NJ_ASSIGN_OR_RETURN(const pb::JobStatus outcome, view.Outcome(job));
    list.push_back(ListedJob(job.job(), StateName(outcome.state()), job));
    list.back()["resumable"] = NeedsCopies(job);
  }
  return list;
}

absl::StatusOr<Listing> ListAgents(const ClusterView& view) {
  NJ_ASSIGN_OR_RETURN(const LiveAgentList live, view.store().LiveAgents());
  if (live.strangers > 0) {
    const std::string strangers = absl::StrCat(live.strangers, " agents have another secret");
    if (live.ours.empty()) return absl::UnauthenticatedError("all " + strangers);
    std::cerr << strangers << ", and are not listed.\n";
  }
  Listing list = Listing::array();
  for (const pb::AgentRecord& agent : live.ours) {
    const pb::AgentReport& machine = agent.machine();
    Listing roles = Listing::array();
    if (agent.runs_master()) roles.push_back("master");
    if (machine.runs_servers()) roles.push_back("server");
    if (machine.runs_workers()) roles.push_back("worker");
    list.push_back({{"name", machine.name()},
                    {"host", machine.host()},
                    {"state", machine.draining() ? "draining" : "ready"},
                    {"domain", machine.domain()},
                    {"roles", roles},
                    {"has_program", agent.has_program()},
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
