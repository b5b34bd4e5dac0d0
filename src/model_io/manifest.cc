#include "model_io/manifest.h"

#include <absl/strings/str_cat.h>
#include <google/protobuf/util/json_util.h>

#include <nlohmann/json.hpp>

#include "blob/blob.h"
#include "protocol/schema_upgrade.h"

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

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
                            "highest_rating", "input", "matrices"}) {
    kept[field] = job[field];
  }
  job = kept;
  return json;
}

bool IsPlainPartName(const std::string& name) {
  const std::string folder = absl::StrCat(std::string(kPartsFolder), "/");
  return name.starts_with(folder) && name.find('/', folder.size()) == std::string::npos;
}

absl::Status CheckIndex(const pb::ModelIndex& index) {
  const pb::JobSpec& job = index.job();
  NJ_RETURN_IF_ERROR(CheckMatrices(job));
  if (static_cast<uint32_t>(index.parts_size()) != ShardMap(job).shards()) {
    return absl::DataLossError("it does not list one part for each shard");
  }
  for (ShardId shard = 0; const pb::ModelPart& part : index.parts()) {
    if (part.shard() != shard++ || !IsPlainPartName(part.name())) {
      return absl::DataLossError("it lists a part wrongly");
    }
  }
  if (job.input().encodings_size() != job.input().columns_size()) {
    return absl::DataLossError("it does not list one encoding for each column");
  }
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

}  // namespace

std::string FormatManifest(const pb::JobSpec& job, const std::vector<pb::ModelPart>& parts,
                           const Report& report) {
  pb::ModelIndex index;
  index.set_version(kModelVersion);
  *index.mutable_job() = job;
  index.mutable_parts()->Add(parts.begin(), parts.end());
  const Json json = {{"rows_trained", report.rows_trained},
                     {"rows_skipped", report.rows_skipped},
                     {"wall_seconds", report.wall_seconds},
                     {"cpu_seconds", report.cpu_seconds},
                     {"longest_stall_seconds", report.longest_stall_seconds},
                     {"attempts_replaced", report.attempts_replaced},
                     {"eval", report.eval ? Json::parse(ToJson(*report.eval)) : Json()},
                     {"model", IndexToJson(index)}};
  return json.dump(2) + "\n";
}

absl::StatusOr<Manifest> ParseManifest(const std::string& url, std::string_view text) {
  const auto damaged = [&](const auto& why) {
    return absl::DataLossError(absl::StrCat(url, " does not describe a Nightjar model: ", why));
  };
  const auto shallow = [](int depth, Json::parse_event_t, const Json&) { return depth < 16; };
  const Json json = Json::parse(text, shallow, /*allow_exceptions=*/false);
  const Json& model = Member(json, "model");
  const Json& version = Member(model, "version");
  if (!version.is_number()) return damaged("it is not JSON with a model.version");
  if (version != kModelVersion) {
    return absl::UnimplementedError(absl::StrCat(url, " has model format version ", version.dump(),
                                                 "; this program reads only ", kModelVersion));
  }
  Manifest manifest;
  google::protobuf::util::JsonParseOptions options;
  options.ignore_unknown_fields = true;
  const auto parsed =
      google::protobuf::util::JsonStringToMessage(model.dump(), &manifest.index, options);
  if (!parsed.ok()) return damaged(parsed.message().as_string());
  if (version == 1) UpgradeInputSpec(*manifest.index.mutable_job()->mutable_input());
  if (const absl::Status sound = CheckIndex(manifest.index); !sound.ok()) {
    return damaged(sound.message());
  }
  for (const char* name : {"rmse", "logloss"}) {
    const Json& loss = Member(Member(json, "eval"), name);
    if (loss.is_number()) manifest.loss = loss.get<double>();
  }
  return manifest;
}

absl::StatusOr<Manifest> ReadManifest(const std::string& folder) {
  const std::string url = JoinUrl(folder, kManifestName);
  const absl::StatusOr<std::string> text = ReadBlob(url);
  if (absl::IsNotFound(text.status())) {
    return absl::NotFoundError(absl::StrCat("no model in ", folder, ": ", url, " does not exist"));
  }
  NJ_RETURN_IF_ERROR(text.status());
  return ParseManifest(url, *text);
}

}  // namespace nightjar
