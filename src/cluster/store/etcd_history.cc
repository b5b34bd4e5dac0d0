#include "cluster/store/etcd_history.h"

#include <spdlog/spdlog.h>

#include "cluster/store/etcd_json.h"
#include "cluster/store/etcd_outage.h"
#include "cluster/store/etcd_transfer.h"

namespace nightjar {
namespace {

using nlohmann::json;

// An etcd of this size is worth compacting. One that is shared keeps this much room for others.
constexpr uint64_t kHistoryBytes = 64 << 20;
constexpr uint64_t kRevisionsBetweenChecks = 1000;

constexpr char kHistoryAdvice[] =
    "Nightjar does not compact it, as other programs may need its history, or as this user may "
    "not. Start etcd with --auto-compaction-retention=1h, or run etcdctl compact";

// As the start of a range it is the first key, and as the end it lies beyond the last.
constexpr std::string_view kOutermostKey("\0", 1);

}  // namespace

json EtcdHistory::Tally() const { return {{"request_put", {{"key", EtcdEncoded(TallyKey())}}}}; }

// Each revision has one writer, who takes that turn.
void EtcdHistory::AfterWrite(uint64_t revision, uint64_t bytes) {
  const bool our_turn = revision % kRevisionsBetweenChecks == 0;
  if ((unchecked_bytes_ += bytes) < kBytesBetweenChecks && !our_turn) return;
  unchecked_bytes_ = 0;
  MakeRoom().IgnoreError();  // The next write is refused.
}

absl::Status EtcdHistory::MakeRoom() {
  const auto status = gateway_.Call("maintenance/status", json::object());
  if (!absl::IsUnavailable(status.status()) || EtcdDenied(status.status())) {
    const bool is_small = status.ok() && EtcdNumber(status->body, "dbSizeInUse") < kHistoryBytes;
    is_nearly_full_ = !is_small && !CompactIfOursAlone() && IsNearlyFull();
  }
  if (!is_nearly_full_) return absl::OkStatus();
  // etcd counts what a compaction has freed only once it writes again, and nobody else may. A lease
  // is a write that adds no history.
  gateway_.Call("lease/grant", {{"TTL", "1"}}).IgnoreError();
  return AsEtcdOutage(absl::ResourceExhaustedError(
      std::string("etcd is near its quota, so the job writes no more to it. ") + kHistoryAdvice));
}

bool EtcdHistory::CompactIfOursAlone() {
  std::optional<uint64_t> revision = AloneByTally();
  if (!revision) revision = AloneBySearch();
  return revision && gateway_.Call("kv/compaction", {{"revision", std::to_string(*revision)}}).ok();
}

std::optional<uint64_t> EtcdHistory::AloneByTally() {
  auto tally = gateway_.Call("kv/range", {{"key", EtcdEncoded(TallyKey())}});
  if (!tally.ok() || !tally->body.contains("kvs")) return std::nullopt;
  const uint64_t revision = EtcdNumber(tally->body["header"], "revision");
  // An empty etcd is at revision 1.
  if (EtcdNumber(tally->body["kvs"][0], "version") + 1 != revision) return std::nullopt;
  return revision;
}

// For an etcd that an earlier release has written to, or whose other programs' history is gone.
std::optional<uint64_t> EtcdHistory::AloneBySearch() {
  // A search writes, and has etcd read its whole history. A job that waits must not repeat that.
  if (const uint64_t known = foreign_deletion_; known != 0) {
    const json then{{"key", EtcdEncoded(TallyKey())}, {"revision", std::to_string(known)}};
    if (!absl::IsOutOfRange(gateway_.Call("kv/range", then).status())) return std::nullopt;
  }
  const auto transact = [&](const auto&... operations) {
    return gateway_.Call("kv/txn", {{"success", json::array({operations...})}});
  };
  const auto count = [](std::string_view begin, std::string_view end) {
    json range = EtcdRange(begin, end);
    range["count_only"] = true;
    return json{{"request_range", range}};
  };
  auto counts = transact(count(kOutermostKey, kOutermostKey), count(prefix_, EndOfPrefix(prefix_)));
  if (!counts.ok()) return std::nullopt;
  json& responses = counts->body["responses"];
  if (responses[0]["response_range"]["count"] != responses[1]["response_range"]["count"]) {
    return std::nullopt;
  }
  const uint64_t revision = EtcdNumber(counts->body["header"], "revision");

  // Keys that are gone may still have a history, which only a watch shows. A watch never says that
  // it has caught up. So each side of the prefix is watched together with one marker inside it.
  const std::string last_marker = prefix_ + '\xff';
  for (const char* operation : {"request_put", "request_delete_range"}) {
    const auto on = [&](const std::string& key) {
      return json{{operation, {{"key", EtcdEncoded(key)}}}};
    };
    if (!transact(on(prefix_), on(last_marker), Tally()).ok()) return std::nullopt;
  }
  const bool is_alone = ShowsOnlyOurDeletions(kOutermostKey, prefix_ + '\0', revision) &&
                        ShowsOnlyOurDeletions(last_marker, kOutermostKey, revision);
  return is_alone ? std::optional(revision) : std::nullopt;
}

// Whether the range's history, as far as etcd has it, deletes only our keys until after `revision`.
bool EtcdHistory::ShowsOnlyOurDeletions(std::string_view begin, std::string_view end,
                                        uint64_t revision) {
  const auto watch_after = [&](uint64_t compacted) {
    json watch = EtcdRange(begin, end);
    watch["start_revision"] = std::to_string(compacted + 1);
    watch["filters"] = json::array({"NOPUT"});
    return gateway_.Call(kEtcdWatch, {{"create_request", watch}});
  };
  auto reply = watch_after(0);
  if (reply.ok() && reply->body.contains("compact_revision")) {
    reply = watch_after(EtcdNumber(reply->body, "compact_revision"));
  }
  if (!reply.ok() || reply->body["events"].empty()) return false;
  json& events = reply->body["events"];
  for (json& event : events) {
    if (EtcdDecoded(event["kv"], "key").starts_with(prefix_)) continue;
    foreign_deletion_ = EtcdNumber(event["kv"], "mod_revision");
    return false;
  }
  return EtcdNumber(events.back()["kv"], "mod_revision") > revision;
}

// Only etcd's metrics give its quota, and they need no rights.
bool EtcdHistory::IsNearlyFull() {
  const auto metrics = gateway_.Call(kEtcdMetrics, json::object());
  if (!metrics.ok()) return is_nearly_full_;
  const double used = metrics->body.value("etcd_mvcc_db_total_size_in_use_in_bytes", 0.0);
  const double quota = metrics->body.value("etcd_server_quota_backend_bytes", 0.0);
  if (used < kHistoryBytes) return false;
  if (!has_warned_.exchange(true)) {
    spdlog::warn("etcd holds {:.0f} MB. {}", used / 1e6, kHistoryAdvice);
  }
  return quota > 0 && used + kHistoryBytes > quota;
}

}  // namespace nightjar
