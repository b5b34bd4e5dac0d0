// Reads and writes through a server that misbehaves.
#include <absl/strings/str_cat.h>
#include <gmock/gmock.h>
#include <httplib.h>

#include <atomic>
#include <future>
#include <set>

#include "io/blob/blob.h"
#include "io/blob/http.h"

namespace nightjar {
namespace {

using httplib::Request;
using httplib::Response;

class HttpTest : public testing::Test {
 protected:
  HttpTest() {
    while (bytes_.size() < 1'000'000) absl::StrAppend(&bytes_, bytes_.size(), ",");
  }
  ~HttpTest() override {
    finished_.set_value();
    server_.stop();
    thread_.join();
  }

  BlobInfo Start() {
    server_.set_keep_alive_timeout(1).set_keep_alive_max_count(100).set_tcp_nodelay(true);
    const int port = server_.bind_to_any_port("127.0.0.1");
    thread_ = std::thread([this] { server_.listen_after_bind(); });
    while (!server_.is_running()) std::this_thread::yield();
    return {absl::StrCat("http://127.0.0.1:", port, "/file"), bytes_.size(), "v1"};
  }

  // Sends at most `limit` bytes of the range, then calls `after` and drops the connection.
  void Send(
      Response& response, const char* etag, size_t limit, std::function<void()> after = [] {}) {
    response.set_header("ETag", etag);
    response.set_content_provider(bytes_.size(), "text/plain",
                                  [=, this](size_t offset, size_t length, httplib::DataSink& sink) {
                                    sink.write(bytes_.data() + offset, std::min(length, limit));
                                    if (length > limit) after();
                                    return length <= limit;
                                  });
  }

