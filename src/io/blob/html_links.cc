#include "io/blob/html_links.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <pugixml.hpp>
#include <string_view>
#include <utility>

namespace nightjar {
namespace {

// Servers write only the character references that XML has too: five names, and numbers.
std::string TargetOfLink(const std::string& value) {
  const std::string tag =
      absl::StrCat("<a href=\"", absl::StrReplaceAll(value, {{"\"", "&quot;"}}), "\"/>");
  pugi::xml_document document;
  document.load_string(tag.c_str());
  return absl::StrReplaceAll(document.child("a").attribute("href").value(), {{" ", "%20"}});
}

class LinkScanner {
 public:
  explicit LinkScanner(const std::string& page)
      : page_(page), lower_(absl::AsciiStrToLower(page)) {}

  std::vector<std::string> Scan() {
    std::vector<std::string> links;
    for (TakeUpTo(lower_.find('<')); Skip("<"); TakeUpTo(lower_.find('<', at_))) {
      if (Skip("!--")) {
        TakeUpTo(lower_.find("-->", at_));
      } else if (absl::ascii_isalpha(lower_[at_])) {
        ScanTag(links);
      }
    }
    return links;
  }

 private:
  void ScanTag(std::vector<std::string>& links) {
    const std::string tag = TakeName();
    while (at_ < page_.size() && !Skip(">")) {
      if (Skip("/")) continue;
      const std::string attribute = TakeName();
      if (!Skip("=")) continue;
      const std::string value = TakeValue();
      if (tag == "a" && attribute == "href") links.push_back(TargetOfLink(value));
    }
    if (tag == "script" || tag == "style") TakeUpTo(lower_.find("</" + tag, at_));
  }

  std::string TakeName() {
    const std::string name = TakeUpTo(lower_.find_first_of(" \t\r\n=/>", at_));
    SkipSpace();
    return absl::AsciiStrToLower(name);
  }

  std::string TakeValue() {
    SkipSpace();
    for (const char* quote : {"\"", "'"}) {
      if (!Skip(quote)) continue;
      std::string value = TakeUpTo(lower_.find(quote, at_));
      Skip(quote);
      return value;
    }
    return TakeUpTo(lower_.find_first_of(" \t\r\n>", at_));
  }

  void SkipSpace() { TakeUpTo(lower_.find_first_not_of(" \t\r\n", at_)); }

  bool Skip(std::string_view text) {
    const bool found = page_.substr(at_).starts_with(text);
    if (found) at_ += text.size();
    return found;
  }

  std::string TakeUpTo(size_t end) {
    const size_t begin = std::exchange(at_, std::min(end, page_.size()));
    return std::string(page_.substr(begin, at_ - begin));
  }

  const std::string_view page_;
  const std::string lower_;
  size_t at_ = 0;
};

}  // namespace

std::vector<std::string> LinksIn(const std::string& page) { return LinkScanner(page).Scan(); }

}  // namespace nightjar
