// Calls to etcd's JSON gateway, on whichever member answers.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <nlohmann/json.hpp>
#include <stop_token>

#include "base/status.h"
#include "base/time.h"
#include "protocol/agent.pb.h"

namespace nightjar {

inline constexpr char kEtcdIsFull[] =
    "it has reached its quota and takes no writes. Run etcdctl compact, etcdctl defrag --cluster "
    "and etcdctl alarm disarm";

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

  // For a method that keeps replying, on the member that answered the last call. Returns when
  // `on_reply` is false, on any error, after some minutes, or once calls have left that member.
  void Stream(const char* method, const nlohmann::json& request,
              const std::function<bool(nlohmann::json)>& on_reply, const std::stop_token& stop);

 private:
  struct Try {
    std::string base_url;
    std::chrono::milliseconds limit;
    int sends = 0;
  };

  absl::StatusOr<nlohmann::json> PostAsUser(const char* method, const std::string& body,
                                            Try& attempt);
  absl::StatusOr<nlohmann::json> Post(const char* method, const std::string& body,
                                      const std::string& token, Try& attempt);
  absl::StatusOr<std::string> LogIn(Try attempt);
  std::string BaseUrl(size_t member) const;
  void* TakeHandle();
  void* NewHandle() const;

  const EtcdAddress address_;
  std::atomic<bool> accepted_ = false;
  std::atomic<size_t> preferred_;  // Random at first, so that the members share the agents.
  std::mutex mutex_;
  std::string token_;
  std::vector<void*> idle_handles_;  // Each keeps its connections open.
};

}  // namespace nightjar
