// Calls to etcd's JSON gateway, on whichever member answers.
#pragma once

#include <atomic>
#include <mutex>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/time.h"

namespace nightjar {

inline constexpr char kEtcdIsFull[] =
    "it has reached its quota and takes no writes. Run etcdctl compact, etcdctl defrag --cluster "
    "and etcdctl alarm disarm";

class EtcdGateway {
 public:
  struct Reply {
    nlohmann::json body;
    bool repeated = false;  // An earlier try may also have reached etcd.
  };

  explicit EtcdGateway(std::vector<std::string> members);
  ~EtcdGateway();

  // `method` is a path below /v3/. The request must be safe to repeat. Thread-safe.
  absl::StatusOr<Reply> Call(const char* method, const nlohmann::json& request);

 private:
  absl::StatusOr<nlohmann::json> Post(const std::string& url, const std::string& body,
                                      std::chrono::milliseconds limit, int& sends);
  void* TakeHandle();

  std::vector<std::string> members_;
  std::atomic<size_t> preferred_ = 0;
  std::mutex mutex_;
  std::vector<void*> idle_handles_;  // Each keeps its connections open.
};

}  // namespace nightjar
