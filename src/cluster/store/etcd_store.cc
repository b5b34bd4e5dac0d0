#include <absl/strings/str_cat.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <xxhash.h>

#include <set>

#include "cluster/store/backends.h"
#include "cluster/store/etcd_gateway.h"
#include "cluster/store/etcd_history.h"
#include "cluster/store/etcd_json.h"
#include "cluster/store/etcd_outage.h"
#include "cluster/store/etcd_transfer.h"
#include "io/os/files.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

using nlohmann::json;

class EtcdStore final : public Store {
 public:
  EtcdStore(EtcdAddress address, std::string prefix)
      : gateway_(std::move(address)), prefix_(std::move(prefix)) {}

  // etcd's reads are linearizable unless asked to be otherwise.
  absl::StatusOr<StoreEntry> Get(std::string_view key) override {
    NJ_ASSIGN_OR_RETURN(const auto reply, gateway_.Call("kv/range", {{"key", FullKey(key)}}));
    NJ_ASSIGN_OR_RETURN(auto entries, EntriesIn(reply.body));
    return entries.empty() ? StoreEntry{std::string(key)} : std::move(entries.front());
  }

  absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) override {
    const std::string begin = prefix_ + std::string(prefix);
    const json range = EtcdRange(begin, EndOfPrefix(begin));
    NJ_ASSIGN_OR_RETURN(const auto reply, gateway_.Call("kv/range", range));
    return EntriesIn(reply.body);
  }

  absl::Status RenewLease(std::string_view key, Duration lifetime) override {
    NJ_ASSIGN_OR_RETURN(const auto renewed,
                        gateway_.Call("lease/keepalive", {{"ID", LeaseOf(key)}}));
    if (EtcdNumber(renewed.body, "TTL") > 0) return absl::OkStatus();
    const json grant{{"ID", LeaseOf(key)}, {"TTL", std::to_string(lifetime / 1s)}};
    const absl::Status granted = gateway_.Call("lease/grant", grant).status();
    return absl::IsAlreadyExists(granted) ? absl::OkStatus() : granted;
  }

  // The list saves a call for each live key, but only the leader can say that a lease is gone. A
  // member's list may lag, and recent releases refuse it if any lease holds another user's key.
  absl::StatusOr<std::vector<bool>> AreLeased(const std::vector<StoreEntry>& entries) override {
    std::set<std::string> listed;
    if (auto list = gateway_.Call("kv/lease/leases", json::object()); !EtcdDenied(list.status())) {
      NJ_RETURN_IF_ERROR(list.status());
      for (const json& lease : list->body["leases"]) listed.insert(lease.value("ID", ""));
    }
    std::vector<bool> leased;
    for (const StoreEntry& entry : entries) {
      leased.push_back(listed.contains(LeaseOf(entry.key)));
      if (leased.back()) continue;
      NJ_ASSIGN_OR_RETURN(const auto lease,
                          gateway_.Call("kv/lease/timetolive", {{"ID", LeaseOf(entry.key)}}));
      leased.back() = EtcdNumber(lease.body, "grantedTTL") > 0;
    }
    return leased;
  }

  // Some releases tell only their root user of an alarm, but all refuse a write when full. This one
  // never takes effect, since etcd's first write is revision 2.
  absl::Status CheckHasRoom() override {
    NJ_RETURN_IF_ERROR(IfAt("room", 1, {{"request_put", {{"key", FullKey("room")}}}}).status());
    return history_.MakeRoom();
  }

  void Disconnect() override { gateway_.Disconnect(); }
  void NeverDeferLogins() override { gateway_.NeverDeferLogins(); }

 private:
  absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                    std::string_view value, Glance* glance) override {
    NJ_RETURN_IF_ERROR(history_.BeforeWrite());
    const json put{{"request_put", {{"key", FullKey(key)}, {"value", EtcdEncoded(value)}}}};
    NJ_ASSIGN_OR_RETURN(auto reply, IfAt(key, expected, put, glance));
    if (reply.body.value("succeeded", false)) {
      if (const json& responses = reply.body["responses"]; glance && responses.size() == 3) {
        NJ_ASSIGN_OR_RETURN(const auto seen,
                            EntriesIn(responses[2].value("response_range", json())));
        glance->version = seen.empty() ? kAbsent : seen[0].version;
      }
      const StoreVersion revision = EtcdNumber(reply.body["header"], "revision");
      history_.AfterWrite(revision, value.size());
      return revision;
    }

    NJ_ASSIGN_OR_RETURN(const auto found, EntriesIn(reply.body["responses"][0]["response_range"]));
    if (!reply.repeated) return kAbsent;
    if (!found.empty() && found[0].version > expected && found[0].value == value) {
      return found[0].version;
    }
    return AsEtcdOutage(
        absl::UnavailableError("etcd's reply was lost, and another writer has changed the key"));
  }

  absl::StatusOr<bool> Erase(std::string_view key, StoreVersion expected) override {
    NJ_ASSIGN_OR_RETURN(auto reply,
                        IfAt(key, expected, {{"request_delete_range", {{"key", FullKey(key)}}}}));
    if (reply.body.value("succeeded", false)) return true;
    NJ_ASSIGN_OR_RETURN(const auto found, EntriesIn(reply.body["responses"][0]["response_range"]));
    return found.empty();
  }

  // Runs `operation` if the key is at `version`, and otherwise reads the key.
  absl::StatusOr<EtcdGateway::Reply> IfAt(std::string_view key, StoreVersion version,
                                          const json& operation, const Glance* glance = nullptr) {
    const json compare{
        {"key", FullKey(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(version)}};
    const json read{{"request_range", {{"key", FullKey(key)}}}};
    json success = json::array({operation, history_.Tally()});
    if (glance != nullptr) {
      success.push_back({{"request_range", {{"key", FullKey(glance->key)}, {"keys_only", true}}}});
    }
    return gateway_.Call("kv/txn", {{"compare", json::array({compare})},
                                    {"success", success},
                                    {"failure", json::array({read})}});
  }

  std::string FullKey(std::string_view key) const {
    return EtcdEncoded(prefix_ + std::string(key));
  }

  // A positive 64-bit number.
  std::string LeaseOf(std::string_view key) const {
    const std::string name = FullKey(key);
    return std::to_string(XXH3_64bits(name.data(), name.size()) >> 1 | 1);
  }

  StoreEntry EntryOf(const json& pair) const {
    return {.key = EtcdDecoded(pair, "key").substr(prefix_.size()),
            .value = EtcdDecoded(pair, "value"),
            .version = EtcdNumber(pair, "mod_revision"),
            .history = {EtcdNumber(pair, "create_revision"), EtcdNumber(pair, "version")}};
  }

  absl::StatusOr<std::vector<StoreEntry>> EntriesIn(const json& range) const {
    std::vector<StoreEntry> entries;
    if (!range.contains("kvs")) return entries;
    for (const json& pair : range["kvs"]) {
      const std::string key = EtcdDecoded(pair, "key");
      if (!key.starts_with(prefix_)) {
        return AsEtcdOutage(
            absl::UnavailableError("etcd's reply has a key that was not asked for"));
      }
      if (key != history_.TallyKey()) entries.push_back(EntryOf(pair));
    }
    return entries;
  }

  EtcdGateway gateway_;
  std::string prefix_;
  EtcdHistory history_{gateway_, prefix_};
};

