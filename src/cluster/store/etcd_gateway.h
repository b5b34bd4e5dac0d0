// Calls to etcd's JSON gateway, on whichever member answers.
//
// A slow etcd must not get more work for being slow. So a process makes one call at a time, and
// keeps one connection to each member. A request that outlasts its call stays in flight, and that
// member is asked nothing more until it has answered, or the request seems lost. See
// journal/store.md.
#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/time.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

struct EtcdAddress {
  std::vector<std::string> members;
  bool tls = false;
  pb::StoreAccess files;      // Read anew for each connection or login, so they may be rotated.
  std::string escaped_login;  // USER:PASSWORD, as in a URL.
};

class EtcdGateway {
 public:
  struct Reply {
    nlohmann::json body;
    bool repeated = false;  // An earlier try may also have reached etcd.
  };

  explicit EtcdGateway(EtcdAddress address);
  ~EtcdGateway();

  // `method` is a path below /v3/. The request must be safe to repeat. Thread-safe.
  // PermissionDenied if etcd and this process have never accepted each other's credentials. Once
  // they have, a refusal is Unavailable, as the credentials may be in the middle of a rotation.
  absl::StatusOr<Reply> Call(const char* method, const nlohmann::json& request);

  // Closes the connections, unless a login is in flight. The token stays valid.
  void Disconnect();
  void NeverDeferLogins() { defers_logins_ = false; }

 private:
  struct Member;
  class Exchange;
  // etcd holds a request whose token is newer than its data, as after a restore, until it times
  // out. So a token is dropped if requests time out with it, work without, and time out again.
  enum class Doubt { kNone, kTryWithout, kTryAgain };

  std::string BaseUrl(size_t member) const;

  const EtcdAddress address_;

  std::atomic<bool> defers_logins_ = true;
  std::mutex call_mutex_;  // Held for a whole call. It guards the rest.
  size_t preferred_;       // Random at first, so that the members share the clients.
  std::string token_;
  Doubt doubt_ = Doubt::kNone;
  void* multi_ = nullptr;  // libcurl's, which keeps the connections.
  std::vector<Member> members_;
  Duration patience_;  // With one member, before the next is asked too.
  bool accepted_ = false;
};

}  // namespace nightjar
