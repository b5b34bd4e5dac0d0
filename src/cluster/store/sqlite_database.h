#pragma once

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "cluster/records/store.pb.h"

struct sqlite3;

namespace nightjar {

// The embedded store's file. Each call is one statement, so no lock is held between calls.
class SqliteDatabase {
 public:
  explicit SqliteDatabase(std::filesystem::path file) : file_(std::move(file)) {}
  SqliteDatabase(const SqliteDatabase&) = delete;
  ~SqliteDatabase();

  pb::StoreReply Answer(const pb::StoreCall& call);

 private:
  absl::Status Open();
  absl::Status Prepare();
  absl::StatusOr<pb::StoreReply> Query(const char* sql, const pb::StoreCall& call = {});
  absl::Status LastError() const;

  std::filesystem::path file_;
  sqlite3* database_ = nullptr;
};

}  // namespace nightjar
