// Answers GET requests, one a connection. No client can make it wait, or use unbounded memory.
#pragma once

#include <functional>
#include <list>
#include <memory>
#include <string>

#include <asio/steady_timer.hpp>
#include "base/time.h"
#include "io/net/listener.h"

namespace nightjar {

struct PageRequest {
  std::string path;
  std::string query;
  std::string host;
  std::string authorization;
};

// Head and body, as sent. Many clients may share one.
using HttpResponse = std::shared_ptr<const std::string>;
// `status` is like "200 OK".
HttpResponse MakeResponse(const std::string& status, const std::string& type,
                          const std::string& body);
HttpResponse PlainResponse(const std::string& status, const std::string& sentence);

// Everything runs on the thread of `io`, which must have stopped before this is destroyed.
class HttpServer {
 public:
  using Reply = std::function<void(HttpResponse)>;
  // Must reply once, now or within a few seconds.
  using Handler = std::function<void(const PageRequest&, Reply)>;

  static constexpr size_t kMostClients = 256;

  HttpServer(asio::io_context& io, Handler handler);
  Listener& listener() { return listener_; }

 private:
  struct Client;

  void Accept(int fd, const asio::ip::tcp::endpoint& peer);
  void OnHead(const std::shared_ptr<Client>& client, size_t size);
  void Send(const std::shared_ptr<Client>& client, const HttpResponse& response);
  void Drop(std::shared_ptr<Client> client);
  void Sweep();

  asio::io_context& io_;
  const Handler handler_;
  Listener listener_;
  asio::steady_timer sweep_;
  std::list<std::shared_ptr<Client>> clients_;  // Oldest first.
};

}  // namespace nightjar
