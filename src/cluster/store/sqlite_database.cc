#include "cluster/store/sqlite_database.h"

#include <absl/strings/str_cat.h>
#include <linux/magic.h>
#include <sqlite3.h>
#include <sys/vfs.h>

#include <algorithm>
#include <array>

namespace nightjar {
namespace {

constexpr uint64_t kSchemaVersion = 1;
constexpr int kBusyMilliseconds = 5000;

// AUTOINCREMENT never reuses a number, and every write replaces its row.
constexpr const char* kCreateTable =
    "CREATE TABLE IF NOT EXISTS entries "
    "(version INTEGER PRIMARY KEY AUTOINCREMENT, key BLOB UNIQUE NOT NULL, value BLOB NOT NULL)";

const char* SqlFor(pb::StoreCall::Kind kind) {
  switch (kind) {
    case pb::StoreCall::GET:
      return "SELECT version, key, value FROM entries WHERE key = ?1";
    case pb::StoreCall::LIST:
      return "SELECT version, key, value FROM entries "
             "WHERE length(?1) = 0 OR substr(key, 1, length(?1)) = ?1 ORDER BY key";
    case pb::StoreCall::SWAP:
      return "REPLACE INTO entries (key, value) SELECT ?1, ?2 "
             "WHERE ?3 = coalesce((SELECT version FROM entries WHERE key = ?1), 0) "
             "RETURNING version";
    case pb::StoreCall::DELETE:
      return "DELETE FROM entries WHERE key = ?1 AND version = ?3 RETURNING version";
    default:
      return "SELECT 1";
  }
}

bool IsOnNetworkDisk(const std::filesystem::path& folder) {
  constexpr uint32_t kLustre = 0x0bd00bd0, kGpfs = 0x47504653, kBeeGfs = 0x19830326;
  constexpr auto kShared =
      std::to_array<uint32_t>({NFS_SUPER_MAGIC, SMB_SUPER_MAGIC, SMB2_SUPER_MAGIC, CIFS_SUPER_MAGIC,
                               CEPH_SUPER_MAGIC, AFS_SUPER_MAGIC, AFS_FS_MAGIC, V9FS_MAGIC,
                               OCFS2_SUPER_MAGIC, FUSE_SUPER_MAGIC, kLustre, kGpfs, kBeeGfs});
  struct statfs disk {};
  return statfs(folder.c_str(), &disk) == 0 &&
         std::ranges::count(kShared, static_cast<uint32_t>(disk.f_type)) > 0;
}

std::string Blob(sqlite3_stmt* statement, int column) {
  const auto* bytes = static_cast<const char*>(sqlite3_column_blob(statement, column));
  return bytes == nullptr ? "" : std::string(bytes, sqlite3_column_bytes(statement, column));
}

}  // namespace

SqliteDatabase::~SqliteDatabase() {
  // The last to close removes the log by its name, which may by now be that of a restored copy.
  // So a command that has only looked leaves the files as they are.
  if (database_ != nullptr && sqlite3_total_changes(database_) == 0) {
    sqlite3_db_config(database_, SQLITE_DBCONFIG_NO_CKPT_ON_CLOSE, 1, nullptr);
  }
  sqlite3_close(database_);
}

pb::StoreReply SqliteDatabase::Answer(const pb::StoreCall& call) {
  absl::Status status = database_ == nullptr ? Open() : absl::OkStatus();
  if (status.ok()) {
    auto reply = Query(SqlFor(call.kind()), call);
    if (reply.ok()) return *std::move(reply);
    status = reply.status();
  }
  pb::StoreReply reply;
  reply.set_code(status.raw_code());
  reply.set_error(std::string(status.message()));
  return reply;
}

absl::Status SqliteDatabase::Open() {
  absl::Status status =
      sqlite3_open(file_.c_str(), &database_) == SQLITE_OK ? Prepare() : LastError();
  // Two processes that set up a new file at once can fail each other without waiting.
  for (int tries = 0; tries < 100 && sqlite3_errcode(database_) == SQLITE_BUSY; ++tries) {
    sqlite3_sleep(10);
    status = Prepare();
  }
  if (!status.ok()) sqlite3_close(std::exchange(database_, nullptr));
  return status;
}

absl::Status SqliteDatabase::Prepare() {
  sqlite3_busy_timeout(database_, kBusyMilliseconds);
  // Syncs at every commit. FULL would fall short where SQLite declines to use a write-ahead log.
  NJ_RETURN_IF_ERROR(Query("PRAGMA synchronous = EXTRA").status());
  NJ_ASSIGN_OR_RETURN(const pb::StoreReply reply, Query("PRAGMA user_version"));
  const uint64_t version = reply.rows(0).version();
  if (version == kSchemaVersion) return absl::OkStatus();
  if (version != 0) {
    return absl::FailedPreconditionError(absl::StrCat(
        file_.string(), " has store version ", version, ", and this build reads ", kSchemaVersion));
  }
  const std::string set_version = absl::StrCat("PRAGMA user_version = ", kSchemaVersion);
  // The write-ahead log needs memory that all its users share, which two machines do not have.
  const char* set_journal = IsOnNetworkDisk(file_.parent_path()) ? "PRAGMA journal_mode = DELETE"
                                                                 : "PRAGMA journal_mode = WAL";
  for (const char* sql : {set_journal, kCreateTable, set_version.c_str()}) {
    NJ_RETURN_IF_ERROR(Query(sql).status());
  }
  return absl::OkStatus();
}

absl::StatusOr<pb::StoreReply> SqliteDatabase::Query(const char* sql, const pb::StoreCall& call) {
  sqlite3_stmt* statement = nullptr;
  if (sqlite3_prepare_v2(database_, sql, -1, &statement, nullptr) != SQLITE_OK) return LastError();
  // SQLite ignores parameters and columns that a statement does not have.
  sqlite3_bind_blob64(statement, 1, call.key().data(), call.key().size(), SQLITE_STATIC);
  sqlite3_bind_blob64(statement, 2, call.value().data(), call.value().size(), SQLITE_STATIC);
  sqlite3_bind_int64(statement, 3, static_cast<int64_t>(call.expected()));
  pb::StoreReply reply;
  while (sqlite3_step(statement) == SQLITE_ROW) {
    pb::StoreReply::Row& row = *reply.add_rows();
    row.set_version(sqlite3_column_int64(statement, 0));
    row.set_key(Blob(statement, 1));
    row.set_value(Blob(statement, 2));
  }
  if (sqlite3_finalize(statement) != SQLITE_OK) return LastError();
  return reply;
}

absl::Status SqliteDatabase::LastError() const {
  const int code = sqlite3_errcode(database_);
  const std::string message =
      absl::StrCat("store ", file_.string(), ": ", sqlite3_errmsg(database_));
  if (code == SQLITE_CORRUPT || code == SQLITE_NOTADB) return absl::DataLossError(message);
  if (code == SQLITE_CANTOPEN || code == SQLITE_READONLY)
    return absl::FailedPreconditionError(message);
  return absl::UnavailableError(message);
}

}  // namespace nightjar
