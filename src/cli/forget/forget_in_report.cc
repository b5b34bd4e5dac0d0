#include "cli/forget/forget_in_report.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>

#include <cstring>
#include <random>

#include "job/level_table.pb.h"
#include "registry/gate/slice_tallies.h"

namespace nightjar {
namespace {

using Json = nlohmann::ordered_json;

// Stands in for a feature whose place in a list must stay taken.
Feature FeatureOfNoValue() {
  std::random_device random;
  return uint64_t{random()} << 32 | random();
}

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
  explicit ReportEditor(const ForgottenValues& forgotten)
      : texts_(forgotten.texts), features_(forgotten.features) {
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
    for (pb::TableColumn& column : *table.mutable_columns()) {
      for (pb::TableValue& value : *column.mutable_values()) {
        if (Has(value.feature())) value.set_feature(FeatureOfNoValue());
      }
    }
    for (pb::FirstShares& first : *table.mutable_first_shares()) {
      auto& shares = *first.mutable_shares();
      for (auto share = shares.begin(); share != shares.end();) {
        share = Has(share->first) ? shares.erase(share) : std::next(share);
      }
    }
    if (table.has_probe()) EditProbe(*table.mutable_probe());
    return table.SerializeAsString();
  }

  // A row's other columns may tell whose it is, so all of it goes. A copy of another row takes its
  // place, so that the probe keeps its size.
  void EditProbe(pb::ProbeRows& probe) const {
    const pb::ProbeRows old = probe;
    const int rows = old.row_ends_size();
    const auto first_entry = [&](int row) { return row == 0 ? 0 : old.row_ends(row - 1); };
    std::vector<bool> is_forgotten(rows);
    std::vector<int> others;
    for (int row = 0; row < rows; ++row) {
      for (int at = row; at < old.features_size(); at += rows) {
        if (Has(old.features(at))) is_forgotten[row] = true;
      }
      for (uint32_t at = first_entry(row); at < old.row_ends(row); ++at) {
        if (Has(old.entries(static_cast<int>(at)))) is_forgotten[row] = true;
      }
      if (!is_forgotten[row]) others.push_back(row);
    }
    if (others.empty()) return probe.Clear();
    probe.clear_entries();
    probe.clear_values();
    for (int row = 0, copies = 0; row < rows; ++row) {
      const int from = is_forgotten[row] ? others[copies++ % others.size()] : row;
      for (int column = 0; column + rows <= old.features_size(); column += rows) {
        probe.set_features(column + row, old.features(column + from));
      }
      for (uint32_t at = first_entry(from); at < old.row_ends(from); ++at) {
        probe.add_entries(old.entries(static_cast<int>(at)));
        probe.add_values(old.values(static_cast<int>(at)));
      }
      probe.set_row_ends(row, probe.entries_size());
      for (pb::ProbeRows::Vectors& vectors : *probe.mutable_vectors()) {
        const size_t width = vectors.numbers().size() / rows;
        vectors.mutable_numbers()->replace(row * width, width,
                                           vectors.numbers().substr(from * width, width));
      }
    }
  }

  const absl::flat_hash_set<std::string>& texts_;
  const absl::flat_hash_set<Feature>& features_;
  absl::flat_hash_set<uint32_t> low_bits_;  // The gate knows a value by these.
};

}  // namespace

void ForgetInReport(const ForgottenValues& forgotten, Json& report) {
  const ReportEditor editor(forgotten);
  editor.Edit(report["model"]["job"]);
  if (report.contains("gate")) editor.Edit(report["gate"]);
}

}  // namespace nightjar
