#include "registry/model_io/manifest.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>
#include <absl/time/clock.h>
#include <google/protobuf/util/json_util.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "cluster/records/names.h"
#include "core/table/weights.h"
#include "data/input/encode/column_encoder.h"
#include "io/blob/blob.h"
#include "job/series.h"
#include "job/shape.h"
#include "registry/model_io/features.h"
#include "registry/model_io/lost_report.h"
#include "registry/model_io/report_checksum.h"
#include "registry/model_io/table_size.h"
#include "registry/model_io/upgrade/convert_report.h"
#include "registry/model_io/version_rows.h"

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

// Readers ignore fields that they do not know, and refuse a later version than their own. So every
// model is written with this version, and a release that adds a field for scorers raises it.
constexpr uint32_t kLatestModelVersion = 6;

void TrimPart(Json& part) {
  part.erase("others");
  part.erase("read_back");
  part.erase("tallies_checksum");
  if (!part["delta_matrices"].empty()) return;
  for (const char* field : {"delta_matrices", "spared_bytes", "spared_state_bytes"})
    part.erase(field);
}

// Leaves out how the job was run, and its URLs, which may hold secrets.
Json IndexToJson(const pb::ModelIndex& index) {
  google::protobuf::util::JsonPrintOptions options;
  options.preserve_proto_field_names = true;
  options.always_print_primitive_fields = true;
  std::string text;
  NJ_CHECK(google::protobuf::util::MessageToJsonString(index, &text, options).ok());
  Json json = Json::parse(text);
  Json& job = json["job"];
  Json kept;
  for (const char* field : {"id", "generation", "model", "servers", "seed", "lowest_rating",
                            "highest_rating", "factor_l2", "input", "matrices"}) {
    kept[field] = job[field];
  }
  for (const char* field : {"averages", "series", "module", "factor_beta_share"}) {
    if (job.contains(field)) kept[field] = job[field];
  }
  if (index.job().cross_layers() > 0) kept["cross_layers"] = job["cross_layers"];
  job = kept;
  for (Json& part : json["parts"]) TrimPart(part);
  for (Json& base : json["bases"]) {
    for (Json& part : base["parts"]) {
      TrimPart(part);
      part.erase("used_by_matrix");
    }
  }
  if (index.bases().empty()) json.erase("bases");
  return json;
}

bool IsPlainPartName(const std::string& name) {
  const std::string folder = absl::StrCat(std::string(kPartsFolder), "/");
  return name.starts_with(folder) && IsPlainName(name.substr(folder.size()));
}

bool FitsFile(const pb::FileLayout& layout, uint64_t bytes) {
  return layout.head_bytes() <= bytes && layout.directory_bytes() <= bytes - layout.head_bytes();
}

using PartList = google::protobuf::RepeatedPtrField<pb::ModelPart>;

// `older` is how many parts the next base has, or 0 if there is none.
bool IsSoundLayer(const pb::JobSpec& job, const PartList& parts, int older) {
  const auto may_be_delta = [&](uint32_t id) {
    return older > 0 && std::cmp_less(id, job.matrices_size()) &&
           (older == parts.size() || IsEmbedding(job.matrices(static_cast<int>(id))));
  };
  for (ShardId shard = 0; const pb::ModelPart& part : parts) {
    if (part.shard() != shard++ || !IsPlainPartName(part.name()) || part.has_read_back() ||
        !FitsFile(part.layout(), part.bytes()) ||
        !FitsFile(part.state_layout(), part.state_bytes()) ||
        !std::ranges::is_sorted(part.delta_matrices()) ||
        !std::ranges::all_of(part.delta_matrices(), may_be_delta)) {
      return false;
    }
  }
  return true;
}

