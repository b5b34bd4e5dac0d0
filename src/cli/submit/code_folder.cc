#include "cli/submit/code_folder.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "cluster/store/state_folder.h"
#include "core/protocol/utf8.h"
#include "data/input/plan/listing.h"
#include "io/blob/blob.h"
#include "io/os/files.h"
#include "io/os/logins.h"
#include "io/os/secret.h"
#include "registry/model_io/manifest.h"

namespace nightjar {
namespace {

namespace fs = std::filesystem;

// The store holds the code, and three delegates send it to every agent.
constexpr uint64_t kMostCodeBytes = 32 << 20;
constexpr size_t kMostCodeFiles = 10'000;
constexpr size_t kMostCommandBytes = 16 << 10;  // It travels with every launch.

bool IsOutside(const fs::path& relative) { return *relative.begin() == ".."; }

// A Python environment, or the state or model of any job.
bool IsGenerated(const fs::path& folder) {
  const StateFolder state(folder);
  return exists(folder / "pyvenv.cfg") || exists(folder / "conda-meta") ||
         exists(state.agent_lock()) ||
         (exists(folder / kPartsFolder) && exists(folder / kManifestName));
}

// Throws fs::filesystem_error for what it cannot look at.
class CodePacker {
 public:
  explicit CodePacker(const JobRequest& request)
      : request_(request), root_(fs::canonical(request.code_folder)) {
    const JobOptions& job = request.job;
    const pb::StoreAccess& access = request.store_access;
    for (const std::string& path :
         {job.out, job.init, job.init_tables, request.state, request.metrics_file, access.key(),
          access.login(), SharedSecretFile(request.secret_file).string()}) {
      LeaveOut(path);
    }
    for (const std::string& path : job.data) LeaveOutInput(path);
    for (const std::string& path : job.eval) LeaveOutInput(path);
    for (const MatrixOptions& table : job.started_tables) LeaveOutInput(table.from);
  }

  absl::StatusOr<pb::CodeArchive> Pack(const std::vector<std::string>& command) {
    NJ_RETURN_IF_ERROR(ListFolder(root_));
    if (files_.empty()) return absl::InvalidArgumentError("holds no file to send");
    pb::CodeArchive archive;
    for (const std::string& word : command) {
      archive.add_command(InCopy(word, /*is_program=*/archive.command().empty()));
    }
    for (auto& [name, file] : files_) {
      file.set_path(name);
      if (file.link().empty()) {
        std::ifstream in(root_ / name, std::ios::binary);
        if (!in) return FileError("send", root_ / name);
        std::string data(std::istreambuf_iterator<char>(in), {});
        if (std::error_code absent; fs::equivalent(root_ / name, request_.job_file, absent)) {
          data = request_.job_file_without_secrets;
        }
        file.set_data(WithoutStoreLogins(data));
        if (file.data() != data && data.find('\0') != std::string::npos) {
          return absl::InvalidArgumentError(absl::StrCat(
              "holds ", name,
              ", which has the store's password and is not text. Keep it in another folder"));
        }
      }
      *archive.add_files() = std::move(file);
    }
    return archive;
  }

 private:
  // Also the links that lead there, such as `logs` in --data logs/monday.
  void LeaveOut(const std::string& path) {
    if (path.empty() || HasScheme(path)) return;
    std::error_code ignored;
    left_out_.insert(fs::weakly_canonical(fs::absolute(path), ignored));
    for (fs::path part = fs::absolute(path); part.has_relative_path(); part = part.parent_path()) {
      if (is_symlink(part, ignored))
        left_out_.insert(canonical(part.parent_path()) / part.filename());
    }
  }

  // A pattern is no path, so its files are left out one by one. Input that cannot be listed is
  // refused later, with a better message.
  void LeaveOutInput(const std::string& path) {
    if (path.empty() || HasScheme(path)) return;
    LeaveOut(path);
    for (const BlobInfo& file : ListUnjudged({path}).value_or(std::vector<BlobInfo>()))
      LeaveOut(file.url);
  }

  // What is never sent, not even for a link.
  bool IsLeftOut(const fs::path& path) const {
    std::error_code ignored;
    return path.filename() == "__pycache__" || left_out_.contains(path) ||
           fs::equivalent(path, "/proc/self/fd/1", ignored) ||
           fs::equivalent(path, "/proc/self/fd/2", ignored) ||
           (is_directory(path, ignored) && IsGenerated(path));
  }

  // Reads no file, so that a folder that is too large is refused quickly.
  absl::Status ListFolder(const fs::path& folder) {
    if (!listed_.insert(folder).second) return absl::OkStatus();
    for (const fs::directory_entry& entry : fs::directory_iterator(folder)) {
      if (entry.path().filename().native().starts_with('.') || IsLeftOut(entry)) continue;
      NJ_RETURN_IF_ERROR(List(entry));
    }
    return absl::OkStatus();
  }

