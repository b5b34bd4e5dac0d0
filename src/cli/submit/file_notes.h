// The notes that --only-new keeps in a model's folder, about files that the model's list of inputs
// does not account for. Each has a line for a file: a few words, and then the file's URL.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/status.h"

namespace nightjar {

// The underscore hides a note from the checks of the folder.
constexpr char kRefusedNote[] = "_refused";  // Files whose job was refused.
constexpr char kChangedNote[] = "_changed";  // Trained files whose change the user has accepted.
constexpr char kHeldNote[] = "_held";        // Files that were read, and have no rows to add.

// Each file's words, by its PublicUrl. A word has no slash and no space.
using FileNote = std::map<std::string, std::vector<std::string>>;

// Empty if the folder has no such note.
absl::StatusOr<FileNote> ReadFileNote(const std::string& folder, const char* name);

// Puts `lines` into the note and takes `dropped` out of it. It keeps what other commands have
// noted. A folder without a model gets no note: a refused first job has no earlier one to differ
// from, and may only have been too small.
absl::Status UpdateFileNote(const std::string& folder, const char* name, const FileNote& lines,
                            const std::vector<std::string>& dropped = {});

}  // namespace nightjar