absl::Status CheckIndex(const pb::ModelIndex& index) {
  const pb::JobSpec& job = index.job();
  NJ_RETURN_IF_ERROR(CheckMatrices(ShapeOf(job)));
  if (!IsPlainName("job" + job.id())) return absl::DataLossError("its job's id is not a name");
  if (static_cast<uint32_t>(index.parts_size()) != ShardMap(job).shards()) {
    return absl::DataLossError("it does not list one part for each shard");
  }
  const bool has_embeddings = std::ranges::any_of(job.matrices(), IsEmbedding);
  const auto has_right_layout = [&](const pb::ModelPart& part) {
    return part.has_layout() == has_embeddings && part.has_state_layout() == has_embeddings;
  };
  if (index.bases_size() > kMostBases) return absl::DataLossError("it lists too many bases");
  int older = 0;
  for (auto base = index.bases().rbegin(); base != index.bases().rend(); ++base) {
    if (!IsSoundLayer(job, base->parts(), std::exchange(older, base->parts_size()))) {
      return absl::DataLossError("it lists a base wrongly");
    }
  }
  if (!IsSoundLayer(job, index.parts(), older) ||
      !std::ranges::all_of(index.parts(), has_right_layout)) {
    return absl::DataLossError("it lists a part wrongly");
  }
  NJ_RETURN_IF_ERROR(CheckEncodings(job.input()));
  if (LinearMatrices(job) < 1) return absl::DataLossError("it lacks a matrix");
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    for (const uint32_t column : matrix.columns()) {
      if (column >= static_cast<uint32_t>(job.input().columns_size())) {
        return absl::DataLossError("a matrix names an unknown column");
      }
    }
  }
  return absl::OkStatus();
}

// Null if `json` has no such member.
const Json& Member(const Json& json, const char* name) {
  static const Json kNull;
  return json.contains(name) ? json[name] : kNull;
}

