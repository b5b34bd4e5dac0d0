// A file in $TMPDIR that has no name there, so that even a killed process leaves nothing behind.
#pragma once

#include "io/blob/blob.h"
#include "io/os/descriptor.h"

namespace nightjar {

class NamelessFile : public BlobWriter {
 public:
  // Errors name the file by its `contents`.
  static absl::StatusOr<std::unique_ptr<NamelessFile>> Create(std::string contents);

  absl::Status Append(std::string_view bytes) override;
  absl::Status Commit() override { return absl::OkStatus(); }

  int descriptor() const { return file_.get(); }
  // By which this process can read the file, while this object lasts.
  std::string path() const { return "/dev/fd/" + std::to_string(descriptor()); }

 private:
  std::string contents_;
  std::string folder_;
  Descriptor file_;
};

}  // namespace nightjar
