#include "cluster/status/status_json.h"

#include <absl/strings/ascii.h>

#include <cmath>
#include <nlohmann/json.hpp>

#include "cluster/records/job_records.h"
#include "cluster/status/output_status.h"
#include "cluster/status/status_text.h"
#include "cluster/status/times.h"
#include "core/protocol/save_points.h"
#include "core/protocol/step_times.h"

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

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
          {"shortage", shard.shortage()},
          {"serving", shard.serving()},
          {"parked_reads", shard.parked_reads()},
          {"commit_wait_ms", shard.commit_wait_ms()},
          {"keys_per_second", shard.keys_per_second()}};
}

Json ReplacementJson(const pb::Replacement& replacement) {
  return {{"seconds", replacement.seconds()}, {"role", RoleName(replacement.process())},
          {"id", replacement.process().id()}, {"attempt", replacement.process().attempt()},
          {"host", replacement.host()},       {"cause", CauseName(replacement.cause())},
          {"detail", replacement.detail()}};
}

Json ReplacementsJson(const pb::JobStatus& status) {
  Json timeline = Json::array();
  for (const pb::Replacement& old : status.timeline()) timeline.push_back(ReplacementJson(old));
  return timeline;
}

Json LostMastersJson(const pb::JobStatus& status) {
  Json masters = Json::array();
  for (const pb::Replacement& lost : status.lost_masters()) {
    masters.emplace_back(ReplacementJson(lost))["cause"] = "lost";
  }
  return masters;
}

Json PaceSetterJson(const pb::JobStatus& status) {
  if (!status.has_pace_setter()) return {};
  const pb::PaceSetter& setter = status.pace_setter();
  return {{"role", RoleName(setter.process())},
          {"id", setter.process().id()},
          {"host", setter.host()},
          {"detail", setter.detail()}};
}

Json SavePointJson(const pb::SavePoint* save_point) {
  if (save_point == nullptr) return {};
  return {{"number", save_point->number()},
          {"job", save_point->job()},
          {"seconds", save_point->seconds()},
          {"rows", save_point->rows()},
          {"bytes", save_point->bytes()}};
}

Json ResizeJson(const pb::JobStatus& status) {
  if (!status.has_resize() || status.state() > pb::JobStatus::RUNNING) return {};
  return {{"servers", status.resize().servers()}, {"obstacle", status.resize().obstacle()}};
}

Json ResizedJson(const pb::Continuation& continuation) {
  if (!continuation.resizes()) return {};
  const pb::SavePoint& base = *NewestSavePoint(continuation);
  return {{"from", ServersBefore(base)}, {"to", ServersAfter(base)}};
}

Json StepTimesJson(const pb::JobStatus& status) {
  Json buckets = Json::array();
  for (int bucket = 0; bucket < status.step_times_size(); ++bucket) {
    if (status.step_times(bucket) == 0) continue;
    buckets.push_back(
        {{"up_to_seconds", StepTimeBoundSeconds(bucket)}, {"steps", status.step_times(bucket)}});
  }
  return buckets;
}

Json CommonJson(const pb::JobStatus& status, bool continues) {
  Json servers = Json::array(), tasks = Json::array(), shards = Json::array();
  Json causes = Json::object();
  for (const pb::ProcessStatus& server : status.servers()) {
    Json& json = servers.emplace_back(ProcessJson(server, {{"id", server.id()}}));
    json["state_dir"] = server.state_dir();
    json["queued_bytes"] = server.queued_bytes();
  }
  for (const pb::ProcessStatus& task : status.tasks()) {
    Json& json = tasks.emplace_back(ProcessJson(task, {{"id", task.id()}}));
    json["finished"] = task.finished();
    json["joining"] = task.joining();
    json["leaving"] = task.leaving();
    json["clocks"] = task.clocks();
    json["steps"] = task.steps();
    json["waiting"] = task.waiting();
    json["work_ms_per_step"] = std::round(task.work_ms_per_step() * 1000) / 1000;
    json["rows_per_second"] = task.rows_per_second();
    json["rows_per_work_second"] = task.rows_per_work_second();
  }
  for (const pb::ShardStatus& shard : status.shards()) shards.push_back(ShardJson(shard));
  for (int cause = 0; cause < status.replaced_by_cause_size(); ++cause) {
    causes[CauseName(cause)] = status.replaced_by_cause(cause);
  }
  Json outputs = Json::array();
  for (const auto& [label, rows, mean, loss] : OutputsIn(status)) {
    outputs.push_back({{"label", label}, {"rows", rows}, {"mean", mean}, {"loss", loss}});
  }
  Json save_point = SavePointJson(UsableSavePoint(status));
  if (!save_point.is_null()) save_point["age_seconds"] = UnsavedSeconds(status);
  return {{"state", StateName(status)},
          {"rows_trained", status.rows_trained()},
          {"degraded_shards", status.degraded_shards()},
          {"explanation", status.explanation()},
          {"pace_setter", PaceSetterJson(status)},
          {"save_point", save_point},
          {"save_point_failure", status.save_point_failure()},
          {"resize", ResizeJson(status)},
          {"short_shards", status.short_shards()},
          {"progress", status.progress()},
          {"rows_skipped", DamagedLines(status)},
          {"rows_per_second", status.rows_per_second()},
          {"loss", RecentLoss(status)},
          {"outputs", outputs},
          {"seconds", status.seconds()},
          {"seconds_left", status.has_seconds_left() ? Json(status.seconds_left()) : Json()},
          {"cpu_seconds", status.cpu_seconds()},
          {"longest_stall_seconds", status.longest_stall_seconds()},
          {"task_report_ms", status.task_report_ms()},
          {"phases", PhasesJson(status, status.seconds(), continues)},
          {"time_spent", TimeSpentJson(status)},
          {"stage_times", StageTimesJson(status)},
          {"late_rows", status.late_rows()},
          {"step_times", StepTimesJson(status)},
          {"attempts_replaced", status.attempts_replaced()},
          {"replaced_by_cause", causes},
          {"master", ProcessJson(status.master(), Json::object())},
          {"servers", servers},
          {"tasks", tasks},
          {"shards", shards},
          {"timeline", ReplacementsJson(status)},
          {"lost_masters", LostMastersJson(status)},
          {"damaged", status.damaged()}};
}

