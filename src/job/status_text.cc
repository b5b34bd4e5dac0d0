#include "job/status_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <nlohmann/json.hpp>

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kListedProcesses = 20;
constexpr int kListedReplacements = 5;

std::string Lower(const std::string& name) { return absl::AsciiStrToLower(name); }

std::string Span(double seconds) {
  const int64_t whole = std::lround(std::min(seconds, 1e9));
  if (whole < 60) return absl::StrCat(whole, "s");
  if (whole < 3600) return absl::StrFormat("%dm%02ds", whole / 60, whole % 60);
  return absl::StrFormat("%dh%02dm", whole / 3600, whole / 60 % 60);
}

// Over about the last tenth of the rows, since the mean over all of them hides how it goes now.
double RecentLoss(const pb::JobStatus& status) {
  pb::Sample since;
  for (const pb::Sample& sample : status.history()) {
    if (sample.rows() <= status.rows_trained() / 10 * 9) since = sample;
  }
  const uint64_t rows = status.rows_trained() - since.rows();
  return rows == 0 ? 0 : (status.loss_sum() - since.loss_sum()) / static_cast<double>(rows);
}

uint64_t LowestClock(const pb::ProcessStatus& task) {
  return task.clocks().empty() ? 0 : std::ranges::min(task.clocks());
}

std::string Place(const pb::ProcessStatus& process) {
  const std::string attempt = absl::StrCat("attempt ", process.attempt());
  if (process.pid() == 0) return attempt + ", no process";
  return absl::StrCat(attempt, " on ", process.host(), ", pid ", process.pid());
}

// `describe` gives what follows a process's place.
void AppendProcesses(std::string& text, const char* role, std::vector<pb::ProcessStatus> processes,
                     std::string (*describe)(const pb::ProcessStatus&)) {
  const int hidden = static_cast<int>(processes.size()) - kListedProcesses;
  if (hidden > 0) {
    std::ranges::stable_sort(processes, {}, [](const pb::ProcessStatus& process) {
      return std::tuple(process.finished(), process.pid() != 0, LowestClock(process));
    });
    processes.resize(kListedProcesses);
  }
  for (const pb::ProcessStatus& process : processes) {
    absl::StrAppendFormat(&text, "%-6s %4d  %s%s\n", role, process.id(), Place(process),
                          describe(process));
  }
  if (hidden > 0) absl::StrAppendFormat(&text, "and %d more, which --json lists\n", hidden);
}

Json ProcessJson(const pb::ProcessStatus& process, Json json) {
  json["attempt"] = process.attempt();
  json["host"] = process.host();
  json["pid"] = process.pid() == 0 ? Json() : Json(process.pid());
  return json;
}

Json ShardJson(const pb::ShardStatus& shard) {
  return {{"id", shard.id()},
          {"epoch", shard.epoch()},
          {"primary", shard.has_primary() ? Json(shard.primary()) : Json()},
          {"in_sync", shard.in_sync()},
          {"joining", shard.joining()},
          {"serving", shard.serving()},
          {"parked_reads", shard.parked_reads()}};
}

Json ReplacementJson(const pb::Replacement& replacement) {
  return {{"seconds", replacement.seconds()},
          {"role", Lower(pb::ProcessId::Role_Name(replacement.process().role()))},
          {"id", replacement.process().id()},
          {"attempt", replacement.process().attempt()},
          {"host", replacement.host()},
          {"cause", Lower(pb::Replacement::Cause_Name(replacement.cause()))},
          {"detail", replacement.detail()}};
}

}  // namespace

std::string StateName(pb::JobStatus::State state) {
  return Lower(pb::JobStatus::State_Name(state));
}

std::string Abbreviate(double count) {
  if (count >= 1e9) return absl::StrFormat("%.2fG", count / 1e9);
  if (count >= 1e6) return absl::StrFormat("%.2fM", count / 1e6);
  return count >= 1e4 ? absl::StrFormat("%.0fk", count / 1e3) : absl::StrFormat("%.0f", count);
}

