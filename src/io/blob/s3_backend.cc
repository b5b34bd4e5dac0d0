// S3 and the servers that speak its protocol.
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <deque>
#include <future>
#include <map>
#include <mutex>
#include <pugixml.hpp>

#include "io/blob/aws_credentials.h"
#include "io/blob/aws_signature.h"
#include "io/blob/remote_backend.h"
#include "io/blob/s3_parts.h"

namespace nightjar {
namespace {

constexpr size_t kPartsAtOnce = 4;  // One connection to S3 is far slower than a machine's link.

struct Location {
  explicit Location(std::string_view url) {
    url.remove_prefix(std::string_view("s3://").size());
    bucket = url.substr(0, url.find('/'));
    key = url.substr(std::min(bucket.size() + 1, url.size()));
  }
  std::string bucket;
  std::string key;
};

// A URL is signed as it is given, so it must already be canonical: escaped this way, and with
// its query in alphabetical order.
std::string Escape(std::string_view text, std::string_view also_safe = "") {
  std::string escaped;
  for (const char c : text) {
    const bool safe = absl::ascii_isalnum(c) || c == '-' || c == '.' || c == '_' || c == '~' ||
                      also_safe.find(c) != std::string_view::npos;
    escaped += safe ? std::string(1, c) : absl::StrFormat("%%%02X", static_cast<uint8_t>(c));
  }
  return escaped;
}

// The reply's `root` element. S3 can report a passing failure in the body of a 200.
absl::StatusOr<pugi::xml_node> FetchXml(const HttpRequest& request, const char* root,
                                        pugi::xml_document& document) {
  const auto parse = [&](const HttpResponse& response) {
    const bool parsed = document.load_buffer(response.body.data(), response.body.size());
    if (parsed && !document.child(root).empty()) return absl::OkStatus();
    return absl::UnavailableError(absl::StrCat(request.name, ": the server sent no ", root, " ",
                                               document.child("Error").child_value("Code")));
  };
  NJ_RETURN_IF_ERROR(Fetch(request, parse).status());
  return document.child(root);
}

// Another process may abort an upload, and a repeat of a completion whose reply was lost finds
// none. Writing the object again settles both.
absl::Status TransientIfGone(const absl::Status& status) {
  return absl::IsNotFound(status) ? absl::UnavailableError(status.message()) : status;
}

class Bucket : public RegionalHost {
 public:
  Bucket(std::string name, std::string endpoint, std::string region)
      : name_(std::move(name)), endpoint_(std::move(endpoint)), region_(std::move(region)) {}

  absl::Status Aim(HttpRequest& request) override {
    {
      const std::lock_guard lock(mutex_);
      request.aws_region = region_;
      request.accepts_gzip = accepts_gzip_;
      request.url.insert(0, Url());
    }
    const AwsCredentials credentials = CurrentAwsCredentials();
    request.aws_keys = credentials.keys;
    if (credentials.keys.empty()) return absl::OkStatus();  // A public bucket.
    if (!credentials.token.empty()) {
      request.headers.push_back("x-amz-security-token: " + credentials.token);
    }
    return SignForS3(request, "UNSIGNED-PAYLOAD", AwsNow());
  }

  absl::Status Reconsider(const HttpRequest& request, absl::Status refusal) override {
    return ReconsiderAwsCredentials(request.aws_keys, std::move(refusal));
  }

  void MoveTo(const std::string& region) override {
    const std::lock_guard lock(mutex_);
    region_ = region;
  }

  void SetTime(const std::string& date) override { SetAwsTime(date); }

  void AcceptGzip() override {
    const std::lock_guard lock(mutex_);
    accepts_gzip_ = true;
  }

 private:
  std::string Url() const {
    if (!endpoint_.empty()) return JoinUrl(endpoint_, name_);
    const std::string host =
        absl::StrCat("s3.", region_, ".amazonaws.com", region_.starts_with("cn-") ? ".cn" : "");
    // Amazon's certificates do not cover a bucket name with dots.
    return name_.find('.') == std::string::npos ? absl::StrCat("https://", name_, ".", host)
                                                : absl::StrCat("https://", host, "/", name_);
  }

  const std::string name_;
  const std::string endpoint_;
  std::mutex mutex_;
  std::string region_;
  bool accepts_gzip_ = false;
};

// One PUT for a small object, and a multipart upload for a large one.
class S3Writer : public BlobWriter {
 public:
  explicit S3Writer(HttpRequest object) : object_(std::move(object)) {}
  ~S3Writer() override {
    sending_.clear();  // Waits, since a part that arrived later would outlive its upload.
    if (!upload_.empty()) HttpTransfer(Request("DELETE", upload_)).Start().IgnoreError();
  }

