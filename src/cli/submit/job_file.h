// Reads a TOML job file.
#pragma once

#include "cli/submit/option_table.h"

namespace nightjar {

struct JobFile {
  OptionTexts options;               // Keys may be spelt with '-' or '_'; here they have '-'.
  std::vector<std::string> program;  // What follows -- on a command line.
  std::vector<MatrixOptions> matrices;
  std::string matrices_text;  // In a form that ignores layout and comments.
  std::string matrices_toml;
  std::optional<std::string> text_without_secrets;  // If it has the key `secret`.
  std::string custom_key;  // A key of a [[matrix]] that only a custom worker obeys, if any.
  bool only_starts_tables = false;  // Each [[matrix]] has a name and a `from`, and no other key.
};

// Unknown keys are errors.
absl::StatusOr<JobFile> ReadJobFile(const std::string& path);
// The same for a file's text.
absl::StatusOr<JobFile> ParseJobText(const std::string& text);

// The keys that have one plain value, known or not. Nothing if the file is not TOML.
OptionTexts SkimJobFile(const std::string& path);

}  // namespace nightjar
