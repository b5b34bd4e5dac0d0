// Under --columns a file may still have a header, and a row may hold some columns' names.
#pragma once

#include "data/input/text/file_head.h"

namespace nightjar {

// A file without a header has the fields of --columns, less those that its purpose does not need.
std::vector<Names> FieldsWithoutHeader(const FileHead& head);

// Refuses a first line that the rest of the head shows to be neither a header nor a row.
absl::StatusOr<bool> BeginsWithHeader(const FileHead& head, const Syntax& syntax);

}  // namespace nightjar
