#include "serving/service/inference_api.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/str_join.h>
#include <spdlog/fmt/fmt.h>

#include <charconv>
#include <filesystem>
#include <nlohmann/json.hpp>

#include "base/percent.h"
#include "cluster/status/exposition.h"
#include "io/blob/blob.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

constexpr const char* kJsonLengthHeader = "Inference-Header-Content-Length";
// A parser takes several times the memory of its largest request, and does not keep more than this
// one's.
constexpr size_t kUsualBodyBytes = 1 << 20;

struct ApiCall {
  enum Kind { kServer, kLive, kReady, kMetrics, kModel, kModelReady, kInfer };

  Kind kind;
  std::optional<std::string> model;
  std::string_view version;
};

std::optional<ApiCall> CallAt(std::string_view path) {
  if (path.ends_with('/')) path.remove_suffix(1);
  if (path == "/v2") return ApiCall{ApiCall::kServer};
  if (path == "/v2/health/live") return ApiCall{ApiCall::kLive};
  if (path == "/v2/health/ready") return ApiCall{ApiCall::kReady};
  if (path == "/metrics") return ApiCall{ApiCall::kMetrics};
  if (!TakePrefix(path, "/v2/models/")) return std::nullopt;
  const auto take_segment = [&] {
    const std::string_view segment = path.substr(0, path.find('/'));
    path.remove_prefix(segment.size());
    return segment;
  };
  const std::string model = PercentDecoded(take_segment());
  const std::string_view version = TakePrefix(path, "/versions/") ? take_segment() : "";
  if (path.empty()) return ApiCall{ApiCall::kModel, model, version};
  if (path == "/ready") return ApiCall{ApiCall::kModelReady, model, version};
  if (path == "/infer") return ApiCall{ApiCall::kInfer, model, version};
  return std::nullopt;
}

unsigned HttpStatusOf(const absl::Status& status) {
  switch (status.code()) {
    case absl::StatusCode::kInvalidArgument:
      return 400;
    case absl::StatusCode::kNotFound:
      return 404;
    case absl::StatusCode::kOutOfRange:
      return 413;
    default:
      return 500;
  }
}

// How much of the body is JSON. Binary tensors follow it.
absl::StatusOr<size_t> JsonLength(const ServiceRequest& request) {
  const std::string_view given = request.Header(kJsonLengthHeader);
  if (given.empty()) return request.body.size();
  size_t length = 0;
  const auto [end, error] = std::from_chars(given.begin(), given.end(), length);
  if (error == std::errc() && end == given.end() && length <= request.body.size()) return length;
  return absl::InvalidArgumentError(fmt::format("{} is {}, but the body has {} bytes",
                                                kJsonLengthHeader, Excerpt(given),
                                                request.body.size()));
}

// Ends an output's object.
void AppendData(std::span<const float> predictions, std::string& body) {
  body += R"("data":[)";
  std::array<char, 32> digits{};
  for (const float prediction : predictions) {
    if (body.back() != '[') body += ',';
    body.append(digits.data(), std::to_chars(digits.begin(), digits.end(), prediction).ptr);
  }
  body += "]}";
}

}  // namespace

std::string ServedName(const std::string& url) {
  auto folder = std::filesystem::path(FolderOf(PathAsNamed(AbsoluteUrl(url)))).lexically_normal();
  if (!folder.has_filename()) folder = folder.parent_path();
  return NameInUtf8(folder.filename());
}

ServiceReply InferenceApi::Answer(const ServiceRequest& request) {
  absl::StatusOr<ServiceReply> reply = Route(request);
  if (reply.ok()) return *std::move(reply);
  return ErrorReply(HttpStatusOf(reply.status()), std::string(reply.status().message()));
}

absl::StatusOr<ServiceReply> InferenceApi::Route(const ServiceRequest& request) {
  const std::optional<ApiCall> call = CallAt(request.path);
  if (!call) {
    return absl::NotFoundError(fmt::format("there is nothing at {}. Try /v2/models/{} or /metrics",
                                           Excerpt(request.path), name_));
  }
  if (call->model && *call->model != name_) {
    return absl::NotFoundError(
        fmt::format("there is no model {}, only '{}'", Excerpt(*call->model), name_));
  }
  if (const char* method = call->kind == ApiCall::kInfer ? "POST" : "GET";
      request.method != method) {
    ServiceReply reply = ErrorReply(405, fmt::format("this path takes only {}", method));
    reply.headers.emplace_back("Allow", method);
    return reply;
  }
  switch (call->kind) {
    case ApiCall::kServer:
      return ServiceReply{.body = R"({"name":"nightjar","version":")" NIGHTJAR_VERSION
                                  R"(","extensions":["binary_tensor_data"]})"};
    case ApiCall::kLive:
      return ServiceReply{.body = R"({"live":true})"};
    case ApiCall::kReady:  // The specification names this member `live`, and clients `ready`.
      return ServiceReply{.body = R"({"live":true,"ready":true})"};
    case ApiCall::kMetrics:
      return ReportMetrics();
    case ApiCall::kInfer:
      return Infer(request, call->version);
    default:
      NJ_ASSIGN_OR_RETURN(const std::shared_ptr<const Model> model, model_.Find(call->version));
      if (call->kind == ApiCall::kModel) return Describe(*model);
      return ServiceReply{.body = R"({"name":)" + quoted_name_ + R"(,"ready":true})"};
  }
}