// File names need not be UTF-8.
std::string Dump(const Json& json) {
  return json.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

// Copying and printing recurse, so deep nesting gives nothing. The library could limit it by a
// callback, but then takes quadratic time over a list of objects.
Json ParseShallow(std::string_view text) {
  constexpr int kMaxDepth = 16;
  int depth = 0;
  bool in_string = false;
  for (size_t i = 0; i < text.size(); ++i) {
    const char c = text[i];
    if (c == '\\') ++i;
    if (c == '"') in_string = !in_string;
    if (in_string) continue;
    if (c == ']' || c == '}') --depth;
    if ((c == '[' || c == '{') && ++depth > kMaxDepth) return Json(Json::value_t::discarded);
  }
  return Json::parse(text, nullptr, /*allow_exceptions=*/false);
}

Json RefusalsToJson(const std::vector<Refusal>& refusals) {
  Json json = Json::array();
  for (const Refusal& refusal : refusals) {
    json.push_back({{"check", refusal.check}, {"reason", refusal.reason}});
  }
  return json;
}

Json ParentToJson(const pb::JobSpec& job) {
  if (job.init_job().empty()) return nullptr;
  return {{"model", PublicUrl(job.init())},
          {"version", std::max(job.init_version(), 1U)},
          {"job", job.init_job()}};
}

Json InputsToJson(const pb::InputSummary& inputs) {
  return {{"data", inputs.data()},
          {"eval", inputs.eval()},
          {"files", inputs.files()},
          {"bytes", inputs.bytes()},
          {"history_checksum", absl::StrCat(inputs.history_checksum())}};
}

// 64-bit integers are strings, as many JSON readers would round them.
uint64_t ParseDecimal(const Json& json) {
  uint64_t value = 0;
  if (absl::SimpleAtoi(json.get<std::string>(), &value)) return value;
  throw std::invalid_argument("a number is not decimal");
}

// Throws if a member has the wrong type.
void ParseVersionFields(const Json& json, Manifest& manifest) {
  manifest.number = json.value("version", 0U);
  manifest.no_publish = json.value("no_publish", false);
  manifest.promoted = json.value("promoted", false);
  manifest.continues = json.value("continues", false);
  if (json.contains("current_job_at_start")) {
    manifest.current_job_at_start = json.value("current_job_at_start", "");
  }
  manifest.replayed = json.value("replayed", false);
  if (json.contains("keep")) manifest.keep = json.value("keep", 0U);
  for (const Json& refusal : Member(json, "refusals")) {
    manifest.refusals.push_back({refusal.at("check"), refusal.at("reason")});
  }
  if (const Json& parent = Member(json, "parent"); !parent.is_null()) {
    manifest.parent_number = parent.at("version");
    manifest.parent_job = parent.value("job", "");
  }
  if (const Json& sum = Member(Member(json, "inputs"), "history_checksum"); !sum.is_null()) {
    manifest.inputs_checksum = ParseDecimal(sum);
  }
  for (const Json& path : Member(Member(json, "inputs"), "data")) manifest.data.push_back(path);
  if (const Json& time = Member(json, "finished"); time.is_string()) {
    absl::ParseTime(absl::RFC3339_sec, time.get<std::string>(), &manifest.finished, nullptr);
  }
  if (const Json& history = Member(json, "history"); !history.is_null()) {
    manifest.history = {.generation = ParseDecimal(history.at("generation")),
                        .keep = history.at("keep"),
                        .earlier = history.at("earlier"),
                        .set_aside = history.at("set_aside"),
                        .seen = history.value("seen", UINT32_MAX),
                        .sequence = history.value("sequence", uint64_t{0}),
                        .swaps = history.value("swaps", std::vector<std::string>())};
  }
}

uint64_t IdsWithRows(const pb::ModelIndex& index) {
  uint64_t ids = 0;
  for (const pb::ModelPart& part : index.parts()) ids += part.ids();
  return ids;
}

// Empty if no matrix is hashed. `fullness` is that of the fullest.
Json TableToJson(const pb::ModelIndex& index) {
  TableUse all;
  double fullest = 0;
  Json matrices = Json::array();
  for (int i = 0; const TableUse& use : MeasureMatrices(index)) {
    const std::string& name = index.job().matrices(i++).name();
    if (use.weights == 0) continue;
    matrices.push_back({{"name", name}, {"weights", use.weights}, {"used", use.used}});
    all = {all.weights + use.weights, all.used + use.used};
    fullest = std::max(fullest, use.fullness());
  }
  if (matrices.empty()) return {};
  return {
      {"weights", all.weights}, {"used", all.used}, {"fullness", fullest}, {"matrices", matrices}};
}

}  // namespace

