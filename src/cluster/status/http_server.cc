#include "cluster/status/http_server.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <asio/read_until.hpp>
#include <asio/write.hpp>
#include <optional>

namespace nightjar {
namespace {

constexpr size_t kLongestHead = 32 << 10;
constexpr Duration kClientLifetime = 15s;

constexpr char kHeaders[] =
    "Connection: close\r\n"
    "Cache-Control: no-store\r\n"
    "Referrer-Policy: no-referrer\r\n"
    "X-Content-Type-Options: nosniff\r\n"
    "Content-Security-Policy: default-src 'none'; connect-src 'self'; img-src data:; "
    "script-src 'unsafe-inline'; style-src 'unsafe-inline'; require-trusted-types-for 'script'\r\n";

// Nothing unless it is a GET.
std::optional<PageRequest> ParseHead(absl::string_view head) {
  const std::vector<absl::string_view> lines = absl::StrSplit(head, "\r\n");
  const std::vector<absl::string_view> words = absl::StrSplit(lines[0], ' ');
  if (words.size() != 3 || words[0] != "GET") return std::nullopt;
  using Halves = std::pair<std::string, std::string>;
  const Halves target = absl::StrSplit(words[1], absl::MaxSplits('?', 1));
  PageRequest request{.path = target.first, .query = target.second};
  for (const absl::string_view line : lines) {
    Halves field = absl::StrSplit(line, absl::MaxSplits(':', 1));
    absl::StripAsciiWhitespace(&field.second);
    if (absl::EqualsIgnoreCase(field.first, "host")) request.host = field.second;
    if (absl::EqualsIgnoreCase(field.first, "authorization")) request.authorization = field.second;
  }
  return request;
}

}  // namespace

HttpResponse MakeResponse(const std::string& status, const std::string& type,
                          const std::string& body) {
  return std::make_shared<std::string>(
      absl::StrCat("HTTP/1.1 ", status, "\r\n", kHeaders, "Content-Type: ", type,
                   "; charset=utf-8\r\nContent-Length: ", body.size(), "\r\n\r\n", body));
}

HttpResponse PlainResponse(const std::string& status, const std::string& sentence) {
  return MakeResponse(status, "text/plain", sentence + "\n");
}

struct HttpServer::Client {
  asio::ip::tcp::socket socket;
  Time deadline;
  std::string head;
  bool awaits_handler = false;
};

HttpServer::HttpServer(asio::io_context& io, Handler handler)
    : io_(io),
      handler_(std::move(handler)),
      listener_(io, [this](int fd, const auto& peer) { Accept(fd, peer); }),
      sweep_(io) {
  Sweep();
}

void HttpServer::Accept(int fd, const asio::ip::tcp::endpoint& peer) {
  const auto client = std::make_shared<Client>(
      Client{asio::ip::tcp::socket(io_), Time::clock::now() + kClientLifetime});
  if (asio::error_code error; client->socket.assign(peer.protocol(), fd, error)) {
    close(fd);
    return;
  }
  clients_.push_back(client);
  asio::async_read_until(client->socket, asio::dynamic_buffer(client->head, kLongestHead),
                         "\r\n\r\n", [this, client](asio::error_code error, size_t size) {
                           error ? Drop(client) : OnHead(client, size);
                         });
  // The slowest makes room, so that idle connections cannot lock a viewer out.
  if (clients_.size() > kMostClients) {
    Drop(*std::ranges::find(clients_, false, &Client::awaits_handler));
  }
}

void HttpServer::OnHead(const std::shared_ptr<Client>& client, size_t size) {
  if (!client->socket.is_open()) return;
  const std::optional<PageRequest> request = ParseHead({client->head.data(), size});
  if (!request) return Send(client, PlainResponse("405 Method Not Allowed", "Only GET is served."));
  client->awaits_handler = true;
  handler_(*request, [this, client](const HttpResponse& response) { Send(client, response); });
}

void HttpServer::Send(const std::shared_ptr<Client>& client, const HttpResponse& response) {
  client->awaits_handler = false;
  asio::async_write(client->socket, asio::buffer(*response),
                    [this, client, response](asio::error_code, size_t) { Drop(client); });
}

// Takes a copy, since the caller's may be the list's own.
void HttpServer::Drop(
    std::shared_ptr<Client> client) {  // NOLINT(performance-unnecessary-value-param)
  asio::error_code ignored;
  client->socket.close(ignored);
  clients_.remove(client);
}

void HttpServer::Sweep() {
  while (!clients_.empty() && clients_.front()->deadline < Time::clock::now())
    Drop(clients_.front());
  listener_.Resume();
  sweep_.expires_after(1s);
  sweep_.async_wait([this](asio::error_code error) {
    if (!error) Sweep();
  });
}

}  // namespace nightjar
