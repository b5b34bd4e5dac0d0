#include "cluster/store/store_mark.h"

#include <fcntl.h>
#include <unistd.h>

#include <fstream>

#include "io/os/descriptor.h"

namespace nightjar {
namespace {

std::filesystem::path StoreMarkFile(const StateFolder& folder, const std::string& job) {
  return folder.server(job, 0).replace_filename("store-mark");
}

}  // namespace

pb::StoreMark RecallStoreMark(const StateFolder& folder, const std::string& job) {
  pb::StoreMark mark;
  std::ifstream file(StoreMarkFile(folder, job));
  return mark.ParseFromIstream(&file) ? mark : pb::StoreMark();
}

// Every mark has the same size and fits in a sector, so it can be written over the last.
void KeepStoreMark(const StateFolder& folder, const std::string& job, const pb::StoreMark& mark) {
  const Descriptor file(
      open(StoreMarkFile(folder, job).c_str(), O_WRONLY | O_CREAT | O_DSYNC | O_CLOEXEC, 0644));
  if (file) mark.SerializeToFileDescriptor(file.get());
}

void RemoveStoreMark(const StateFolder& folder, const std::string& job) {
  unlink(StoreMarkFile(folder, job).c_str());
}

}  // namespace nightjar