Json JobJson(const pb::JobRecord& record) {
  const pb::JobSpec& job = record.spec();
  Json matrices = Json::array();
  for (const pb::MatrixSpec& matrix : job.matrices()) matrices.push_back(matrix.name());
  const auto data = record.options().find("data");
  const auto& chain = record.continuations();
  return {{"id", OwnIdOf(record)},
          {"continues", chain.empty() ? Json() : Json(chain.rbegin()->continues())},
          {"model", absl::AsciiStrToLower(pb::JobSpec::Model_Name(job.model()))},
          {"data", data == record.options().end() ? "" : data->second},
          {"out", job.out()},
          {"replicas", job.replicas()},
          {"staleness", job.staleness()},
          {"report_interval_ms", job.report_interval_ms()},
          {"matrices", matrices}};
}

std::string Dump(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace

std::string StatusJson(const pb::JobStatus& status, const std::string& job,
                       const std::string& continues, const std::string& page_url,
                       const JobList& jobs) {
  Json json = CommonJson(status, !continues.empty());
  json["job"] = job;
  json["continues"] = continues.empty() ? Json() : Json(continues);
  json["page"] = page_url.empty() ? Json() : Json(page_url);
  json["jobs"] = jobs;
  return Dump(json);
}

std::string TimelineJson(const pb::JobStatus& status) {
  Json timeline = Json::array();
  for (pb::Replacement old : status.timeline()) {
    // These details quote what the process printed, which may be a param or a value of the logs.
    if (old.cause() == pb::Replacement::CRASHED || old.cause() == pb::Replacement::NOT_STARTED) {
      old.clear_detail();
    }
    timeline.push_back(ReplacementJson(old));
  }
  return Dump(timeline);
}

Json ContinuationsJson(const pb::JobRecord& job) {
  Json list = Json::array();
  for (const pb::Continuation& continuation : job.continuations()) {
    if (!list.empty()) list.back()["job"] = continuation.continues();
    list.push_back({{"job", OwnIdOf(job)},
                    {"continues", continuation.continues()},
                    {"seconds", continuation.seconds()},
                    {"cause", continuation.cause()},
                    {"resized", ResizedJson(continuation)},
                    {"save_point", SavePointJson(NewestSavePoint(continuation))},
                    {"rows_trained_again", continuation.rows_trained_again()}});
  }
  return list;
}

std::string PageJson(const pb::JobStatus& status, const pb::JobRecord& job, const JobList& jobs) {
  Json json = CommonJson(status, !job.continuations().empty());
  json["job"] = JobJson(job);
  json["jobs"] = jobs;
  json["squared_loss"] = status.squared_loss();
  if (const Json overview = Json::parse(job.overview(), nullptr, false); overview.is_object())
    json.update(overview);
  Json& history = json["history"] = Json::array();
  for (const pb::Sample& sample : status.history()) {
    history.push_back({{"seconds", sample.seconds()},
                       {"rows", sample.rows()},
                       {"weight", sample.weight()},
                       {"loss_sum", sample.loss_sum()}});
  }
  return Dump(json);
}

}  // namespace nightjar