absl::Status CheckAccess(const EtcdAddress& address) {
  const pb::StoreAccess& files = address.files;
  if (!address.tls && !(files.ca() + files.cert() + files.key()).empty()) {
    return absl::InvalidArgumentError(
        "--store-ca, --store-cert and --store-key need a store that starts with etcds://");
  }
  if (files.cert().empty() && !files.key().empty()) {
    return absl::InvalidArgumentError("--store-key needs --store-cert");
  }
  for (const std::string& file : {files.ca(), files.cert(), files.key(), files.login()}) {
    if (!file.empty() && access(file.c_str(), R_OK) != 0) {
      return absl::InvalidArgumentError(FileError("read", file).message());
    }
  }
  return absl::OkStatus();
}

struct EtcdPlace {
  EtcdAddress address;
  std::string prefix;
};

absl::StatusOr<EtcdPlace> ParseEtcdUrl(const std::string& url, const pb::StoreAccess& access) {
  const std::string bare = TakeLogin(url);
  const size_t start = bare.find("://") + 3;
  const std::string location = bare.substr(start);
  const std::pair<std::string, std::string> parts =
      absl::StrSplit(location, absl::MaxSplits('/', 1));
  std::vector<std::string> members = absl::StrSplit(parts.first, ',');
  for (const std::string& member : members) {
    const size_t colon = member.rfind(':');
    uint32_t port = 0;
    if (colon == 0 || colon == std::string::npos ||
        !absl::SimpleAtoi(member.substr(colon + 1), &port) || port > UINT16_MAX) {
      return absl::InvalidArgumentError(
          absl::StrCat("etcd member '", member, "' is not HOST:PORT"));
    }
  }
  std::string prefix = parts.second.empty() ? "nightjar" : parts.second;
  // A URL cannot hold a bare "@" here. Other escapes stay, as existing clusters have them in keys.
  absl::StrReplaceAll({{"%40", "@"}, {"%2540", "%40"}}, &prefix);
  if (!prefix.ends_with('/')) prefix += '/';
  EtcdAddress address{std::move(members), bare.starts_with("etcds:"), access};
  if (const std::string whole = WithLogin(bare); whole != bare) {
    address.escaped_login = whole.substr(start, whole.size() - bare.size() - 1);
  }
  NJ_RETURN_IF_ERROR(CheckAccess(address));
  return EtcdPlace{std::move(address), "/" + prefix};
}

}  // namespace

absl::StatusOr<std::unique_ptr<Store>> OpenEtcdStore(const std::string& url,
                                                     const pb::StoreAccess& access) {
  NJ_ASSIGN_OR_RETURN(const EtcdPlace place, ParseEtcdUrl(url, access));
  return std::make_unique<EtcdStore>(place.address, place.prefix);
}

bool EtcdAnswersStrangers(const std::string& url, const pb::StoreAccess& access) {
  pb::StoreAccess stranger;
  stranger.set_ca(access.ca());
  absl::StatusOr<EtcdPlace> place = ParseEtcdUrl(url, stranger);
  if (!place.ok()) return false;
  place->address.escaped_login.clear();
  return EtcdStore(place->address, place->prefix).Get("stranger").ok();
}

}  // namespace nightjar
