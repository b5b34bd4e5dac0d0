#include "cli/forget/forget_in_report.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <cstring>

#include "cli/forget/forget_in_table.h"
#include "registry/gate/slice_tallies.h"

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

Feature FeatureIn(const Json& json) {
  Feature feature = 0;
  return json.is_string() && absl::SimpleAtoi(json.get<std::string>(), &feature) ? feature : 0;
}

std::string BytesIn(const Json& json) {
  std::string bytes;
  if (json.is_string()) absl::Base64Unescape(json.get<std::string>(), &bytes);
  return bytes;
}

void EraseIf(Json& array, auto is_unwanted) {
  array.erase(std::remove_if(array.begin(), array.end(), is_unwanted), array.end());
}

class ReportEditor {
 public:
  ReportEditor(const ForgottenValues& forgotten, const std::string& source,
               const MarginsOfTables& margins)
      : source_(source),
        margins_(margins),
        texts_(forgotten.texts.begin(), forgotten.texts.end()),
        features_(forgotten.features) {
    for (const Feature feature : features_) low_bits_.insert(static_cast<uint32_t>(feature));
  }

  // The names are those of fields in job.proto, schema.proto and gate.proto.
  void Edit(Json& json) const {
    if (!json.is_structured()) return;
    for (const auto& [name, member] : json.items()) {
      if (name == "zeros") {
        EditZeros(member);
      } else if (name == "day_levels") {
        EraseIf(member, [&](Json& level) { return Has(FeatureIn(level["feature"])); });
      } else if (name == "written_numbers" || name == "untyped_values") {
        if (json.value("source", "") != source_) continue;
        EraseIf(member, [&](Json& value) { return texts_.contains(BytesIn(value["text"])); });
      } else if (name == "tables" && !member.empty() && member.front().is_string()) {
        for (Json& table : member) table = absl::Base64Escape(EditedTable(BytesIn(table)));
      } else if (name == "frequent" && member.is_string() && !json.contains("frequent_shares")) {
        member = absl::Base64Escape(EditedFrequent(BytesIn(member)));
      } else if (name == "tallies" && member.is_string()) {
        member = absl::Base64Escape(WithoutSlices(BytesIn(member), low_bits_));
      } else if (name != "params" && name != "scalars") {  // Their names are the user's.
        Edit(member);
      }
    }
  }

 private:
  bool Has(Feature feature) const { return features_.contains(feature); }

  // An empty list would change what all unseen values weigh.
  void EditZeros(Json& zeros) const {
    if (!zeros.is_array() || zeros.empty()) return;
    EraseIf(zeros, [&](const Json& feature) { return Has(FeatureIn(feature)); });
    if (zeros.empty()) zeros.push_back(std::to_string(FeatureOfNoValue()));
  }

  std::string EditedFrequent(const std::string& hashes) const {
    std::string rest;
    for (size_t at = 0; at + sizeof(uint32_t) <= hashes.size(); at += sizeof(uint32_t)) {
      uint32_t hash = 0;
      std::memcpy(&hash, &hashes[at], sizeof hash);
      if (!low_bits_.contains(hash)) rest.append(hashes, at, sizeof hash);
    }
    return rest;
  }

  std::string EditedTable(const std::string& bytes) const {
    pb::LevelTable table;
    if (!table.ParseFromString(bytes)) return "";
    if (const auto missing = margins_.find(bytes); missing != margins_.end()) {
      table.mutable_probe()->mutable_margins()->Add(missing->second.begin(), missing->second.end());
    }
    ForgetInTable(features_, table);
    return table.SerializeAsString();
  }

  const std::string& source_;
  const MarginsOfTables& margins_;
  const absl::flat_hash_set<std::string> texts_;
  const absl::flat_hash_set<Feature>& features_;
  absl::flat_hash_set<uint32_t> low_bits_;  // The gate knows a value by these.
};

}  // namespace

void ForgetInReport(const ForgottenValues& forgotten, const std::string& source,
                    const MarginsOfTables& margins, Json& report) {
  const ReportEditor editor(forgotten, source, margins);
  editor.Edit(report["model"]["job"]);
  if (report.contains("gate")) editor.Edit(report["gate"]);
}

}  // namespace nightjar
