// Writes Prometheus's text format.
#pragma once

#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_replace.h>

namespace nightjar {

class Exposition {
 public:
  static std::string Label(const char* label, const absl::AlphaNum& which) {
    const std::string escaped =
        absl::StrReplaceAll(which.Piece(), {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}});
    return absl::StrCat(label, "=\"", escaped, "\"");
  }

  // A name that ends in _total is a counter's.
  void Family(const char* name, const char* help) {
    name_ = absl::StrCat("nightjar_", name);
    absl::StrAppend(&text_, "# HELP ", name_, " ", help, "\n# TYPE ", name_,
                    absl::EndsWith(name_, "_total") ? " counter\n" : " gauge\n");
  }
  // `labels` are results of Label, joined by commas.
  void Sample(const std::string& labels, auto value) {
    absl::StrAppendFormat(&text_, "%s%s %.15g\n", name_, labels.empty() ? "" : "{" + labels + "}",
                          static_cast<double>(value));
  }
  void Labelled(const char* label, const absl::AlphaNum& which, auto value) {
    Sample(Label(label, which), value);
  }
  void Single(const char* name, const char* help, auto value) {
    Family(name, help);
    Sample("", value);
  }
  // `counts` has the observations in each range up to one of `bounds`, and then those above all.
  void Histogram(const char* name, const char* help, const std::string& labels, const auto& bounds,
                 const auto& counts, double sum) {
    const std::string family = absl::StrCat("nightjar_", name);
    absl::StrAppend(&text_, "# HELP ", family, " ", help, "\n# TYPE ", family, " histogram\n");
    name_ = family + "_bucket";
    uint64_t total = 0;
    for (size_t i = 0; i < counts.size(); ++i) {
      total += counts[i];
      const std::string bound = i < bounds.size() ? absl::StrCat(bounds[i]) : "+Inf";
      Sample(absl::StrCat(labels, labels.empty() ? "" : ",", Label("le", bound)), total);
    }
    name_ = family + "_sum";
    Sample(labels, sum);
    name_ = family + "_count";
    Sample(labels, total);
  }
  std::string Take() { return std::move(text_); }

 private:
  std::string name_;
  std::string text_;
};

}  // namespace nightjar