std::string ProgressLine(const pb::JobStatus& status) {
  std::string line = absl::StrFormat("%s %3.0f%%  %s rows", StateName(status.state()),
                                     std::floor(status.progress() * 100),
                                     Abbreviate(static_cast<double>(status.rows_trained())));
  const bool running = status.state() == pb::JobStatus::RUNNING;
  if (running) absl::StrAppend(&line, "  ", Abbreviate(status.rows_per_second()), " rows/s");
  if (status.loss_sum() != 0) absl::StrAppendFormat(&line, "  loss %.5f", RecentLoss(status));
  if (running && status.has_seconds_left()) {
    absl::StrAppend(&line, "  ", Span(status.seconds_left()), " left");
  }
  if (!status.explanation().empty()) absl::StrAppend(&line, "  ", status.explanation());
  return line;
}

std::string StatusText(const pb::JobStatus& status) {
  std::string text = absl::StrFormat(
      "%s\n%s in; %d rows skipped, %d shards degraded, %d attempts replaced, longest stall %.1fs\n"
      "\nmaster       %s\n",
      ProgressLine(status), Span(status.seconds()), status.rows_skipped(), status.degraded_shards(),
      status.attempts_replaced(), status.longest_stall_seconds(), Place(status.master()));
  AppendProcesses(text, "server", {status.servers().begin(), status.servers().end()},
                  [](const pb::ProcessStatus&) { return std::string(); });
  AppendProcesses(text, "task", {status.tasks().begin(), status.tasks().end()},
                  [](const pb::ProcessStatus& task) {
                    return absl::StrCat(", clock ", LowestClock(task),
                                        task.finished() ? ", finished" : "");
                  });
  const int first = std::max(0, status.timeline_size() - kListedReplacements);
  for (int i = first; i < status.timeline_size(); ++i) {
    const pb::Replacement& old = status.timeline(i);
    absl::StrAppendFormat(&text, "%sat %s: replaced %s %d, attempt %d (%s) %s\n",
                          i == first ? "\n" : "", Span(old.seconds()),
                          Lower(pb::ProcessId::Role_Name(old.process().role())), old.process().id(),
                          old.process().attempt(), Lower(pb::Replacement::Cause_Name(old.cause())),
                          old.detail());
  }
  return text;
}

std::string StatusJson(const pb::JobStatus& status) {
  Json servers = Json::array(), tasks = Json::array(), shards = Json::array();
  Json timeline = Json::array(), causes = Json::object();
  for (const pb::ProcessStatus& server : status.servers()) {
    Json& json = servers.emplace_back(ProcessJson(server, {{"id", server.id()}}));
    json["state_dir"] = server.state_dir();
    json["queued_bytes"] = server.queued_bytes();
  }
  for (const pb::ProcessStatus& task : status.tasks()) {
    Json& json = tasks.emplace_back(ProcessJson(task, {{"id", task.id()}}));
    json["finished"] = task.finished();
    json["clocks"] = task.clocks();
    json["steps"] = task.steps();
    json["waiting"] = task.waiting();
  }
  for (const pb::ShardStatus& shard : status.shards()) shards.push_back(ShardJson(shard));
  for (const pb::Replacement& old : status.timeline()) timeline.push_back(ReplacementJson(old));
  for (int cause = 0; cause < status.replaced_by_cause_size(); ++cause) {
    causes[Lower(pb::Replacement::Cause_Name(cause))] = status.replaced_by_cause(cause);
  }
  const Json json = {
      {"state", StateName(status.state())},
      {"rows_trained", status.rows_trained()},
      {"degraded_shards", status.degraded_shards()},
      {"explanation", status.explanation()},
      {"progress", status.progress()},
      {"rows_skipped", status.rows_skipped()},
      {"rows_per_second", status.rows_per_second()},
      {"loss", RecentLoss(status)},
      {"seconds", status.seconds()},
      {"seconds_left", status.has_seconds_left() ? Json(status.seconds_left()) : Json()},
      {"cpu_seconds", status.cpu_seconds()},
      {"longest_stall_seconds", status.longest_stall_seconds()},
      {"attempts_replaced", status.attempts_replaced()},
      {"replaced_by_cause", causes},
      {"master", ProcessJson(status.master(), Json::object())},
      {"servers", servers},
      {"tasks", tasks},
      {"shards", shards},
      {"timeline", timeline},
      {"damaged", status.damaged()}};
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace nightjar
