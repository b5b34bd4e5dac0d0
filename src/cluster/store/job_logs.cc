#include "cluster/store/job_logs.h"

#include <fstream>
#include <set>

#include "cluster/records/names.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

constexpr uint64_t kMostLogBytesOfAgent = 8 << 20;

// Starts at a line's start, unless that would leave nothing.
void ReadTail(const std::filesystem::path& path, uint64_t size, uint64_t most,
              pb::ProcessLog& log) {
  std::string text(std::min(size, most), '\0');
  std::ifstream file(path);
  file.seekg(static_cast<std::streamoff>(size - text.size()));
  file.read(text.data(), std::ssize(text));
  if (const size_t end = text.find('\n'); size > most && end < text.size() - 1) {
    text.erase(0, end + 1);
  }
  log.set_bytes_left_out(size - text.size());
  log.set_text(HidePasswords(text));
}

}  // namespace

pb::AgentLogs ReadJobLogs(const StateFolder& folder, const pb::LogQuery& query) {
  pb::AgentLogs found;
  if (!IsJobId(query.job())) return found;
  std::error_code error;
  // Sorted, so that the masters' come first and are the last to be cut.
  const std::set<std::filesystem::path> paths(
      std::filesystem::directory_iterator(folder.logs(query.job()), error), {});
  uint64_t room = kMostLogBytesOfAgent;
  for (const std::filesystem::path& path : paths) {
    const std::string name = path.stem();
    const uint64_t size = file_size(path, error);
    const bool wanted = query.process().empty() || name == query.process() ||
                        name.starts_with(query.process() + ".") ||
                        name.starts_with(query.process() + "-");
    if (error || size == 0 || !wanted || !IsPlainName(name)) continue;
    pb::ProcessLog& log = *found.add_logs();
    log.set_name(name);
    const uint64_t most = IsMasterLog(log) ? room : std::min<uint64_t>(room, query.tail_bytes());
    ReadTail(path, size, most, log);
    room -= log.text().size();
  }
  return found;
}

}  // namespace nightjar
