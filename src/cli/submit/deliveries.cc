#include "cli/submit/deliveries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <array>
#include <regex>

#include "data/input/encode/column_names.h"

namespace nightjar {
namespace {

// Such as Spark's part-00003, Hive's 000003_0, DuckDB's data_3 and Beam's 00003-of-00010.
std::string WithoutPartNumber(const std::string& path) {
  static const std::regex kPartNumber(
      R"((part|data|shard|chunk)[-_.]?([mr]-)?\d{1,6}(?!\d|-\d\d-\d\d)|^\d{6}_\d+|\d+-of-\d+)");
  const size_t name = path.rfind('/') + 1;
  return path.substr(0, name) + std::regex_replace(path.substr(name), kPartNumber, "");
}

// The numbers that may say when the rows are from. Those of a folder such as region=7 do not, nor
// do any below a folder such as hour=03.
std::string NumbersOfTime(const std::string& path) {
  const Names names = absl::StrSplit(path, '/');
  std::string numbers;
  for (const std::string& name : names) {
    const bool is_keyed = name.find('=') != name.npos && &name != &names.back();
    const std::string key = is_keyed ? name.substr(0, name.find('=')) : "";
    if (is_keyed && !IsTimeName(key)) continue;
    for (const char letter : name) {
      if (absl::ascii_isdigit(letter)) numbers += letter;
      if (!absl::ascii_isdigit(letter) && !numbers.ends_with(' ')) numbers += ' ';
    }
    if (!numbers.ends_with(' ')) numbers += ' ';
    const Names words = WordsOfName(key);
    if (!words.empty() && (words.back() == "hour" || words.back() == "hr")) break;
  }
  return numbers;
}

// What the files of a delivery may have in common, from the widest to the narrowest.
std::array<std::string, 2> DeliveryKeys(const std::string& url) {
  const std::string path = WithoutPartNumber(PathAsNamed(url));
  return {NumbersOfTime(path), path};
}

}  // namespace

std::vector<Delivery> DivideIntoDeliveries(std::span<const BlobInfo> files,
                                           std::span<const std::string> trained) {
  if (files.empty()) return {};
  if (files.size() == 1) return {{files[0]}};
  // Files that share a key with a trained one come one by one, as logs/part-25.csv does.
  absl::flat_hash_set<std::string> spent;
  for (const std::string& url : trained) {
    for (std::string& key : DeliveryKeys(url)) spent.insert(std::move(key));
  }
  std::vector<Delivery> deliveries;
  absl::flat_hash_map<std::string, size_t> places;
  for (const BlobInfo& file : files) {
    const auto keys = DeliveryKeys(file.url);
    const auto key =
        std::ranges::find_if(keys, [&](const auto& one) { return !spent.contains(one); });
    const auto [place, is_new] =
        places.try_emplace(key == keys.end() ? file.url : *key, deliveries.size());
    if (is_new) deliveries.emplace_back();
    deliveries[place->second].push_back(file);
  }
  return deliveries;
}

}  // namespace nightjar