  std::string bytes_;
  std::atomic<int> requests_ = 0;
  std::promise<void> finished_;
  httplib::Server server_;
  std::thread thread_;
};

TEST_F(HttpTest, ResumesAfterBrokenConnectionsAndBusyReplies) {
  server_.Get("/file", [&](const Request&, Response& response) {
    if (++requests_ % 3 == 1) {
      response.status = 503;
    } else {
      Send(response, "\"v1\"", 77'777);
    }
  });
  EXPECT_TRUE(ReadBlobRange(Start(), 5, UINT64_MAX).value() == bytes_.substr(5));
  EXPECT_GT(requests_, 13);
}

TEST_F(HttpTest, ResumesAStalledTransfer) {
  server_.Get("/file", [&](const Request&, Response& response) {
    Send(response, "\"v1\"", ++requests_ == 1 ? 1000 : SIZE_MAX,
         [this] { finished_.get_future().wait(); });
  });
  EXPECT_TRUE(ReadBlobRange(Start(), 0, UINT64_MAX).value() == bytes_);
  EXPECT_EQ(requests_, 2);
}

TEST_F(HttpTest, PrefetchesAcrossBrokenConnectionsAndReadsOnBeyondTheLikelyEnd) {
  server_.Get("/file",
              [&](const Request&, Response& response) { Send(response, "\"v1\"", 177'777); });
  const auto reader = OpenBlob(Start(), 0, 900'001).value();
  std::string read(bytes_.size() + 1, 0);
  ASSERT_EQ(ReadFully(*reader, std::span(read).first(11)).value(), 11);
  reader->Prefetch(1);
  read.resize(11 + ReadFully(*reader, std::span(read).subspan(11)).value());
  EXPECT_TRUE(read == bytes_);
}

TEST_F(HttpTest, APrefetchGivesItsBytesBeforeItsError) {
  server_.Get("/file", [&](const Request&, Response& response) {
    Send(response, ++requests_ == 1 ? "\"v1\"" : "\"v2\"", 1000);
  });
  const auto reader = OpenBlob(Start()).value();
  reader->Prefetch(1 << 20);
  while (requests_ < 2) std::this_thread::yield();
  std::string read(1000, 0);
  ASSERT_EQ(ReadFully(*reader, read).value(), 1000);
  EXPECT_EQ(read, bytes_.substr(0, 1000));
  EXPECT_TRUE(absl::IsFailedPrecondition(reader->Read(read).status()));
}

TEST_F(HttpTest, ClosingAReaderEndsItsStalledPrefetch) {
  server_.Get("/file",
              [&, finished = finished_.get_future().share()](const Request&, Response& response) {
                ++requests_;
                Send(response, "\"v1\"", 1000, [finished] { finished.wait(); });
              });
  auto reader = OpenBlob(Start()).value();
  reader->Prefetch(1 << 20);
  std::string read(1000, 0);
  ASSERT_EQ(ReadFully(*reader, read).value(), 1000);
  reader.reset();
  EXPECT_EQ(requests_, 1);
}

TEST_F(HttpTest, NeverJoinsTwoVersions) {
  server_.Get("/file", [&](const Request&, Response& response) {
    Send(response, ++requests_ == 1 ? "\"v1\"" : "\"v2\"", 1000);
  });
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadBlobRange(Start(), 0, UINT64_MAX).status()));
}

TEST_F(HttpTest, ReadsFromAServerThatIgnoresRanges) {
  server_.Get("/file", [&](const Request& request, Response& response) {
    const_cast<Request&>(request).ranges.clear();  // NOLINT(*-const-cast)
    Send(response, "\"v1\"", SIZE_MAX);
  });
  EXPECT_EQ(ReadBlobRange(Start(), 500'000, 500'020).value(), bytes_.substr(500'000, 20));
}

TEST_F(HttpTest, ReusesItsConnection) {
  std::mutex mutex;
  std::set<int> ports;
  server_.Get("/file", [&](const Request& request, Response& response) {
    const std::lock_guard lock(mutex);
    ports.insert(request.remote_port);
    Send(response, "\"v1\"", SIZE_MAX);
  });
  const BlobInfo blob = Start();
  for (int i = 0; i < 20; ++i)
    EXPECT_EQ(ReadBlobRange(blob, i, i + 9).value(), bytes_.substr(i, 9));
  const std::lock_guard lock(mutex);
  EXPECT_EQ(ports.size(), 1);
}

TEST_F(HttpTest, DoesNotRepeatARefusedRequest) {
  server_.Get("/file", [&](const Request&, Response& response) {
    ++requests_;
    response.status = 403;
  });
  EXPECT_TRUE(absl::IsPermissionDenied(StatBlob(Start().url).status()));
  EXPECT_EQ(requests_, 1);
}

TEST_F(HttpTest, OutwaitsABusyServerForLongerThanAWrongAddress) {
  // Nine waits add up to more than Backoff::kBrief.
  server_.Get("/file", [&](const Request&, Response& response) {
    if (++requests_ <= 9) response.status = 503;
    response.set_content("x", "text/plain");
  });
  EXPECT_EQ(StatBlob(Start().url).status(), absl::OkStatus());
}

TEST_F(HttpTest, FollowsABucketToItsRegion) {
  server_.Get("/file/(near|lost)", [&](const Request& request, Response& response) {
    ++requests_;
    const bool signed_for_it =
        request.get_header_value("Authorization").find("/eu-north-1/") != std::string::npos;
    if (!signed_for_it || request.path.ends_with("lost")) response.status = 301;
    response.set_header("x-amz-bucket-region", "eu-north-1");
    response.set_content("x", "text/plain");
  });
  const std::string url = Start().url;
  // NOLINTBEGIN(concurrency-mt-unsafe): the server's threads read no variables.
  setenv("AWS_ENDPOINT_URL_S3", url.substr(0, url.rfind('/')).c_str(), 1);
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  setenv("AWS_ACCESS_KEY_ID", "test", 1);
  setenv("AWS_REGION", "us-east-1", 1);
  // NOLINTEND(concurrency-mt-unsafe)
  EXPECT_EQ(ReadBlob("s3://file/near").value(), "x");
  EXPECT_EQ(requests_, 3);
  EXPECT_THAT(StatBlob("s3://file/lost").status().ToString(),
              testing::HasSubstr("the bucket is in the region eu-north-1"));
}

TEST_F(HttpTest, DotsInAKeyReachNoOtherObject) {
  server_.Get("/file/.*", [&](const Request& request, Response& response) {
    response.set_content(request.path, "text/plain");
  });
  const std::string url = Start().url;
  // NOLINTBEGIN(concurrency-mt-unsafe): the server's threads read no variables.
  setenv("AWS_ENDPOINT_URL_S3", url.substr(0, url.rfind('/')).c_str(), 1);
  setenv("AWS_EC2_METADATA_DISABLED", "true", 1);
  for (const char* id : {"", "test"}) {
    setenv("AWS_ACCESS_KEY_ID", id, 1);
    for (const std::string key : {"a/../b", "./b", "a/b/..", "a/.", "a..b/.c"}) {
      const absl::StatusOr<std::string> path = ReadBlob("s3://file/" + key);
      EXPECT_EQ(path.value_or(""), "/file/" + key);
    }
  }
  // NOLINTEND(concurrency-mt-unsafe)
}

TEST_F(HttpTest, RefusesAnIndexPageWithOnlyAbsoluteLinks) {
  server_.Get("/logs/", [&](const Request& request, Response& response) {
    const std::string root = "http://" + request.get_header_value("Host");
    response.set_content(
        absl::StrCat(R"(<html><link href="/logs/style.css"><a href="/">up</a><a href="/logs/">)",
                     R"(<a href="/logs/a.csv"><A HREF="/logs/B/"><a href="/other/c.csv">)",
                     R"(<a href="/logs/B/d.csv"><a class="x" href=")", root, R"(/logs/e.csv">)",
                     "</html>"),
        "text/html");
  });
  server_.Get("/", [&](const Request&, Response& response) {
    response.set_content(R"(<html><a href="/about"><a href="logs/"></html>)", "text/html");
  });
  const std::string url = Start().url;
  const std::string root = url.substr(0, url.rfind('/'));
  EXPECT_THAT(ListNames(root + "/logs").status().ToString(),
              testing::HasSubstr("only absolute links"));
  EXPECT_THAT(ListNames(root).value(), testing::ElementsAre("logs/"));
}

TEST_F(HttpTest, SendsTheWholeBodyAgain) {
  server_.Put("/file", [&](const Request& request, Response& response) {
    EXPECT_TRUE(request.body == bytes_);
    response.status = ++requests_ < 3 ? 500 : 201;
  });
  EXPECT_EQ(WriteBlob(Start().url, bytes_), absl::OkStatus());
  EXPECT_EQ(requests_, 3);
}

TEST_F(HttpTest, ReplacesAFileWhoseTagIsWeak) {
  server_.Get("/file", [&](const Request&, Response& response) { Send(response, "W/\"v1\"", 0); });
  server_.Put("/file", [&](const Request& request, Response& response) {
    response.status = request.has_header("If-Match") ? 412 : 204;
  });
  const std::string url = Start().url;
  EXPECT_EQ(WriteBlobIf(url, "new", StatBlob(url)->version), absl::OkStatus());
}

TEST_F(HttpTest, RemovalBeforeAConditionalWriteIsAConflict) {
  server_.Get("/file", [&](const Request&, Response& response) { Send(response, "\"v1\"", 0); });
  server_.Put("/file", [&](const Request&, Response& response) { response.status = 404; });
  EXPECT_TRUE(absl::IsAborted(WriteBlobIf(Start().url, "new", "v1")));
}

TEST_F(HttpTest, FollowsARedirectedWriteOnlyWithItsBody) {
  server_.Put("/file", [&](const Request&, Response& response) {
    response.set_redirect("/elsewhere", ++requests_ == 1 ? 307 : 303);
  });
  std::atomic<int> stored = 0;
  server_.Put("/elsewhere", [&](const Request& request, Response&) {
    EXPECT_TRUE(request.body == bytes_);
    ++stored;
  });
  const std::string url = Start().url;
  EXPECT_EQ(WriteBlob(url, bytes_), absl::OkStatus());
  EXPECT_FALSE(WriteBlob(url, bytes_).ok());
  EXPECT_EQ(stored, 1);
}

TEST_F(HttpTest, NeverDeletesThePageThatADeleteSaysToSee) {
  server_.Delete("/file",
                 [&](const Request&, Response& response) { response.set_redirect("/", 303); });
  server_.Delete("/", [&](const Request&, Response&) { ++requests_; });
  EXPECT_FALSE(RemoveBlob(Start().url).ok());
  EXPECT_EQ(requests_, 0);
}

TEST_F(HttpTest, AWriteThatIsOnlyAcceptedOrPartlyDoneHasFailed) {
  server_.Delete("/file", [&](const Request&, Response& response) {
    response.status = ++requests_ == 1 ? 202 : 207;
  });
  const std::string url = Start().url;
  EXPECT_THAT(RemoveBlob(url).ToString(), testing::HasSubstr("HTTP 202"));
  EXPECT_THAT(RemoveBlob(url).ToString(), testing::HasSubstr("HTTP 207"));
}

TEST_F(HttpTest, ATagThatIsNoLongerWeakIsNoChange) {
  server_.Get("/file",
              [&](const Request&, Response& response) { Send(response, "\"v1\"", SIZE_MAX); });
  BlobInfo blob = Start();
  blob.version = "W/v1";
  EXPECT_EQ(ReadBlobRange(blob, 0, 9).status(), absl::OkStatus());
  EXPECT_EQ(CheckUnchanged({&blob, 1}), absl::OkStatus());
  blob.version = "W/v0";
  EXPECT_TRUE(absl::IsFailedPrecondition(ReadBlobRange(blob, 0, 9).status()));
  EXPECT_TRUE(absl::IsFailedPrecondition(CheckUnchanged({&blob, 1})));
}

TEST_F(HttpTest, AVersionIsTextWhateverBytesTheTagHas) {
  server_.Get("/file",
              [&](const Request&, Response& response) { Send(response, "\"caf\xe9\"", SIZE_MAX); });
  const BlobInfo blob = StatBlob(Start().url).value();
  EXPECT_EQ(blob.version, "caf%e9");
  EXPECT_EQ(ReadBlobRange(blob, 0, 9).status(), absl::OkStatus());
}

TEST_F(HttpTest, ReadsAnIndexPageAsABrowserDoes) {
  server_.Get("/file/", [&](const Request&, Response& response) {
    response.set_content(R"(<!doctype html><html><link href="style.css"/>
        <script>row = '<a href="made">'</script><!-- <a href="old"> --> 1 < 2
        <a href="R&amp;D/"><a title="a > b" href='it&#39;s'><A
        HREF = c&#x2B;&#43;><a data-href="no" href="salt & pepper"><a href="mailto:me@here">
        <a href="?C=N&amp;O=D"><a href="x&amp;amp;"></html><a href)",
                         "text/html");
  });
  EXPECT_THAT(ListNames(Start().url).value(),
              testing::UnorderedElementsAre("R&D/", "it's", "c++", "salt%20&%20pepper", "x&amp;"));
}

TEST_F(HttpTest, RepeatsOnlyThoseRefusalsOfS3ThatMayPass) {
  server_.Put("/bucket/(.*)", [&](const Request& request, Response& response) {
    if (++requests_ > 1) return;
    response.status = 400;
    response.set_content("<Error><Code>" + request.matches.str(1) + "</Code></Error>", "text/xml");
  });
  const std::string url = Start().url;
  // NOLINTBEGIN(concurrency-mt-unsafe): the server's threads read no variables.
  setenv("AWS_ENDPOINT_URL_S3", url.substr(0, url.rfind('/')).c_str(), 1);
  setenv("AWS_ACCESS_KEY_ID", "test", 1);
  // NOLINTEND(concurrency-mt-unsafe)
  for (const std::string code : {"BadDigest", "IncompleteBody", "Throttling", "EntityTooLarge"}) {
    requests_ = 0;
    EXPECT_EQ(WriteBlob("s3://bucket/" + code, "x").ok(), code != "EntityTooLarge") << code;
  }
}

TEST_F(HttpTest, WaitsLongerForAServerThatIsAlwaysSlowToAnswer) {
  server_.Get("/file", [&](const Request&, Response& response) {
    if (requests_ > 0) std::this_thread::sleep_for(kFirstReadStall + 1500ms);
    response.set_content("x", "text/plain");
  });
  // One quick reply first fills httplib's static tables, whose guards ThreadSanitizer cannot see.
  server_.set_logger([&](const Request&, const Response&) { ++requests_; });
  const std::string url = Start().url;
  ASSERT_TRUE(httplib::Client(url.substr(0, url.rfind('/'))).Head("/file"));
  while (requests_ == 0) std::this_thread::yield();
  EXPECT_EQ(StatBlob(url).status(), absl::OkStatus());
}

}  // namespace
}  // namespace nightjar
