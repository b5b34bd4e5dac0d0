#include "cli/forget/proof.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_cat.h>

#include <cstring>
#include <nlohmann/json.hpp>

#include "data/input/encode/typed_values.h"
#include "job/outputs.h"
#include "learn/calibration/cells.h"
#include "learn/calibration/probe_rows.h"
#include "learn/models/model_kind.h"
#include "serving/predict/ordered_scan.h"
#include "serving/predict/scorer.h"

namespace nightjar {
namespace {

// A report has features as decimals, and inside base64.
bool MentionsAny(const nlohmann::json& json, const absl::flat_hash_set<Feature>& features) {
  if (json.is_structured()) {
    return std::any_of(json.begin(), json.end(),
                       [&](const nlohmann::json& inner) { return MentionsAny(inner, features); });
  }
  if (!json.is_string()) return false;
  const auto& text = json.get_ref<const std::string&>();
  Feature feature = 0;
  if (absl::SimpleAtoi(text, &feature) && features.contains(feature)) return true;
  std::string bytes;
  absl::Base64Unescape(text, &bytes);
  for (size_t at = 0; at + sizeof feature <= bytes.size(); ++at) {
    std::memcpy(&feature, &bytes[at], sizeof feature);
    if (features.contains(feature)) return true;
  }
  return false;
}

// Appends a row that has only this value, unless the value does not fit its column.
absl::Status AppendRowOfValue(std::span<const ColumnEncoder> encoders, const std::string& source,
                              const std::string& value, Rows& rows) {
  std::string list;
  if (!value.empty()) AppendPackedItem(value, list);
  const auto value_of = [&](size_t column) -> std::string_view {
    const ColumnEncoder& encoder = encoders[column];
    const bool is_time =
        encoder.type() == pb::ColumnEncoding::HOUR || encoder.type() == pb::ColumnEncoding::WEEKDAY;
    if (encoder.source() != source || is_time) return "";
    if (encoder.type() == pb::ColumnEncoding::LIST) return list;
    return encoder.Encode(value) ? std::string_view(value) : "";
  };
  return EncodeRow(encoders, value_of, rows);
}

absl::StatusOr<std::vector<float>> ScoresOfRows(const Model& model, const Rows& rows) {
  Scorer scorer(model);
  NJ_ASSIGN_OR_RETURN(const std::span<const float> scores, scorer.Score(rows));
  return std::vector(scores.begin(), scores.end());
}

}  // namespace

absl::StatusOr<RevisionProof> RevisionProof::Begin(const std::string& folder,
                                                   const Manifest& version,
                                                   const ForgottenValues& forgotten) {
  RevisionProof proof(folder, version, forgotten);
  const pb::JobSpec& job = version.job();
  if (!CheckPredicts(job).ok()) return proof;
  proof.filter_ = std::make_unique<KeyFilter>(job);
  const std::unique_ptr<Batch> batch = NewBatch(job);
  if (!forgotten.sources.at(version.number).empty())
    NJ_RETURN_IF_ERROR(proof.FindKeysOfValues(*batch));
  proof.FindOtherRows(*batch);
  NJ_ASSIGN_OR_RETURN(proof.before_, Model::LoadRows(folder, version, *proof.filter_));
  return proof;
}

// These are the keys that a row with one of the values reads, and that neither an empty row nor one
// with an unseen value does.
absl::Status RevisionProof::FindKeysOfValues(Batch& batch) {
  constexpr size_t kRowsAtOnce = 1024;
  const std::vector<ColumnEncoder> encoders = MakeScoringEncoders(version_.job().input());
  const auto add_keys = [&](std::span<const std::string> values, RowKeys& keys) -> absl::Status {
    Rows rows;
    for (const std::string& value : values) {
      NJ_RETURN_IF_ERROR(
          AppendRowOfValue(encoders, forgotten_.sources.at(version_.number), value, rows));
    }
    for (const KeyedValues& part : batch.Hold(rows)) {
      filter_->Add(part);
      for (const Key key : part.keys) keys.emplace(part.matrix, key);
    }
    return absl::OkStatus();
  };
  for (std::span<const std::string> left = forgotten_.texts; !left.empty();) {
    const size_t count = std::min(left.size(), kRowsAtOnce);
    NJ_RETURN_IF_ERROR(add_keys(left.first(count), keys_of_values_));
    left = left.subspan(count);
  }
  RowKeys of_any_row;
  NJ_RETURN_IF_ERROR(add_keys(Names{"", "a value that no row has"}, of_any_row));
  for (const auto& key : of_any_row) keys_of_values_.erase(key);
  return absl::OkStatus();
}

// The probes are the only rows of the logs that a model keeps. A row that shares a hashed weight
// with one of the values is left out, since it loses that weight.
void RevisionProof::FindOtherRows(Batch& batch) {
  const pb::JobSpec& job = version_.job();
  const auto reads_removed_row = [&](const KeyedValues& part) {
    const auto removed =
        forgotten_.keys.find({part.matrix, job.matrices(static_cast<int>(part.matrix)).rows()});
    return removed != forgotten_.keys.end() &&
           std::ranges::any_of(part.keys, [&](Key key) { return removed->second.contains(key); });
  };
  for (int output = 0; output < OutputCount(job.input()); ++output) {
    const Rows probe = UnpackProbe(TableOf(ViewOfOutput(job, output)).probe(), job.input());
    if (probe.size() > 0) WantWeights(job, probe, batch, *filter_);
    for (size_t place = 0; place < probe.size() && output == 0; ++place) {
      Rows row;
      CopyProbeRow(probe, place, row);
      if (std::ranges::none_of(batch.Hold(row), reads_removed_row)) {
        CopyProbeRow(probe, place, others_);
      }
    }
  }
}

absl::StatusOr<std::vector<float>> RevisionProof::MarginsOf(const pb::ProbeRows& probe,
                                                            int output) const {
  if (before_ == nullptr) return std::vector<float>();
  const Rows rows = UnpackProbe(probe, version_.job().input());
  NJ_ASSIGN_OR_RETURN(std::vector<float> scores, ScoresOfRows(*before_, rows));
  const std::span<const float> own = OfOutput(std::span(scores), rows.size(), output);
  return std::vector(own.begin() + std::min<ptrdiff_t>(probe.leaving(), std::ssize(own)),
                     own.end());
}

absl::Status RevisionProof::Check(const Manifest& revision) const {
  if (MentionsAny(nlohmann::json::parse(revision.text), forgotten_.features)) {
    return Disproved("still name one of the values in its report");
  }
  NJ_ASSIGN_OR_RETURN(const Manifest as_read,
                      ParseManifest(VersionUrl(folder_, version_.number), revision.text));
  if (before_ == nullptr) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const auto after, Model::LoadRows(folder_, as_read, *filter_));
  for (const auto& [matrix, key] : keys_of_values_) {
    if (std::ranges::any_of(after->Row(matrix, key), [](char byte) { return byte != 0; })) {
      return Disproved("still have a weight for one of the values");
    }
  }
  NJ_ASSIGN_OR_RETURN(const std::vector<float> old_scores, ScoresOfRows(*before_, others_));
  NJ_ASSIGN_OR_RETURN(const std::vector<float> new_scores, ScoresOfRows(*after, others_));
  const bool are_same = std::ranges::equal(
      old_scores, new_scores, {}, std::bit_cast<uint32_t, float>, std::bit_cast<uint32_t, float>);
  return are_same ? absl::OkStatus() : Disproved("score the rows of other values differently");
}

absl::Status RevisionProof::Disproved(const char* finding) const {
  return absl::InternalError(
      absl::StrCat("version ", version_.number, " would ", finding,
                   ", so no version was changed. This is a bug in Nightjar"));
}

}  // namespace nightjar