  absl::Status List(const fs::directory_entry& entry) {
    const std::string name = entry.path().lexically_relative(root_);
    if (files_.contains(name)) return absl::OkStatus();
    if (entry.is_symlink()) {
      NJ_ASSIGN_OR_RETURN(const std::string target, TargetOf(name));
      files_[name].set_link(target);
      NJ_RETURN_IF_ERROR(ListTarget(fs::canonical(entry)));
    } else if (entry.is_regular_file()) {
      files_[name].set_executable((entry.status().permissions() & fs::perms::owner_exec) !=
                                  fs::perms::none);
      bytes_ += entry.file_size();
      largest_ = std::max(largest_, {entry.file_size(), name});
    } else if (entry.is_directory()) {
      return ListFolder(entry);
    } else {
      return absl::InvalidArgumentError(
          absl::StrCat("holds ", name, ", which is not a file, a folder or a link"));
    }
    if (bytes_ <= kMostCodeBytes && files_.size() <= kMostCodeFiles) return absl::OkStatus();
    return absl::InvalidArgumentError(absl::StrCat(
        "is too large: it holds more than ",
        bytes_ > kMostCodeBytes
            ? absl::StrFormat("%d MiB, of which %s has %.1f", kMostCodeBytes >> 20, largest_.second,
                              static_cast<double>(largest_.first) / (1 << 20))
            : absl::StrCat(kMostCodeFiles, " files, such as ", name),
        ". Keep data and libraries in another folder"));
  }

  // A link asks for its target even under a hidden name, as in a Kubernetes ConfigMap.
  absl::Status ListTarget(const fs::path& target) {
    for (fs::path part = target; part != root_; part = part.parent_path()) {
      if (IsLeftOut(part)) return absl::OkStatus();
    }
    return List(fs::directory_entry(target));
  }

  absl::StatusOr<std::string> TargetOf(const std::string& link) const {
    std::error_code error;
    const fs::path target = fs::canonical(root_ / link, error).lexically_relative(root_);
    if (!error && !IsOutside(target)) return target.string();
    return absl::InvalidArgumentError(absl::StrCat(
        "holds the link ", link, ", which leads ", error ? "nowhere" : "outside the folder", " (",
        fs::read_symlink(root_ / link).string(), "). Replace it with a copy, or remove it"));
  }

  bool IsSent(const fs::path& path) const {
    return files_.contains(canonical(path).lexically_relative(root_));
  }

  // The command runs in the folder's copy, so a word that names a file of the folder, as seen from
  // here, must name that file's copy.
  std::string InCopy(const std::string& word, bool is_program) const {
    const fs::path path = word;
    if (files_.contains(path.lexically_normal()) || !path.has_parent_path()) return word;
    std::error_code error;
    const fs::path folder = fs::canonical(path.parent_path(), error);
    const std::string name = (folder / path.filename()).lexically_relative(root_);
    if (!error && files_.contains(name)) return is_program ? "./" + name : name;
    // A program that is not sent, such as .venv/bin/python, runs from where it is.
    for (const fs::path& base : {root_, fs::current_path()}) {
      if (is_program && exists(base / path, error) && !IsSent(base / path)) return base / path;
    }
    return word;
  }

  const JobRequest& request_;
  const fs::path root_;
  std::set<fs::path> left_out_;
  std::map<std::string, pb::CodeArchive::File> files_;
  std::set<fs::path> listed_;  // Folders.
  uint64_t bytes_ = 0;
  std::pair<uint64_t, std::string> largest_;
};

absl::StatusOr<pb::CodeArchive> ArchiveOf(const JobRequest& request) try {
  if (!fs::is_directory(request.code_folder))
    return absl::InvalidArgumentError("is not a folder on this machine");
  for (const std::string& written : {request.job.out, request.state}) {
    if (std::error_code absent; fs::equivalent(written, request.code_folder, absent)) {
      return absl::InvalidArgumentError("cannot also be --out or --state");
    }
  }
  return CodePacker(request).Pack(request.program);
} catch (const fs::filesystem_error& error) {
  return absl::InvalidArgumentError(
      absl::StrCat("cannot be read at ", error.path1().string(), ": ", error.code().message()));
}

}  // namespace

absl::Status PackCode(JobRequest& request) {
  std::string command;
  for (const std::string& word : request.program) absl::StrAppend(&command, word, " ");
  if (AsUtf8(command, kMostCommandBytes) != command) {
    return absl::InvalidArgumentError("with --code, the command must be UTF-8, of at most 16 KiB");
  }
  const absl::StatusOr<pb::CodeArchive> archive = ArchiveOf(request);
  if (!archive.ok()) {
    return absl::InvalidArgumentError(
        absl::StrCat("--code ", request.code_folder, " ", archive.status().message()));
  }
  request.code_archive = std::make_shared<std::string>(archive->SerializeAsString());
  request.code.set_sha256(Sha256Hex(*request.code_archive));
  request.program.assign(archive->command().begin(), archive->command().end());
  request.code.add_command(request.program.front());  // Its arguments may hold passwords.
  request.given["code"] = request.code.sha256();
  return absl::OkStatus();
}

}  // namespace nightjar
