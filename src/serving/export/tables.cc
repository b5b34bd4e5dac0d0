#include "serving/export/tables.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_format.h>
#include <spdlog/spdlog.h>

#include <set>

#include "data/input/encode/values.h"
#include "io/blob/parallel.h"
#include "registry/model_io/job_files.h"
#include "registry/model_io/manifest.h"
#include "registry/model_io/version_rows.h"
#include "serving/export/table_file.h"
#include "serving/predict/dump.h"

namespace nightjar {
namespace {

// Not report.json, which would make the folder pass for a model.
constexpr std::string_view kExportedReport = "model.json";
// Each open file takes a descriptor or an upload's buffer. More matrices take further passes.
constexpr int kMostOpenTables = 128;

// A matrix may have any name. "~" needs no escape in a URL, and readers skip a file that starts
// with "." or "_".
std::string FileNameOf(const pb::MatrixSpec& matrix) {
  std::string name;
  for (const char c : matrix.name()) {
    const bool plain =
        absl::ascii_isalnum(c) || (!name.empty() && (c == '.' || c == '_' || c == '-'));
    name += plain ? std::string(1, c) : absl::StrFormat("~%02X", static_cast<uint8_t>(c));
  }
  return name + ".parquet";
}

std::set<std::string> FileNamesOf(const pb::JobSpec& job) {
  std::set<std::string> names;
  for (const pb::MatrixSpec& matrix : job.matrices()) names.insert(FileNameOf(matrix));
  return names;
}

// Removes the earlier export's tables that `job` will not replace, and then its report, which must
// not vouch for a mixture of two versions. The report goes last, since only it names those tables.
absl::Status RemoveEarlierExport(const pb::JobSpec& job, const std::string& folder) {
  const std::string report = JoinUrl(folder, kExportedReport);
  // The folder may be one that cannot be read. WarnOfOtherTables names what is left.
  const auto earlier = ParseManifest(report, ReadBlob(report).value_or(""));
  const std::set<std::string> own = FileNamesOf(job);
  for (const std::string& name : earlier.ok() ? FileNamesOf(earlier->job()) : own) {
    if (!own.contains(name)) NJ_RETURN_IF_ERROR(RemoveBlob(JoinUrl(folder, name)));
  }
  return RemoveBlob(report);
}

// A table that no report names may be the user's own, so it stays.
void WarnOfOtherTables(const pb::JobSpec& job, const std::string& folder) {
  const std::set<std::string> own = FileNamesOf(job);
  std::vector<std::string> names = ListNames(folder).value_or(std::vector<std::string>());
  std::erase_if(names, [&](const std::string& name) {
    return !name.ends_with(".parquet") || own.contains(name);
  });
  if (names.empty()) return;
  spdlog::warn("{} also holds {}{}, which this export did not write", PublicUrl(folder),
               Excerpt(names[0]), names.size() > 1 ? " and other Parquet files" : "");
}

// An export that was killed leaves hidden drafts or unfinished uploads, as large as its tables.
// Storage that cannot be listed can still be written, so failures do not count.
void RemoveUnfinishedTables(const pb::JobSpec& job, const std::string& folder) {
  std::set<std::string> tables;
  for (const pb::MatrixSpec& matrix : job.matrices()) {
    tables.insert(JoinUrl(folder, FileNameOf(matrix)));
  }
  for (const std::string& name : ListNames(folder).value_or(std::vector<std::string>())) {
    const std::string whole = WithoutDraftMarks(name);
    if (whole == name || !tables.contains(JoinUrl(folder, whole))) continue;
    RemoveBlob(JoinUrl(folder, name)).IgnoreError();
  }
  AbortUploads(folder, [&](const std::string& url) { return tables.contains(url); }).IgnoreError();
}

// One pass over a version's parts, which writes the files of some matrices.
class TablePass {
 public:
  TablePass(const std::string& model, const pb::ModelIndex& index)
      : model_(model), index_(index), job_(index.job()), files_(job_.matrices_size()) {}

