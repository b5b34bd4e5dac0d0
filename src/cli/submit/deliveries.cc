#include "cli/submit/deliveries.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>

#include <regex>

#include "data/input/encode/column_names.h"
#include "registry/gate/same_hours.h"

namespace nightjar {
namespace {

// Such as Spark's part-00003, Hive's 000003_0, DuckDB's data_3 and Beam's 00003-of-00010.
const std::regex& PartNumber() {
  static const std::regex kPattern(
      R"((part|data|shard|chunk)[-_.]?([mr]-)?\d{1,6}(?!\d|-\d\d-\d\d)|^\d{6}_\d+|\d+-of-\d+)");
  return kPattern;
}

// A run of digits in a path.
struct PathNumber {
  enum Kind {
    kDate,
    kHour,       // As in hour=03.
    kOfPart,     // As in part-3, or in region=7.
    kAfterWord,  // As in web3, which is a host, or in clicks-3, which may be a time.
    kOtherTime,
  };
  Kind kind;
  std::string place;  // Its name's depth and the text before it, such as "1 us-east-".
  std::string digits;
};

PathNumber::Kind KindByKey(const std::string& key) {
  const Names words = WordsOfName(key);
  if (!IsTimeName(key)) return PathNumber::kOfPart;
  return words.back() == "hour" || words.back() == "hr" ? PathNumber::kHour : PathNumber::kDate;
}

std::vector<PathNumber> NumbersInPath(const std::string& path) {
  static const std::regex kDate(R"((19|20)\d\d\D?\d\d\D?\d\d)");
  const auto mark = [&](const std::regex& pattern, size_t from) {
    std::vector<bool> is_in(path.size());
    const auto begin = path.begin() + static_cast<ptrdiff_t>(from);
    for (std::sregex_iterator one(begin, path.end(), pattern), end; one != end; ++one) {
      std::fill_n(is_in.begin() + ((*one)[0].first - path.begin()), one->length(), true);
    }
    return is_in;
  };
  const size_t last_name = path.rfind('/') + 1;
  const std::vector<bool> in_date = mark(kDate, 0);
  const std::vector<bool> in_part = mark(PartNumber(), last_name);
  constexpr char kDigits[] = "0123456789";
  std::vector<PathNumber> numbers;
  for (size_t at = path.find_first_of(kDigits); at != path.npos;) {
    const size_t end = std::min(path.find_first_not_of(kDigits, at), path.size());
    const size_t name = path.rfind('/', at) + 1;
    std::string before = path.substr(name, at - name);
    std::ranges::replace_if(before, absl::ascii_isdigit, '#');
    const std::string word = before.substr(before.rfind('#') + 1);
    const size_t equals = name < last_name ? before.find('=') : before.npos;
    const PathNumber::Kind kind = in_part[at]             ? PathNumber::kOfPart
                                  : in_date[at]           ? PathNumber::kDate
                                  : equals != before.npos ? KindByKey(before.substr(0, equals))
                                  : std::ranges::count_if(word, absl::ascii_isalpha) > 1
                                      ? PathNumber::kAfterWord
                                      : PathNumber::kOtherTime;
    const auto depth = std::count(path.begin(), path.begin() + static_cast<ptrdiff_t>(at), '/');
    numbers.push_back({kind, absl::StrCat(depth, " ", before), path.substr(at, end - at)});
    at = path.find_first_of(kDigits, end);
  }
  return numbers;
}

// Learns from the paths of trained files and of new ones which numbers say when rows are from.
class DeliveryNames {
 public:
  DeliveryNames(std::span<const BlobInfo> files, std::span<const std::string> trained) {
    std::vector<std::vector<PathNumber>> paths;
    absl::flat_hash_map<std::string, absl::flat_hash_set<std::string>> known;
    for (const std::string& url : trained) {
      for (const PathNumber& number : paths.emplace_back(NumbersInPath(PathAsNamed(url)))) {
        known[number.place].insert(number.digits);
      }
    }
    const auto is_hour = [](const std::string& digits) {
      return digits.size() == 1 || (digits.size() == 2 && digits < "24");
    };
    for (const auto& [place, values] : known) {
      if (std::ssize(values) >= kLeastHoursOfANight && std::ranges::all_of(values, is_hour)) {
        hours_.insert(place);
      }
    }
    for (const BlobInfo& file : files) {
      for (const PathNumber& number : NumbersInPath(PathAsNamed(file.url))) {
        if (!known[number.place].contains(number.digits)) growing_.insert(number.place);
      }
    }
    for (size_t i = 0; i < trained.size(); ++i) {
      spent_.insert(TimeOf(paths[i]));
      spent_.insert(WithoutPartNumber(trained[i]));
    }
  }

  // What the file has in common with the others of its delivery. Files that share a key with a
  // trained one come one by one, as logs/part-25.csv does, and so get a narrower key.
  std::string KeyOf(const std::string& url) const {
    for (const std::string& key :
         {TimeOf(NumbersInPath(PathAsNamed(url))), WithoutPartNumber(url)}) {
      if (!spent_.contains(key)) return key;
    }
    return url;
  }

 private:
  static std::string WithoutPartNumber(const std::string& url) {
    const size_t name = url.rfind('/') + 1;
    return url.substr(0, name) + std::regex_replace(url.substr(name), PartNumber(), "");
  }

  // The numbers that tell the time, down to the hour. The number of a host or a region recurs.
  std::string TimeOf(const std::vector<PathNumber>& numbers) const {
    std::string time;
    bool has_hour = false;
    for (const auto& [kind, place, digits] : numbers) {
      const bool is_hour =
          kind == PathNumber::kHour || (kind != PathNumber::kDate && hours_.contains(place));
      const bool may_be_time = kind == PathNumber::kOtherTime ||
                               (kind == PathNumber::kAfterWord && growing_.contains(place));
      if (kind == PathNumber::kDate || kind == PathNumber::kHour ||
          (!has_hour && (is_hour || may_be_time))) {
        absl::StrAppend(&time, digits, " ");
      }
      has_hour = has_hour || is_hour;
    }
    return time;
  }

  absl::flat_hash_set<std::string> hours_;    // Places whose trained numbers are a day's hours.
  absl::flat_hash_set<std::string> growing_;  // Places in which a new file has a new number.
  absl::flat_hash_set<std::string> spent_;    // The keys of trained files.
};

}  // namespace

std::vector<Delivery> DivideIntoDeliveries(std::span<const BlobInfo> files,
                                           std::span<const std::string> trained) {
  if (files.empty()) return {};
  if (files.size() == 1) return {{files[0]}};
  const DeliveryNames names(files, trained);
  std::vector<Delivery> deliveries;
  absl::flat_hash_map<std::string, size_t> places;
  for (const BlobInfo& file : files) {
    const auto [place, is_new] = places.try_emplace(names.KeyOf(file.url), deliveries.size());
    if (is_new) deliveries.emplace_back();
    deliveries[place->second].push_back(file);
  }
  return deliveries;
}

}  // namespace nightjar
