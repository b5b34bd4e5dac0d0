// One HTTP request to etcd's JSON gateway, and what its reply means.
#pragma once

#include <curl/curl.h>

#include <array>
#include <nlohmann/json.hpp>

#include "base/status.h"
#include "base/time.h"
#include "core/protocol/agent.pb.h"

namespace nightjar {

// Two methods whose answers are not one JSON object. A watch's reply is its first message after
// the one that it was created. The metrics become an object of numbers, empty if none are served.
inline constexpr char kEtcdWatch[] = "watch";
inline constexpr char kEtcdMetrics[] = "../metrics";

// In flight for as long as it lives. Whoever drives `multi` fills it in.
struct EtcdTransfer {
  EtcdTransfer(CURLM* multi, const pb::StoreAccess& files, const std::string& url,
               const std::string& body, const std::string& token, const std::string& header,
               Duration life);
  EtcdTransfer(const EtcdTransfer&) = delete;
  ~EtcdTransfer() { curl_multi_remove_handle(multi, handle.get()); }

  // Once libcurl has ended it with `code`. Unauthenticated asks for a new token, and
  // PermissionDenied names a mistake in the set-up.
  absl::StatusOr<nlohmann::json> Reply(CURLcode code) const;

  // The time from its sending to its reply, without that for connecting.
  Duration AnsweredIn() const;

  CURLM* const multi;
  const std::string url;
  const std::string token;
  const Time began = Time::clock::now();
  std::string text;
  std::array<char, CURL_ERROR_SIZE> detail{};
  int sends = 0;
  const std::unique_ptr<curl_slist, decltype(&curl_slist_free_all)> headers;
  const std::unique_ptr<CURL, decltype(&curl_easy_cleanup)> handle{curl_easy_init(),
                                                                   curl_easy_cleanup};
};

// In what this returns, each field that the store reads has the type that etcd gives it.
absl::StatusOr<nlohmann::json> ParseEtcdReply(const std::string& text, long http_code);

// Whether etcd itself has refused this user the request, whatever the status's code has become.
bool EtcdDenied(const absl::Status& status);

}  // namespace nightjar
