#include "cluster/status/status_text.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <cmath>
#include <span>

#include "cluster/status/output_status.h"
#include "core/protocol/save_points.h"
#include "core/protocol/trained_weight.h"

namespace nightjar {
namespace {

constexpr int kListedProcesses = 20;
constexpr size_t kListedReplacements = 5;
constexpr int kListedShards = 6;

std::string Span(double seconds) {
  const int64_t whole = std::lround(std::min(seconds, 1e9));
  if (whole < 60) return absl::StrCat(whole, "s");
  if (whole < 3600) return absl::StrFormat("%dm%02ds", whole / 60, whole % 60);
  return absl::StrFormat("%dh%02dm", whole / 3600, whole / 60 % 60);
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

}  // namespace

std::string StateName(pb::JobStatus::State state) {
  return absl::AsciiStrToLower(pb::JobStatus::State_Name(state));
}

std::string StateName(const pb::JobStatus& status) {
  const bool is_resized =
      status.state() == pb::JobStatus::FAILED && status.continuation().resizes();
  return is_resized ? "resized" : StateName(status.state());
}

std::string RoleName(const pb::ProcessId& process) {
  return absl::AsciiStrToLower(pb::ProcessId::Role_Name(process.role()));
}

std::string CauseName(int cause) {
  return absl::AsciiStrToLower(pb::Replacement::Cause_Name(cause));
}

std::vector<pb::Replacement> ReplacedAndLost(const pb::JobStatus& status) {
  std::vector<pb::Replacement> all;
  std::ranges::merge(status.timeline(), status.lost_masters(), std::back_inserter(all), {},
                     &pb::Replacement::seconds, &pb::Replacement::seconds);
  return all;
}

std::string DescribeReplacement(const pb::Replacement& old) {
  const pb::ProcessId& process = old.process();
  const std::string what =
      process.role() == pb::ProcessId::MASTER
          ? absl::StrFormat("lost the master on %s, attempt %d:", old.host(), process.attempt())
          : absl::StrFormat("replaced %s %d, attempt %d (%s)", RoleName(process), process.id(),
                            process.attempt(), CauseName(old.cause()));
  return absl::StrCat("at ", Span(old.seconds()), ": ", what, " ", old.detail());
}

double RecentLoss(const pb::JobStatus& status) {
  pb::Sample since;
  for (const pb::Sample& sample : status.history()) {
    if (sample.weight() > 0 && sample.rows() <= status.rows_trained() / 10 * 9) since = sample;
  }
  const double weight = TrainedWeight(status) - since.weight();
  const double mean = weight > 0 ? (status.loss_sum() - since.loss_sum()) / weight : 0;
  return status.squared_loss() ? std::sqrt(std::max(mean, 0.0)) : mean;
}

uint64_t DamagedLines(const pb::JobStatus& status) {
  return status.has_damaged_lines() ? status.damaged_lines() : status.rows_skipped();
}

const pb::SavePoint* UsableSavePoint(const pb::JobStatus& status) {
  return status.state() == pb::JobStatus::SUCCEEDED ? nullptr : NewestSavePoint(status);
}

double UnsavedSeconds(const pb::JobStatus& status) {
  const pb::SavePoint* newest = NewestSavePoint(status);
  return std::max(status.seconds() - (newest != nullptr ? newest->seconds() : 0), 0.0);
}

std::string Abbreviate(double count) {
  if (count >= 1e9) return absl::StrFormat("%.2fG", count / 1e9);
  if (count >= 1e6) return absl::StrFormat("%.2fM", count / 1e6);
  return count >= 1e4 ? absl::StrFormat("%.0fk", count / 1e3) : absl::StrFormat("%.0f", count);
}

std::string ProgressLine(const pb::JobStatus& status) {
  if (status.state() <= pb::JobStatus::RUNNING && status.rows_trained() == 0 &&
      status.progress() == 0) {
    const std::string& why = status.explanation();
    return absl::StrCat(StateName(status), ": ",
                        why.empty() ? "the first rows have yet to be counted" : why);
  }
  std::string line =
      absl::StrFormat("%s %3.0f%%  %s rows", StateName(status), std::floor(status.progress() * 100),
                      Abbreviate(static_cast<double>(status.rows_trained())));
  const bool running = status.state() == pb::JobStatus::RUNNING;
  if (running && (status.rows_per_second() > 0 || !status.explanation().empty()))
    absl::StrAppend(&line, "  ", Abbreviate(status.rows_per_second()), " rows/s");
  if (status.loss_sum() != 0) absl::StrAppendFormat(&line, "  loss %.5f", RecentLoss(status));
  if (running && status.has_seconds_left()) {
    absl::StrAppend(&line, "  ", Span(status.seconds_left()), " left");
  }
  if (!status.explanation().empty()) absl::StrAppend(&line, "  ", status.explanation());
  return line;
}

std::string StatusText(const pb::JobStatus& status, const std::string& page_url) {
  std::string text = absl::StrFormat(
      "%s\n%s in; %d rows skipped, %d shards degraded, %d attempts replaced, longest stall %.1fs\n",
      ProgressLine(status), Span(status.seconds()), DamagedLines(status), status.degraded_shards(),
      status.attempts_replaced(), status.longest_stall_seconds());
  for (const auto& [label, rows, mean, loss] : OutputsIn(status)) {
    absl::StrAppendFormat(&text, "label %s: loss %.5g and mean %.4g on %d rows\n", label, loss,
                          mean, rows);
  }
  if (const pb::SavePoint* newest = UsableSavePoint(status)) {
    absl::StrAppendFormat(&text, "Save point %d is %s old, and has %s rows\n", newest->number(),
                          Span(UnsavedSeconds(status)),
                          Abbreviate(static_cast<double>(newest->rows())));
  }
  if (!status.save_point_failure().empty() && status.state() == pb::JobStatus::RUNNING) {
    absl::StrAppend(&text, "The last try at a save point failed: ", status.save_point_failure(),
                    "\n");
  }
  if (status.has_resize() && status.state() <= pb::JobStatus::RUNNING) {
    const std::string& obstacle = status.resize().obstacle();
    absl::StrAppendFormat(&text, "It is to be resized from %d to %d servers%s%s\n",
                          status.shards_size(), status.resize().servers(),
                          obstacle.empty() ? "" : ", but ", obstacle);
  }
  if (status.has_pace_setter()) {
    const pb::PaceSetter& setter = status.pace_setter();
    absl::StrAppendFormat(&text, "%s %d on %s sets the pace: %s\n", RoleName(setter.process()),
                          setter.process().id(), setter.host(), setter.detail());
  }
  for (int i = 0; i < std::min(status.short_shards_size(), kListedShards); ++i) {
    absl::StrAppend(&text, status.short_shards(i), "\n");
  }
  if (!page_url.empty()) absl::StrAppend(&text, "Watch it at ", page_url, "\n");
  absl::StrAppend(&text, "\nmaster       ", Place(status.master()), "\n");
  AppendProcesses(text, "server", {status.servers().begin(), status.servers().end()},
                  [](const pb::ProcessStatus&) { return std::string(); });
  AppendProcesses(text, "task", {status.tasks().begin(), status.tasks().end()},
                  [](const pb::ProcessStatus& task) {
                    if (task.joining()) return std::string(", joining");
                    return absl::StrCat(", clock ", LowestClock(task),
                                        task.finished()  ? ", finished"
                                        : task.leaving() ? ", leaving"
                                                         : "");
                  });
  const std::vector<pb::Replacement> timeline = ReplacedAndLost(status);
  const size_t listed = std::min(timeline.size(), kListedReplacements);
  if (listed > 0) text += '\n';
  for (const pb::Replacement& old : std::span(timeline).last(listed)) {
    absl::StrAppend(&text, DescribeReplacement(old), "\n");
  }
  return text;
}

}  // namespace nightjar