  absl::Status Append(std::string_view bytes) override {
    while (!bytes.empty() && failure_.ok()) {
      if (part_.size() == S3PartBytes(parts_)) failure_ = SendPart();
      NJ_RETURN_IF_ERROR(failure_);
      const std::string_view fitting = bytes.substr(0, S3PartBytes(parts_) - part_.size());
      part_.append(fitting);
      bytes.remove_prefix(fitting.size());
    }
    return failure_;
  }

  absl::Status Commit() override {
    NJ_RETURN_IF_ERROR(failure_);
    if (upload_.empty()) return Fetch(Request("PUT", "", part_)).status();
    NJ_RETURN_IF_ERROR(SendPart());
    NJ_RETURN_IF_ERROR(AwaitParts(0));
    const std::string list =
        absl::StrCat("<CompleteMultipartUpload>", sent_parts_, "</CompleteMultipartUpload>");
    pugi::xml_document reply;
    const absl::Status status =
        FetchXml(Request("POST", upload_, list), "CompleteMultipartUploadResult", reply).status();
    if (status.ok()) upload_.clear();
    return TransientIfGone(status);
  }

 private:
  HttpRequest Request(const char* method, const std::string& query,
                      std::string_view body = "") const {
    HttpRequest request = object_;
    request.method = method;
    if (!query.empty()) absl::StrAppend(&request.url, "?", query);
    if (request.method != "DELETE") request.SetBody(body);
    return request;
  }

  absl::Status SendPart() {
    if (parts_ == kMostS3Parts) {
      return absl::InvalidArgumentError(object_.name + ": a file on S3 may have at most 1.2 TB");
    }
    if (upload_.empty()) {
      pugi::xml_document reply;
      NJ_ASSIGN_OR_RETURN(
          const pugi::xml_node result,
          FetchXml(Request("POST", "uploads="), "InitiateMultipartUploadResult", reply));
      upload_ = absl::StrCat("uploadId=", Escape(result.child_value("UploadId")));
    }
    const auto send = [this](int number, const std::string& bytes) -> absl::StatusOr<std::string> {
      const std::string query = absl::StrCat("partNumber=", number, "&", upload_);
      const absl::StatusOr<HttpResponse> response = Fetch(Request("PUT", query, bytes));
      NJ_RETURN_IF_ERROR(TransientIfGone(response.status()));
      return absl::StrCat("<Part><PartNumber>", number, "</PartNumber><ETag>", response->etag,
                          "</ETag></Part>");
    };
    sending_.push_back(std::async(std::launch::async, send, ++parts_, std::exchange(part_, {})));
    return AwaitParts(kPartsAtOnce - 1);
  }

  // Until at most `left` are under way.
  absl::Status AwaitParts(size_t left) {
    while (sending_.size() > left) {
      const absl::StatusOr<std::string> sent = sending_.front().get();
      sending_.pop_front();
      NJ_RETURN_IF_ERROR(sent.status());
      sent_parts_ += *sent;
    }
    return absl::OkStatus();
  }

  HttpRequest object_;
  std::string part_;
  std::string upload_;  // The query that names an unfinished multipart upload.
  std::deque<std::future<absl::StatusOr<std::string>>> sending_;  // Each gives its <Part>.
  std::string sent_parts_;
  int parts_ = 0;
  absl::Status failure_;
};

class S3 : public RemoteBackend {
 public:
  absl::StatusOr<BlobListing> List(const std::string& url, const std::string& start) override {
    // A reader may have the right to get an object and not to list, or the other way round.
    absl::StatusOr<BlobInfo> object = absl::NotFoundError(url + ": no such object or folder");
    if (!Location(url).key.empty() && !url.ends_with('/')) {
      absl::StatusOr<BlobInfo> found = Stat(url);
      if (found.ok() && found->size > 0) return BlobListing{{*found}};
      if (IsTransient(found.status())) return found.status();
      if (!absl::IsNotFound(found.status())) object = found;
    }
    const std::string folder = JoinUrl(url, "");
    BlobListing listing;
    bool exists = Location(folder).key.empty();
    NJ_RETURN_IF_ERROR(
        VisitFolder(folder, start, "", [&](const std::string& path, pugi::xml_node entry) {
          exists = true;
          if (std::string hidden = HiddenPart(path); !hidden.empty()) {
            hidden.insert(0, folder);
            if (listing.hidden.empty() || listing.hidden.back() != hidden) {
              listing.hidden.push_back(std::move(hidden));
            }
            return;
          }
          // A folder's marker comes before the keys in it.
          if (!listing.empty.empty() && (folder + path).starts_with(listing.empty.back())) {
            listing.empty.pop_back();
          }
          if (path.empty() || path.ends_with('/')) {
            listing.empty.push_back(folder + path);
          } else {
            listing.files.push_back({folder + path, entry.child("Size").text().as_ullong(),
                                     VersionOfETag(entry.child_value("ETag"))});
          }
        }));
    if (exists) return listing;
    NJ_ASSIGN_OR_RETURN(listing.files.emplace_back(), object);
    return listing;
  }