std::string FormatManifest(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                           const Report& report, const Manifest* parent) {
  pb::ModelIndex index;
  index.set_version(kLatestModelVersion);
  if (parent != nullptr) {
    pb::BaseVersion& base = *index.add_bases();
    base.set_version(std::max(parent->number, 1U));
    base.set_job(parent->job().id());
    *base.mutable_parts() = parent->index.parts();
    index.mutable_bases()->MergeFrom(parent->index.bases());
  }
  *index.mutable_job() = AsPublished(job, report.rows_trained);
  for (const pb::ModelPart& first : parts) {
    (*index.add_parts() = first).clear_others();
    index.mutable_parts()->MergeFrom(first.others());
  }
  std::sort(index.mutable_parts()->begin(), index.mutable_parts()->end(),
            [](const auto& a, const auto& b) { return a.shard() < b.shard(); });
  // To its readers, a model has one shard for each part.
  index.mutable_job()->set_servers(job.servers() * std::max(job.parts_of_shard(), 1U));
  Json json = {{"version", 0},
               {"checksum", nullptr},
               {"finished", absl::FormatTime("%FT%TZ", absl::Now(), absl::UTCTimeZone())},
               {"parent", ParentToJson(job)},
               {"inputs", InputsToJson(job.inputs())},
               {"refusals", RefusalsToJson(report.refusals)},
               {"rows_trained", report.rows_trained},
               {"rows_skipped", report.rows_skipped},
               {"wall_seconds", report.wall_seconds},
               {"cpu_seconds", report.cpu_seconds},
               {"longest_stall_seconds", report.longest_stall_seconds},
               {"attempts_replaced", report.attempts_replaced},
               {"replacements", Json::parse(report.replacements)},
               {"eval", report.eval ? Json::parse(ToJson(*report.eval)) : Json()}};
  if (job.has_expected_job()) json["continues"] = true;
  if (job.has_current_job_at_start()) json["current_job_at_start"] = job.current_job_at_start();
  if (!job.vectors().tables().empty()) {
    json["init_tables"] = {{"job", job.vectors().tables_job()}, {"tables", job.vectors().tables()}};
  }
  if (job.has_keep()) json["keep"] = job.keep();
  // A job of release 0.5.0 has the command's arguments and the params' values, which stay out too.
  if (!job.code().command().empty()) {
    json["code"] = {{"sha256", job.code().sha256()},
                    {"command", Json::array({job.code().command(0)})}};
  }
  std::set<std::string> params;
  for (const auto& [name, value] : job.params()) params.insert(name);
  if (!params.empty()) json["params"] = params;
  for (const pb::BaseVersion& base : index.bases()) json["builds_on"].push_back(base.version());
  if (job.replayed()) json["replayed"] = true;
  if (job.no_publish()) json["no_publish"] = true;
  if (std::ranges::any_of(job.matrices(), IsEmbedding)) json["ids"] = IdsWithRows(index);
  if (const Json table = TableToJson(index); !table.empty() && job.model() != pb::JobSpec::CUSTOM) {
    json["table"] = table;
  }
  if (!report.details.empty()) json.update(Json::parse(report.details), /*merge_objects=*/true);
  json["model"] = IndexToJson(index);
  json["checksum"] = ReportChecksum(Json::parse(Dump(json)));  // As a reader will see it.
  return Dump(json);
}

Manifest RevisedManifest(Manifest version, const pb::ModelIndex& index,
                         absl::FunctionRef<void(Json&)> edit) {
  Json json = ParseShallow(version.text);
  Json revised = IndexToJson(index);
  json["model"]["job"]["series"] = revised["job"]["series"];
  json["model"]["parts"] = revised["parts"];
  if (!index.bases().empty()) json["model"]["bases"] = revised["bases"];
  if (json.contains("ids")) json["ids"] = IdsWithRows(index);
  edit(json);
  // A report without a checksum is known by that as an old release's.
  if (json.contains("checksum")) json["checksum"] = ReportChecksum(Json::parse(Dump(json)));
  version.text = Dump(json);
  return version;
}

std::string Reformat(const Manifest& manifest) {
  Json json = ParseShallow(manifest.text);
  json["version"] = manifest.number;
  json["refusals"] = RefusalsToJson(manifest.refusals);
  if (manifest.promoted) json["promoted"] = true;
  json.erase("history");
  if (const std::optional<History>& history = manifest.history) {
    json["history"] = {{"generation", absl::StrCat(history->generation)},
                       {"keep", history->keep},
                       {"earlier", history->earlier},
                       {"set_aside", history->set_aside},
                       {"seen", history->seen},
                       {"sequence", history->sequence},
                       {"swaps", history->swaps}};
    json["history"]["checksum"] = HistoryChecksum(json);
  }
  return Dump(json);
}

