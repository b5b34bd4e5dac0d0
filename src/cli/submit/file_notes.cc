#include "cli/submit/file_notes.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include "io/blob/blob.h"
#include "registry/model_io/manifest.h"

namespace nightjar {

absl::StatusOr<FileNote> ReadFileNote(const std::string& folder, const char* name) {
  const absl::StatusOr<std::string> text = ReadBlob(JoinUrl(folder, name));
  FileNote note;
  if (absl::IsNotFound(text.status())) return note;
  NJ_RETURN_IF_ERROR(text.status());
  for (const absl::string_view line : absl::StrSplit(*text, '\n', absl::SkipEmpty())) {
    const size_t url = line.rfind(' ', line.find('/')) + 1;
    note[std::string(line.substr(url))] =
        absl::StrSplit(line.substr(0, url), ' ', absl::SkipEmpty());
  }
  return note;
}

absl::Status UpdateFileNote(const std::string& folder, const char* name, const FileNote& lines,
                            const std::vector<std::string>& dropped) {
  if (lines.empty() && dropped.empty()) return absl::OkStatus();
  NJ_ASSIGN_OR_RETURN(const FileNote before, ReadFileNote(folder, name));
  FileNote note = lines;
  note.insert(before.begin(), before.end());
  for (const std::string& url : dropped) note.erase(url);
  if (note == before) return absl::OkStatus();
  if (note.empty()) return RemoveBlob(JoinUrl(folder, name));
  NJ_ASSIGN_OR_RETURN(const std::optional<Manifest> model, ReadManifestIfAny(folder));
  if (!model) return absl::OkStatus();
  std::string text;
  for (const auto& [url, words] : note) {
    for (const std::string& word : words) absl::StrAppend(&text, word, " ");
    absl::StrAppend(&text, url, "\n");
  }
  return WriteBlob(JoinUrl(folder, name), text);
}

}  // namespace nightjar
