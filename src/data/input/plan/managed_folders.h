// Refuses folders whose files are not simply their rows: tables whose log decides which files
// count, such as Delta Lake's, and the output of a job that has not finished.
#pragma once

#include <set>

#include "io/blob/blob.h"

namespace nightjar {

// A path or URL that was listed.
struct ListedRoot {
  ListedRoot(std::string listed, const BlobListing& listing)
      : url(std::move(listed)), is_file(listing.files.size() == 1 && listing.files[0].url == url) {}

  std::string url;
  bool is_file;          // Or the start of some names: either way, its folder was not listed.
  absl::Status refusal;  // Of a named folder without input.
};

// The marks by which a writer says that files are unfinished: their names, _temporary, or
// _started_ID. The listing must outlive it.
class WritersMarks {
 public:
  explicit WritersMarks(const BlobListing& input);
  bool SayUnfinished(const std::string& url) const;

 private:
  std::set<std::string_view> temporary_;  // Folders with _temporary and no _SUCCESS.
  std::vector<std::string> uncommitted_;
};

// `input` shows what lies below the roots. The folders above them are looked into as well, since a
// path may name one partition of a table.
absl::Status RefuseManagedFolders(const BlobListing& input, std::span<const ListedRoot> roots);

}  // namespace nightjar
