#include "scored_files.h"

#include <absl/strings/ascii.h>
#include <pybind11/stl/filesystem.h>

namespace nightjar::python {
namespace {

// What the options --columns, --header and --quote say on the command line.
pb::InputSpec ReadingOf(const FileColumns& columns, const FileHeader& header,
                        const std::optional<std::string>& quote) {
  pb::InputSpec reading;
  if (columns) reading.mutable_field_names()->Add(columns->begin(), columns->end());
  if (header) {
    const std::string* word = std::get_if<std::string>(&*header);
    if (word != nullptr && *word != "yes" && *word != "no") {
      throw py::value_error("header must be True, False, 'yes' or 'no'");
    }
    const bool has_one = word != nullptr ? *word == "yes" : std::get<bool>(*header);
    reading.mutable_dialect()->set_header(has_one ? pb::Dialect::YES : pb::Dialect::NO);
  }
  if (quote) {
    pb::Dialect::Quote parsed{};
    if (!pb::Dialect::Quote_Parse(absl::AsciiStrToUpper(*quote), &parsed)) {
      throw py::value_error("quote must be 'double', 'backslash', 'escaped' or 'none'");
    }
    reading.mutable_dialect()->set_quote(parsed);
    reading.mutable_dialect()->set_quote_given(true);
  }
  return reading;
}

}  // namespace

std::optional<ScoredFiles> FilesOf(const py::object& data, const FileColumns& columns,
                                   const FileHeader& header,
                                   const std::optional<std::string>& quote) {
  try {
    const bool is_one = py::isinstance<py::str>(data) || !py::isinstance<py::sequence>(data);
    const auto paths = is_one ? std::vector{data.cast<std::filesystem::path>()}
                              : data.cast<std::vector<std::filesystem::path>>();
    return ScoredFiles{.paths = {paths.begin(), paths.end()},
                       .reading = ReadingOf(columns, header, quote)};
  } catch (const py::cast_error&) {
    return std::nullopt;
  }
}

}  // namespace nightjar::python