  absl::StatusOr<std::vector<std::string>> Names(const std::string& folder) override {
    std::vector<std::string> names;
    NJ_RETURN_IF_ERROR(
        VisitFolder(folder, "", "delimiter=%2F&", [&](const std::string& path, pugi::xml_node) {
          if (!path.empty()) names.push_back(path);
        }));
    return names;
  }

  absl::Status AbortUploads(const std::string& url,
                            absl::FunctionRef<bool(const std::string&)> is_dead) override {
    const Location folder(url);
    const std::string bucket = "s3://" + folder.bucket + "/";
    // The next call finds whatever lies beyond the first page, of 1,000.
    HttpRequest list = MakeRequest(bucket, "GET");
    list.name = url;
    absl::StrAppend(&list.url, "?prefix=", Escape(folder.key), "&uploads=");
    pugi::xml_document reply;
    NJ_ASSIGN_OR_RETURN(const pugi::xml_node page,
                        FetchXml(list, "ListMultipartUploadsResult", reply));
    for (const pugi::xml_node upload : page.children("Upload")) {
      const std::string object = bucket + upload.child_value("Key");
      if (!object.starts_with(url) || !is_dead(object)) continue;
      HttpRequest abort = MakeRequest(object, "DELETE");
      absl::StrAppend(&abort.url, "?uploadId=", Escape(upload.child_value("UploadId")));
      abort.may_be_absent = true;
      NJ_RETURN_IF_ERROR(Fetch(abort).status());
    }
    return absl::OkStatus();
  }

  absl::StatusOr<std::unique_ptr<BlobWriter>> Create(const std::string& url) override {
    return std::make_unique<S3Writer>(MakeRequest(url, "PUT"));
  }

 private:
  static std::string FirstSet(std::initializer_list<const char*> names, const char* otherwise) {
    for (const char* name : names) {
      if (std::string value = Environment(name); !value.empty()) return value;
    }
    return otherwise;
  }

  static Bucket& BucketNamed(const std::string& name) {
    static std::mutex mutex;
    // Never freed: other threads may outlive static destructors.
    static auto* const buckets = new std::map<std::pair<std::string, std::string>, Bucket>;
    const std::string endpoint = FirstSet({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "");
    const std::string region = FirstSet({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1");
    const std::lock_guard lock(mutex);
    return buckets->try_emplace({endpoint, name}, Escape(name), endpoint, region).first->second;
  }

  HttpRequest MakeRequest(const std::string& url, const char* method) const override {
    const Location location(url);
    return {.name = url,
            .url = "/" + Escape(location.key, "/"),
            .method = method,
            .bucket = &BucketNamed(location.bucket),
            .ca_file = FirstSet({"AWS_CA_BUNDLE", "SSL_CERT_FILE"}, "")};
  }

  // The path up to the end of its first hidden name, or nothing.
  static std::string HiddenPart(const std::string& path) {
    for (const absl::string_view name : absl::StrSplit(path, '/')) {
      if (IsHiddenName({name.data(), name.size()})) return {path.data(), name.end()};
    }
    return "";
  }

  // Visits each object or common prefix, with its path below the folder.
  absl::Status VisitFolder(
      const std::string& url, const std::string& start, const char* query,
      absl::FunctionRef<void(const std::string&, pugi::xml_node)> visit) const {
    const Location folder(url);
    std::string resume;
    do {
      HttpRequest request = MakeRequest("s3://" + folder.bucket + "/", "GET");
      request.name = url;
      absl::StrAppend(&request.url, "?", resume, query,
                      "list-type=2&prefix=", Escape(folder.key + start));
      pugi::xml_document reply;
      NJ_ASSIGN_OR_RETURN(const pugi::xml_node page, FetchXml(request, "ListBucketResult", reply));
      for (const auto& [kind, name] :
           {std::pair("Contents", "Key"), {"CommonPrefixes", "Prefix"}}) {
        for (const pugi::xml_node entry : page.children(kind)) {
          const std::string key = entry.child_value(name);
          if (key.starts_with(folder.key)) visit(key.substr(folder.key.size()), entry);
        }
      }
      const std::string token = Escape(page.child_value("NextContinuationToken"));
      const bool more = page.child("IsTruncated").text().as_bool();
      if (more && token.empty()) {
        return absl::InvalidArgumentError(url + ": the server cannot continue its listing");
      }
      resume = more ? "continuation-token=" + token + "&" : "";
    } while (!resume.empty());
    return absl::OkStatus();
  }
};

}  // namespace

RemoteBackend& S3Backend() {
  static S3 backend;
  return backend;
}

}  // namespace nightjar