absl::StatusOr<Manifest> ParseManifest(const std::string& url, std::string_view text) {
  const auto damaged = [&](const auto& why) {
    return absl::DataLossError(absl::StrCat(url, " does not describe a Nightjar model: ", why));
  };
  const Json json = ParseShallow(text);
  const Json& model = Member(json, "model");
  const Json& version = Member(model, "version");
  if (!version.is_number()) return damaged("it is not JSON with a model.version");
  if (!version.is_number_integer() || version < 1 || version > kLatestModelVersion) {
    return absl::UnimplementedError(absl::StrCat(url, " has model format version ", version.dump(),
                                                 "; this program reads 1 to ",
                                                 kLatestModelVersion));
  }
  if (HasWrongChecksum(json))
    return absl::DataLossError(url + " is damaged: its checksum is wrong");
  Manifest manifest;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const auto parsed =
      google::protobuf::util::JsonStringToMessage(model.dump(), &manifest.index, options);
  if (!parsed.ok()) return damaged(parsed.message().as_string());
  try {
    upgrade::ConvertReport(json, manifest);
    ParseVersionFields(json, manifest);
  } catch (const std::exception& error) {
    return damaged(error.what());
  }
  if (const absl::Status sound = CheckIndex(manifest.index); !sound.ok()) {
    return damaged(sound.message());
  }
  for (int i = 0; const TableUse& use : MeasureMatrices(manifest.index)) {
    manifest.index.mutable_job()->mutable_matrices(i++)->set_fullness(use.fullness());
  }
  if (manifest.job().model() == pb::JobSpec::DEEP) {  // A warm start must have room for them.
    manifest.index.mutable_job()->mutable_matrices(0)->set_expected_rows(
        IdsWithRows(manifest.index));
  }
  for (const char* name : {"rmse", "logloss", "deviance"}) {
    const Json& loss = Member(Member(json, "eval"), name);
    if (loss.is_number()) manifest.loss = loss.get<double>();
  }
  manifest.text = text;
  return manifest;
}

std::string VersionUrl(const std::string& folder, uint32_t number) {
  return JoinUrl(JoinUrl(folder, kVersionsFolder), absl::StrCat(number, ".json"));
}

std::string FolderOf(const std::string& model) {
  const std::string marker = absl::StrCat("/", std::string(kVersionsFolder), "/");
  const size_t at = model.rfind(marker);
  const bool is_version = at != std::string::npos && model.ends_with(".json") &&
                          model.rfind('/') == at + marker.size() - 1;
  return is_version ? model.substr(0, at) : model;
}

absl::StatusOr<std::string> ReadModelFile(const std::string& url) {
  absl::StatusOr<std::string> text = ReadBlob(url);
  return absl::IsNotFound(text.status()) ? ReadBlob(url) : text;
}

absl::StatusOr<Manifest> ReadManifest(const std::string& model) {
  const std::string url = FolderOf(model) == model ? JoinUrl(model, kManifestName) : model;
  const absl::StatusOr<std::string> text = ReadModelFile(url);
  if (absl::IsNotFound(text.status())) {
    if (IsWebUrl(model) && url != model) {
      NJ_ASSIGN_OR_RETURN(std::optional<Manifest> copy, ReadCopyOfLostReport(model));
      if (copy) return *std::move(copy);
    }
    return absl::NotFoundError(absl::StrCat("no model in ", model, ": ", url, " does not exist"));
  }
  NJ_RETURN_IF_ERROR(text.status());
  absl::StatusOr<Manifest> manifest = ParseManifest(url, *text);
  if (!manifest.ok()) return SuggestRollback(manifest.status(), model);
  return manifest;
}

absl::StatusOr<std::optional<Manifest>> ReadManifestIfAny(const std::string& model) {
  absl::StatusOr<Manifest> manifest = ReadManifest(model);
  if (absl::IsNotFound(manifest.status())) return std::nullopt;
  NJ_RETURN_IF_ERROR(manifest.status());
  return *std::move(manifest);
}

std::string PublicUrl(const std::string& url) {
  return IsWebUrl(url) ? url.substr(0, url.find('?')) : url;
}

absl::Status SuggestRollback(const absl::Status& status, const std::string& folder) {
  if (!absl::IsDataLoss(status) || FolderOf(folder) != folder) return status;
  return absl::DataLossError(absl::StrCat(status.message(), ". If the folder keeps an earlier ",
                                          "version, `nightjar rollback` returns to it"));
}

}  // namespace nightjar
