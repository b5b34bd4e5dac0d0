#include "cluster/store/store.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <linux/magic.h>
#include <sqlite3.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/vfs.h>
#include <sys/wait.h>

#include <array>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <atomic>
#include <deque>
#include <filesystem>
#include <fstream>
#include <thread>

#include "base/time.h"
#include "cluster/store/etcd_gateway.h"
#include "cluster/store/etcd_json.h"
#include "cluster/store/signed_store.h"
#include "io/os/process.h"

namespace {
// Of any thread. It has no lock, which a fork could leave held.
std::array<std::atomic<ino_t>, 256> synced_files;
std::atomic<size_t> syncs;
}  // namespace

// Stands in for the C library's, to see what is synced.
extern "C" int fsync(int fd) {
  struct stat status {};
  if (fstat(fd, &status) == 0) synced_files[syncs++ % synced_files.size()] = status.st_ino;
  return static_cast<int>(syscall(SYS_fsync, fd));
}

// Likewise, so that a folder with this name seems to be on NFS, in the store's child too.
extern "C" int statfs(const char* path, struct statfs* disk) {
  const int result = static_cast<int>(syscall(SYS_statfs, path, disk));
  if (std::string_view(path).ends_with("/on-nfs")) disk->f_type = NFS_SUPER_MAGIC;
  return result;
}

namespace nightjar {
namespace {

using testing::HasSubstr;

struct TempFolder {
  ~TempFolder() { std::filesystem::remove_all(path); }
  std::string path = testing::TempDir() + "nightjar-" + RandomHex(8);
};

class Child {
 public:
  explicit Child(const std::function<void()>& body) : pid_(fork()) {
    if (pid_ != 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    body();
    _exit(0);
  }
  Child(const Child&) = delete;
  ~Child() {
    Signal(SIGKILL);
    waitpid(pid_, nullptr, 0);
  }
  void Signal(int signal) const { kill(pid_, signal); }

 private:
  pid_t pid_;
};

// A killed writer's store process outlives it for a moment, and removes files as it closes.
struct AwaitOrphans {
  AwaitOrphans() { prctl(PR_SET_CHILD_SUBREAPER, 1); }
  ~AwaitOrphans() {
    while (wait(nullptr) > 0) {
    }
    prctl(PR_SET_CHILD_SUBREAPER, 0);
  }
};

class EtcdCluster {
 public:
  explicit EtcdCluster(int size, const std::string& options = "") {
    // An address of its own keeps its ports free of other tests.
    const std::string host = absl::StrCat("127.1.", getpid() / 256 % 256, ".", getpid() % 256);
    const std::vector<std::string> ports = FreePorts(host, 2 * size);
    std::vector<std::string> peers;
    for (int i = 0; i < size; ++i)
      peers.push_back(absl::StrCat("m", i, "=http://", ports[size + i]));
    for (int i = 0; i < size; ++i) {
      addresses_.push_back(ports[i]);
      const std::string command = absl::StrCat(
          "exec etcd --name m", i, " --data-dir ", folder_.path, "/", i, " ", options,
          " --listen-client-urls http://", ports[i], " --advertise-client-urls http://", ports[i],
          " --listen-peer-urls http://", ports[size + i], " --initial-advertise-peer-urls http://",
          ports[size + i], " --initial-cluster ", absl::StrJoin(peers, ","), " 2>/dev/null");
      members_.emplace_back([&] { execl("/bin/sh", "sh", "-c", command.c_str(), nullptr); });
    }
    const auto store = Store::Open(url()).value();
    for (int tries = 0; tries < 10 && !store->Get("ready").ok();) ++tries;
  }

  std::string url() const { return "etcd://" + absl::StrJoin(addresses_, ","); }
  const std::vector<std::string>& addresses() const { return addresses_; }
  const Child& member(int index) const { return members_[index]; }

 private:
  static std::vector<std::string> FreePorts(const std::string& host, int count) {
    asio::io_context io;
    std::deque<asio::ip::tcp::acceptor> held;
    std::vector<std::string> ports;
    while (std::ssize(ports) < count) {
      held.emplace_back(io, asio::ip::tcp::endpoint(asio::ip::make_address(host), 0));
      ports.push_back(absl::StrCat(host, ":", held.back().local_endpoint().port()));
    }
    return ports;
  }

