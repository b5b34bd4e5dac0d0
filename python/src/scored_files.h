// The files that a caller wants scored, and how they are to be read.
#pragma once

#include <variant>

#include "binding.h"
#include "serving/predict/ordered_scan.h"

namespace nightjar::python {

using FileColumns = std::optional<std::vector<std::string>>;
using FileHeader = std::optional<std::variant<std::string, bool>>;

inline constexpr char kOnlyForFiles[] = "columns, header and quote are only for files";

// Nothing unless `data` is a path or a sequence of them.
std::optional<ScoredFiles> FilesOf(const py::object& data, const FileColumns& columns,
                                   const FileHeader& header,
                                   const std::optional<std::string>& quote);

}  // namespace nightjar::python
