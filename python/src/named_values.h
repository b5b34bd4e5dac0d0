// Turns columns of Python values into rows, as if they had been read from a file.
#pragma once

#include "binding.h"
#include "nightjar/rows.h"
#include "protocol/job.pb.h"

namespace nightjar::python {

// `columns` maps names to sequences, as a dict or a data frame does.
Rows EncodeColumns(const pb::InputSpec& spec, const py::object& columns);

// The columns of the input that the model reads.
std::vector<std::string> SourceColumns(const pb::InputSpec& spec);

}  // namespace nightjar::python