  TempFolder folder_;
  std::vector<std::string> addresses_;
  std::deque<Child> members_;
};

// Adds 1 to a counter, and says what is known: OK, Aborted (not added) or Unavailable (maybe).
absl::Status Increment(Store& store, const std::string& writer) {
  const auto entry = store.Get("counter");
  if (!entry.ok()) return absl::AbortedError("not tried");
  const int count = entry->version == kAbsent ? 0 : std::stoi(entry->value);
  return store.CompareAndSwap("counter", entry->version, absl::StrCat(count + 1, " ", writer))
      .status();
}

// Three writers compete while `meanwhile` runs. It gets a function that waits for more successes.
void ExpectExactCount(const std::string& url,
                      const std::function<void(const std::function<void()>&)>& meanwhile) {
  std::atomic<int> added = 0;
  std::atomic<int> unknown = 0;
  std::vector<std::unique_ptr<Store>> stores;
  while (stores.size() < 3) stores.push_back(Store::Open(url).value());
  {
    std::vector<std::jthread> writers;
    for (const auto& store : stores) {
      writers.emplace_back([&, name = RandomHex(4)](const std::stop_token& stop) {
        while (!stop.stop_requested()) {
          const absl::Status status = Increment(*store, name);
          if (!absl::IsAborted(status)) ++(status.ok() ? added : unknown);
        }
      });
    }
    meanwhile([&] {
      const int goal = added + 30;
      for (int i = 0; i < 6000 && added < goal; ++i) std::this_thread::sleep_for(10ms);
      EXPECT_GE(added, goal);
    });
  }
  const int count = std::stoi(stores[0]->Get("counter").value().value);
  EXPECT_GE(count, added);
  EXPECT_LE(count, added + unknown);
}

class StoreTest : public testing::TestWithParam<std::string> {
 protected:
  TempFolder folder_;
  std::unique_ptr<EtcdCluster> etcd_ =
      GetParam() == "etcd" ? std::make_unique<EtcdCluster>(1) : nullptr;
  std::string url_ = etcd_ ? etcd_->url() : "sqlite://" + folder_.path;
  std::unique_ptr<Store> store_ = Store::Open(url_).value();
};

INSTANTIATE_TEST_SUITE_P(Both, StoreTest, testing::Values("sqlite", "etcd"),
                         [](const auto& info) { return info.param; });

TEST_P(StoreTest, SwapsOnlyFromTheCurrentVersion) {
  const std::string binary("a\0\xff", 3);
  EXPECT_EQ(store_->Get("k").value().version, kAbsent);
  const StoreVersion first = store_->CompareAndSwap("k", kAbsent, binary).value();
  EXPECT_TRUE(absl::IsAborted(store_->CompareAndSwap("k", kAbsent, binary).status()));
  EXPECT_EQ(Store::Open(url_).value()->Get("k").value().value, binary);
  const StoreVersion second = store_->CompareAndSwap("k", first, "").value();
  EXPECT_GT(second, first);
  EXPECT_EQ(store_->Get("k").value().version, second);
  ASSERT_TRUE(store_->Delete("k").ok() && store_->Delete("k").ok());
  EXPECT_TRUE(absl::IsAborted(store_->CompareAndSwap("k", second, "x").status()));
  EXPECT_GT(store_->CompareAndSwap("k", kAbsent, "x").value(), second);
}

TEST_P(StoreTest, DeletesOnlyTheVersionThatWasSeen) {
  const StoreVersion first = store_->CompareAndSwap("k", kAbsent, "a").value();
  const StoreVersion second = store_->CompareAndSwap("k", first, "b").value();
  EXPECT_TRUE(absl::IsAborted(store_->CompareAndDelete("k", first)));
  EXPECT_EQ(store_->Get("k").value().value, "b");
  EXPECT_TRUE(store_->CompareAndDelete("k", second).ok());
  EXPECT_TRUE(store_->CompareAndDelete("k", second).ok());
  EXPECT_EQ(store_->Get("k").value().version, kAbsent);
}

TEST_P(StoreTest, ADeleteThatSucceedsHasDeletedAKeyThatKeepsChanging) {
  const auto other = Store::Open(url_).value();
  for (int round = 0; round < 10; ++round) {
    StoreVersion version = store_->CompareAndSwap("k", kAbsent, "new").value();
    std::jthread writer([&] {
      for (int i = 0; i < 10 && version != kAbsent; ++i) {
        version = other->CompareAndSwap("k", version, std::to_string(i)).value_or(kAbsent);
      }
    });
    ASSERT_TRUE(store_->Delete("k").ok());
    ASSERT_EQ(store_->Get("k").value().version, kAbsent);
  }
}

TEST(EmbeddedStoreTest, SharesNoMemoryOnANetworkDisk) {
  const TempFolder folder;
  for (const std::string name : {"/on-nfs", "/local"}) {
    const auto store = Store::Open("sqlite://" + folder.path + name).value();
    ASSERT_TRUE(store->CompareAndSwap("k", kAbsent, "v").ok());
    EXPECT_EQ(std::filesystem::exists(folder.path + name + "/store.sqlite-shm"), name == "/local");
  }
}

TEST_P(StoreTest, ListsByPrefix) {
  for (const char* key : {"a/2", "a0", "a/1", "a", "b/1"}) {
    ASSERT_TRUE(store_->CompareAndSwap(key, kAbsent, key).ok());
  }
  const auto entries = store_->List("a/").value();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].key + entries[1].value, "a/1a/2");
  EXPECT_EQ(store_->List("").value().size(), 5);
  EXPECT_TRUE(Store::Open(url_ + "/other").value()->List("").value().empty());
}

TEST_P(StoreTest, TakesValuesUpToItsLimit) {
  std::string value(kMaxStoreValueBytes, 'x');
  const StoreVersion version = store_->CompareAndSwap("k", kAbsent, value).value();
  EXPECT_THAT(store_->CompareAndSwap("k", version, value + "x").status().ToString(),
              HasSubstr("at most"));
  EXPECT_TRUE(store_->Get("k").value().value == value);
}

TEST_P(StoreTest, CompetingWritersLoseNothing) {
  ExpectExactCount(url_, [](const auto& await_progress) { await_progress(); });
}

TEST(Store, NamesABadUrl) {
  EXPECT_THAT(Store::Open("redis://x").status().ToString(), HasSubstr("etcd://HOST:PORT"));
  EXPECT_THAT(Store::Open("etcd://a:1,b").status().ToString(), HasSubstr("'b' is not HOST:PORT"));
}

TEST(SqliteStore, PausedWriterBlocksNobody) {
  const TempFolder folder;
  const std::string url = "sqlite://" + folder.path;
  const AwaitOrphans orphans;
  const Child writer([&] {
    const auto store = Store::Open(url).value();
    while (true) Increment(*store, "child").IgnoreError();
  });
  const auto store = Store::Open(url).value();
  while (store->Get("counter").value().version == kAbsent) std::this_thread::sleep_for(1ms);
  for (int i = 0; i < 20; ++i) {
    std::this_thread::sleep_for(3ms);
    writer.Signal(SIGSTOP);
    ASSERT_TRUE(store->CompareAndSwap(std::to_string(i), kAbsent, "x").ok());
    writer.Signal(SIGCONT);
  }
}

TEST(SqliteStore, MakesItsNewFoldersDurable) {
  const TempFolder folder;
  for (auto& file : synced_files) file = 0;
  ASSERT_TRUE(Store::Open("sqlite://" + folder.path + "/new/store").ok());
  for (const std::string& path : {folder.path, folder.path + "/new"}) {
    struct stat status {};
    ASSERT_EQ(stat(path.c_str(), &status), 0);
    EXPECT_NE(std::find(synced_files.begin(), synced_files.end(), status.st_ino),
              synced_files.end())
        << path;
  }
}

TEST(SqliteStore, NamesAFileThatItCannotRead) {
  const TempFolder folder;
  const std::string url = "sqlite://" + folder.path;
  const std::string file = folder.path + "/store.sqlite";
  ASSERT_TRUE(Store::Open(url).ok());
  sqlite3* database = nullptr;
  sqlite3_open(file.c_str(), &database);
  sqlite3_exec(database, "PRAGMA user_version = 9", nullptr, nullptr, nullptr);
  sqlite3_close(database);
  EXPECT_THAT(Store::Open(url).status().ToString(), HasSubstr("store version 9"));
  std::ofstream(file) << std::string(5000, 'x');
  EXPECT_TRUE(absl::IsDataLoss(Store::Open(url).status()));
}

TEST(EtcdStore, ASwapTellsTheVersionOfAnotherKey) {
  const EtcdCluster etcd(1);
  const auto store = SignedStore(Store::Open(etcd.url()).value(), "secret");
  Glance glance{"first"};
  const StoreVersion second = store->CompareAndSwap("second", kAbsent, "a", &glance).value();
  EXPECT_EQ(glance.version, kAbsent);
  EXPECT_EQ(store->Get("second")->signer, Signer::kUs);
  const StoreVersion first = store->CompareAndSwap("first", kAbsent, "b").value();
  ASSERT_TRUE(store->CompareAndSwap("second", second, "c", &glance).ok());
  EXPECT_EQ(glance.version, first);
}

TEST(EtcdStore, OutlivesAnyPausedOrKilledMember) {
  const EtcdCluster etcd(3);
  ExpectExactCount(etcd.url(), [&](const auto& await_progress) {
    for (int i = 0; i < 3; ++i) {
      await_progress();
      etcd.member(i).Signal(SIGSTOP);
      await_progress();
      etcd.member(i).Signal(SIGCONT);
    }
    etcd.member(0).Signal(SIGKILL);
    await_progress();
  });
}

TEST(EtcdStore, SettlesAWriteThatTimedOut) {
  const EtcdCluster etcd(1);
  const auto store = Store::Open(etcd.url()).value();
  const StoreVersion first = store->CompareAndSwap("k", kAbsent, "a").value();
  etcd.member(0).Signal(SIGSTOP);
  const std::jthread waker([&] {
    std::this_thread::sleep_for(1500ms);
    etcd.member(0).Signal(SIGCONT);
  });
  const StoreVersion second = store->CompareAndSwap("k", first, "b").value();
  EXPECT_EQ(store->Get("k").value().version, second);
}

// These tests are about room. On a busy disk, syncing so many bytes would time the writes out.
constexpr char kSmallQuota[] = "--quota-backend-bytes 130000000 --unsafe-no-fsync";

// Eight clients in turn write 160 MB, up to the first failure.
absl::Status WriteBeyondTheQuota(const std::string& url) {
  StoreVersion version = kAbsent;
  for (int job = 0; job < 8; ++job) {
    const auto store = Store::Open(url).value();
    for (int tries = 0; tries < 10 && !store->Get("ready").ok();) ++tries;  // It logs in.
    for (int i = 0; i < 20; ++i) {
      NJ_ASSIGN_OR_RETURN(version,
                          store->CompareAndSwap("k", version, std::string(1'000'000 + i, 'x')));
    }
  }
  return absl::OkStatus();
}

TEST(EtcdStore, HistoryStaysInsideTheQuota) {
  EXPECT_EQ(WriteBeyondTheQuota(EtcdCluster(1, kSmallQuota).url()), absl::OkStatus());
}

// Returns the URL for a user who may read and write only Nightjar's prefix.
std::string LimitToPrefix(const EtcdCluster& etcd) {
  EtcdGateway root({.members = etcd.addresses()});
  const auto call = [&](const std::string& method, const nlohmann::json& fields) {
    EXPECT_EQ(root.Call(("auth/" + method).c_str(), fields).status(), absl::OkStatus()) << method;
  };
  for (const char* name : {"root", "alice"}) {
    call("user/add", {{"name", name}, {"password", "word"}});
    call("role/add", {{"name", name}});
    call("user/grant", {{"user", name}, {"role", name}});
  }
  nlohmann::json keys = EtcdRange("/nightjar/", "/nightjar0");
  keys["permType"] = "READWRITE";
  call("role/grant", {{"name", "alice"}, {"perm", keys}});
  call("enable", nlohmann::json::object());
  return "etcd://alice:word@" + etcd.addresses()[0];
}

TEST(EtcdStore, AUserOfOnePrefixCompactsOnlyWhereNobodyElseHasWritten) {
  for (const bool is_shared : {false, true}) {
    const EtcdCluster etcd(1, std::string(kSmallQuota) + " --bcrypt-cost 4");
    const auto first = Store::Open(etcd.url() + (is_shared ? "/other" : "")).value();
    ASSERT_TRUE(first->CompareAndSwap("gone", kAbsent, "x").ok());
    ASSERT_EQ(first->Delete("gone"), absl::OkStatus());
    const absl::Status status = WriteBeyondTheQuota(LimitToPrefix(etcd));
    EXPECT_EQ(status.ok(), !is_shared) << status;
    EXPECT_EQ(status.message().find("near its quota") != std::string::npos, is_shared) << status;
  }
}

TEST(EtcdStore, CompactsWhatAnEarlierReleaseWrote) {
  const EtcdCluster etcd(1, kSmallQuota);
  const nlohmann::json key{{"key", EtcdEncoded("/nightjar/old")}};
  ASSERT_TRUE(EtcdGateway({.members = etcd.addresses()}).Call("kv/put", key).ok());
  EXPECT_EQ(WriteBeyondTheQuota(etcd.url()), absl::OkStatus());
}

// The other program's key, and whether it has deleted that since.
class SharedEtcdTest : public testing::TestWithParam<std::pair<const char*, bool>> {};

INSTANTIATE_TEST_SUITE_P(Keys, SharedEtcdTest,
                         testing::Values(std::pair("/billing/rate", false),
                                         std::pair("/billing/rate", true),
                                         std::pair("/nightjar2/rate", true)));

// etcd's size includes pages that its next commit frees, so a store may stop a few megabytes early
// and then find room again. This adds values until those alone are over the line.
void TopUpToTheLine(EtcdGateway& etcd) {
  constexpr uint64_t kLine = 64 << 20;
  constexpr uint64_t kValueBytes = 1'000'000;
  nlohmann::json entry{{"key", EtcdEncoded("/nightjar/k")}};
  uint64_t values = EtcdNumber(etcd.Call("kv/range", entry).value().body["kvs"].at(0), "version");
  entry["value"] = EtcdEncoded(std::string(kValueBytes, 'x'));
  for (; values * kValueBytes < kLine; ++values) {
    ASSERT_EQ(etcd.Call("kv/put", entry).status(), absl::OkStatus());
  }
  const auto size = [&] {
    auto status = etcd.Call("maintenance/status", nlohmann::json::object());
    return EtcdNumber(status.value().body, "dbSizeInUse");
  };
  for (int tries = 0; tries < 300 && size() < kLine; ++tries) std::this_thread::sleep_for(100ms);
}

TEST_P(SharedEtcdTest, IsNeitherCompactedNorFilled) {
  const EtcdCluster etcd(1, kSmallQuota);
  EtcdGateway other({.members = etcd.addresses()});
  const auto [name, is_deleted] = GetParam();
  const nlohmann::json key{{"key", EtcdEncoded(name)}};
  nlohmann::json old = key;
  old["revision"] = other.Call("kv/put", key).value().body["header"]["revision"];
  ASSERT_EQ(other.Call(is_deleted ? "kv/deleterange" : "kv/put", key).status(), absl::OkStatus());

  EXPECT_THAT(WriteBeyondTheQuota(etcd.url()).message(), HasSubstr("near its quota"));
  EXPECT_EQ(other.Call("kv/range", old).value().body["count"], "1");
  TopUpToTheLine(other);
  const auto store = Store::Open(etcd.url()).value();
  EXPECT_THAT(store->CheckHasRoom().message(), HasSubstr("--auto-compaction-retention"));

  // A job may wait for days, so its tries must add no history.
  const auto revision = [&] {
    return other.Call("kv/range", key).value().body["header"]["revision"];
  };
  const nlohmann::json before = revision();
  EXPECT_FALSE(store->CompareAndSwap("new", kAbsent, "x").ok());
  EXPECT_EQ(revision(), before);

  // The other program can still write, and Nightjar goes on once the operator has compacted.
  const nlohmann::json compaction{
      {"revision", other.Call("kv/put", key).value().body["header"]["revision"]},
      {"physical", true}};
  ASSERT_EQ(other.Call("kv/compaction", compaction).status(), absl::OkStatus());
  for (int tries = 0; tries < 300 && !store->CheckHasRoom().ok(); ++tries) {
    std::this_thread::sleep_for(100ms);
  }
  EXPECT_EQ(store->CompareAndSwap("new", kAbsent, "x").status(), absl::OkStatus());
}

}  // namespace
}  // namespace nightjar