  absl::Status Open(int first, const std::string& folder) {
    for (int i = first; i < std::min(first + kMostOpenTables, job_.matrices_size()); ++i) {
      const pb::MatrixSpec& matrix = job_.matrices(i);
      has_embeddings_ |= IsEmbedding(matrix);
      NJ_ASSIGN_OR_RETURN(files_[i],
                          TableFile::Create(JoinUrl(folder, FileNameOf(matrix)), matrix));
    }
    return absl::OkStatus();
  }

  // A failure to write, which is no fault of the model, also goes to `written`.
  absl::Status CopyPart(ShardId shard, absl::Status& written) const {
    const ShardMap map(job_);
    GroupEncoder encoder;
    TableFile* file = nullptr;  // The one that `keys` and `values` are for.
    std::vector<Key> keys;
    Bytes values;
    const auto flush = [&] {
      if (!keys.empty()) written = file->AddGroup(keys, values.view(), encoder);
      keys.clear();
      values.Resize(0);
      return written;
    };
    const auto add = [&](const RowBatch& rows) -> absl::Status {
      if (files_[rows.matrix].get() != file) NJ_RETURN_IF_ERROR(flush());
      file = files_[rows.matrix].get();
      if (file == nullptr) return absl::OkStatus();
      const pb::MatrixSpec& matrix = job_.matrices(static_cast<int>(rows.matrix));
      for (const Key key : rows.keys) keys.push_back(map.GlobalKey(matrix, shard, key));
      values.Append(rows.values);
      return keys.size() < file->group_rows() ? absl::OkStatus() : flush();
    };
    NJ_RETURN_IF_ERROR(has_embeddings_ ? ReadWeightsOfPart(model_, index_, shard, add)
                                       : ReadHeadWeightsOfPart(model_, index_, shard, add));
    return flush();
  }

  // Only after every part has been copied, since a part's checksum is known only at its end.
  absl::Status Commit() const {
    return ForEachInParallel(files_.size(), [&](size_t i) {
      if (files_[i] == nullptr) return absl::OkStatus();
      const pb::MatrixSpec& matrix = job_.matrices(static_cast<int>(i));
      if (IsSparse(matrix) || files_[i]->rows() < matrix.rows()) WarnOfNoise(job_, i);
      return files_[i]->Commit(job_.id());
    });
  }

 private:
  const std::string& model_;
  const pb::ModelIndex& index_;
  const pb::JobSpec& job_;
  std::vector<std::unique_ptr<TableFile>> files_;  // By matrix. Null for those of other passes.
  bool has_embeddings_ = false;
};

// Returns only the faults of the model. Those of the output go to `written`.
absl::Status ExportVersion(const std::string& model, const Manifest& version,
                           const std::string& folder, absl::Status& written) {
  RemoveUnfinishedTables(version.job(), folder);
  for (int first = 0; first < version.job().matrices_size(); first += kMostOpenTables) {
    TablePass pass(model, version.index);
    written = pass.Open(first, folder);
    if (!written.ok()) return absl::OkStatus();
    std::vector<absl::Status> writes(version.index.parts_size());
    absl::Status read = ForEachInParallel(
        writes.size(), [&](size_t shard) { return pass.CopyPart(shard, writes[shard]); });
    for (const absl::Status& write : writes) written.Update(write);
    if (written.ok() && !read.ok()) return read;
    if (written.ok() && first == 0) written = RemoveEarlierExport(version.job(), folder);
    if (written.ok()) written = pass.Commit();
    if (!written.ok()) return absl::OkStatus();
  }
  written = WriteBlob(JoinUrl(folder, kExportedReport), version.text);
  if (written.ok()) WarnOfOtherTables(version.job(), folder);
  return absl::OkStatus();
}

}  // namespace

absl::Status ExportTables(const std::string& model, const std::string& folder) {
  absl::Status written;
  NJ_RETURN_IF_ERROR(ReadCurrentModel(model, [&](const Manifest& version) {
    return ExportVersion(model, version, folder, written);
  }));
  StopParquetReader();  // Its time counts once it has ended.
  return written;
}

}  // namespace nightjar