absl::StatusOr<ServiceReply> InferenceApi::Infer(const ServiceRequest& request,
                                                 std::string_view version) {
  if (const auto coding = request.Header("Content-Encoding");
      !coding.empty() && coding != "identity") {
    return ErrorReply(415, "send the body uncompressed, not as " + Excerpt(coding));
  }
  NJ_ASSIGN_OR_RETURN(const size_t json_bytes, JsonLength(request));
  thread_local std::unique_ptr<InferParser> parser;
  if (parser == nullptr) parser = std::make_unique<InferParser>();
  const absl::Cleanup shrink = [&] {
    if (request.body.size() > kUsualBodyBytes) parser.reset();
  };
  NJ_ASSIGN_OR_RETURN(
      const InferRequest* const parsed,
      parser->Parse(request.body.substr(0, json_bytes), request.body.substr(json_bytes)));
  NJ_ASSIGN_OR_RETURN(const ServedModel::Scores scores, model_.Predict(*parsed, version));
  absl::StatusOr<ServiceReply> reply = FormatScores(*parsed, scores);
  if (reply.ok()) rows_ += parsed->rows;
  return reply;
}

absl::StatusOr<ServiceReply> InferenceApi::FormatScores(const InferRequest& request,
                                                        const ServedModel::Scores& scores) const {
  const Names& names = scores.outputs;
  std::vector<WantedOutput> wanted = request.outputs;
  for (size_t i = 0; request.outputs.empty() && i < names.size(); ++i) wanted.push_back({names[i]});
  ServiceReply reply;
  std::string& body = reply.body;
  body = fmt::format(R"({{"model_name":{},"model_version":"{}",{}"outputs":[)", quoted_name_,
                     scores.version, request.id ? R"("id":)" + JsonString(*request.id) + "," : "");
  std::optional<std::string> binary;
  std::vector<float> own(request.rows);
  for (const WantedOutput& output : wanted) {
    const size_t place = std::ranges::find(names, output.name) - names.begin();
    if (place == names.size()) {
      return absl::InvalidArgumentError(fmt::format(
          "there is no output {}, only '{}'", Excerpt(output.name), absl::StrJoin(names, "', '")));
    }
    for (size_t row = 0; row < own.size(); ++row)
      own[row] = scores.predictions[row * names.size() + place];
    if (body.back() != '[') body += ',';
    body += fmt::format(R"({{"name":{},"datatype":"FP32","shape":[{}],)", JsonString(output.name),
                        request.rows);
    if (output.is_binary.value_or(request.binary_output)) {
      body +=
          fmt::format(R"("parameters":{{"binary_data_size":{}}}}})", AsBytes<float>(own).size());
      (binary ? *binary : binary.emplace()) += AsBytes<float>(own);
    } else {
      AppendData(own, body);
    }
  }
  body += "]}";
  if (!binary) return reply;
  reply.type = "application/octet-stream";
  reply.headers.emplace_back(kJsonLengthHeader, std::to_string(body.size()));
  body += *binary;
  return reply;
}

ServiceReply InferenceApi::Describe(const Model& model) const {
  using Json = nlohmann::ordered_json;
  const auto tensor = [](std::string_view name, const char* type, size_t rank) {
    return Json{{"name", name}, {"datatype", type}, {"shape", std::vector(rank, -1)}};
  };
  const pb::InputSpec& spec = model.job().input();
  Json inputs = Json::array();
  if (spec.format() == pb::InputSpec::LIBSVM) {
    inputs = {tensor(kIndicesInput, "UINT64", 2), tensor(kValuesInput, "FP32", 2)};
  }
  for (const std::string& name : SourceColumns(spec)) {
    const auto column = std::ranges::find(spec.encodings(), name, &pb::ColumnEncoding::source);
    const bool is_vector = column != spec.encodings().end() && IsVector(*column);
    inputs.push_back(is_vector ? tensor(name, "FP32", 2) : tensor(name, "BYTES", 1));
    if (is_vector) inputs.back()["shape"][1] = VectorWidth(*column);
  }
  Json outputs = Json::array();
  for (const std::string& name : ServedOutputs(model.job()))
    outputs.push_back(tensor(name, "FP32", 1));
  const Json description{{"name", name_},
                         {"versions", model_.versions()},
                         {"platform", "nightjar"},
                         {"inputs", inputs},
                         {"outputs", outputs}};
  return {.body = description.dump(-1, ' ', false, Json::error_handler_t::replace)};
}

ServiceReply InferenceApi::ReportMetrics() const {
  const std::string label = Exposition::Label("model", name_);
  Exposition out;
  const auto add = [&](const char* name, const char* help, auto value) {
    out.Family(name, help);
    out.Sample(label, value);
  };
  add("serve_version", "The version in use.", model_.version());
  add("serve_behind", "1 if the folder's current version was refused, or cannot be read.",
      model_.IsBehind());
  add("serve_rows_total", "Rows that were scored.", rows_.load());
  add("serve_connections", "Open connections.", counts_.connections.load());
  add("serve_waiting_requests", "Requests that wait for a thread.", counts_.waiting.load());
  out.Family("serve_requests_total", "Requests of any kind, by the status of their reply.");
  for (size_t status = 0; status < counts_.replies.size(); ++status) {
    const uint64_t count = counts_.replies[status];
    // A rate misses the first step of a series, so that of shed requests must begin at 0.
    if (count == 0 && status != 200 && status != 503) continue;
    out.Sample(label + "," + Exposition::Label("code", status), count);
  }
  out.Histogram("serve_request_seconds", "From a scored request's first byte to its reply.", label,
                ServiceCounts::kBucketSeconds, counts_.latencies, counts_.latency_seconds);
  return {.body = out.Take(), .type = "text/plain; version=0.0.4"};
}

}  // namespace nightjar
