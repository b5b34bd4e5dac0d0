// S3 and the servers that speak its protocol. Settings come from the AWS_* variables alone.
#include <absl/strings/ascii.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_format.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <pugixml.hpp>

#include "blob/remote_backend.h"

namespace nightjar {
namespace {

constexpr size_t kPartBytes = 16 << 20;  // S3's 10,000 parts then make 160 GB.

struct Location {
  explicit Location(std::string_view url) {
    url.remove_prefix(std::string_view("s3://").size());
    bucket = url.substr(0, url.find('/'));
    key = url.substr(std::min(bucket.size() + 1, url.size()));
  }
  std::string bucket;
  std::string key;
};

// libcurl signs a URL as it is given, so it must already be canonical: escaped this way, and with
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
  Backoff backoff(Backoff::kBriefTries);
  while (true) {
    NJ_ASSIGN_OR_RETURN(const HttpResponse response, Fetch(request));
    const bool parsed = document.load_buffer(response.body.data(), response.body.size());
    if (parsed && !document.child(root).empty()) return document.child(root);
    const absl::Status failure =
        absl::UnavailableError(absl::StrCat(request.name, ": the server sent no ", root, " ",
                                            document.child("Error").child_value("Code")));
    if (!backoff.Retry(failure)) return failure;
  }
}

// One PUT for a small object, and a multipart upload for a large one.
class S3Writer : public BlobWriter {
 public:
  explicit S3Writer(HttpRequest object) : object_(std::move(object)) {}
  ~S3Writer() override {
    if (!upload_.empty()) HttpTransfer(Request("DELETE", upload_)).Start().IgnoreError();
  }

  absl::Status Append(std::string_view bytes) override {
    while (!bytes.empty() && failure_.ok()) {
      if (part_.size() == kPartBytes) failure_ = SendPart();
      const std::string_view fitting = bytes.substr(0, kPartBytes - part_.size());
      part_.append(fitting);
      bytes.remove_prefix(fitting.size());
    }
    return failure_;
  }

  absl::Status Commit() override {
    NJ_RETURN_IF_ERROR(failure_);
    if (upload_.empty()) return Fetch(Request("PUT", "", part_)).status();
    NJ_RETURN_IF_ERROR(SendPart());
    const std::string list =
        absl::StrCat("<CompleteMultipartUpload>", sent_parts_, "</CompleteMultipartUpload>");
    pugi::xml_document reply;
    const absl::Status status =
        FetchXml(Request("POST", upload_, list), "CompleteMultipartUploadResult", reply).status();
    if (status.ok()) upload_.clear();
    // A repeat of a completion whose reply was lost finds no upload; writing again settles it.
    return absl::IsNotFound(status) ? absl::UnavailableError(status.message()) : status;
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
    if (upload_.empty()) {
      pugi::xml_document reply;
      NJ_ASSIGN_OR_RETURN(
          const pugi::xml_node result,
          FetchXml(Request("POST", "uploads="), "InitiateMultipartUploadResult", reply));
      upload_ = absl::StrCat("uploadId=", Escape(result.child_value("UploadId")));
    }
    const std::string query = absl::StrCat("partNumber=", ++parts_, "&", upload_);
    NJ_ASSIGN_OR_RETURN(const HttpResponse response, Fetch(Request("PUT", query, part_)));
    absl::StrAppend(&sent_parts_, "<Part><PartNumber>", parts_, "</PartNumber><ETag>",
                    response.etag, "</ETag></Part>");
    part_.clear();
    return absl::OkStatus();
  }

  HttpRequest object_;
  std::string part_;
  std::string upload_;  // The query that names an unfinished multipart upload.
  std::string sent_parts_;
  int parts_ = 0;
  absl::Status failure_;
};

class S3 : public RemoteBackend {
 public:
  absl::StatusOr<std::vector<BlobInfo>> List(const std::string& url) override {
    // A reader may have the right to get an object and not to list, or the other way round.
    absl::StatusOr<BlobInfo> object = absl::NotFoundError(url + ": no such object or folder");
    if (!Location(url).key.empty() && !url.ends_with('/')) {
      absl::StatusOr<BlobInfo> found = Stat(url);
      if (found.ok() && found->size > 0) return std::vector{*found};
      if (IsTransient(found.status())) return found.status();
      if (!absl::IsNotFound(found.status())) object = found;
    }
    std::vector<BlobInfo> blobs;
    NJ_ASSIGN_OR_RETURN(const bool exists, ListFolder(url, blobs));
    if (exists) return blobs;
    NJ_ASSIGN_OR_RETURN(blobs.emplace_back(), object);
    return blobs;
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

  static std::string BucketUrl(const std::string& bucket, const std::string& region) {
    const std::string endpoint = FirstSet({"AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"}, "");
    if (!endpoint.empty()) return JoinUrl(endpoint, bucket);
    const std::string host = "s3." + region + ".amazonaws.com";
    // Amazon's certificates do not cover a bucket name with dots.
    return bucket.find('.') == std::string::npos ? absl::StrCat("https://", bucket, ".", host)
                                                 : absl::StrCat("https://", host, "/", bucket);
  }

  HttpRequest MakeRequest(const std::string& url, const char* method) const override {
    const Location location(url);
    const std::string region = FirstSet({"AWS_REGION", "AWS_DEFAULT_REGION"}, "us-east-1");
    HttpRequest request{
        .name = url,
        .url = JoinUrl(BucketUrl(Escape(location.bucket), region), Escape(location.key, "/")),
        .method = method,
        .ca_file = FirstSet({"AWS_CA_BUNDLE", "SSL_CERT_FILE"}, "")};
    const std::string id = Environment("AWS_ACCESS_KEY_ID");
    if (id.empty()) return request;  // A public bucket.
    request.aws_scope = "aws:amz:" + region + ":s3";
    request.aws_keys = id + ":" + Environment("AWS_SECRET_ACCESS_KEY");
    request.headers.emplace_back("x-amz-content-sha256: UNSIGNED-PAYLOAD");
    if (const std::string token = Environment("AWS_SESSION_TOKEN"); !token.empty()) {
      request.headers.push_back("x-amz-security-token: " + token);
    }
    return request;
  }

  static bool IsVisibleFile(const std::string& path) {
    const std::vector<std::string> names = absl::StrSplit(path, '/');
    return !names.back().empty() && std::ranges::none_of(names, IsHiddenName);
  }

  // Returns whether the folder holds anything, hidden files included.
  absl::StatusOr<bool> ListFolder(const std::string& url, std::vector<BlobInfo>& blobs) const {
    const Location folder(JoinUrl(url, ""));
    const std::string bucket = "s3://" + folder.bucket + "/";
    bool exists = folder.key.empty();
    std::string resume;
    do {
      HttpRequest request = MakeRequest(bucket, "GET");
      request.name = url;
      absl::StrAppend(&request.url, "?", resume, "list-type=2&prefix=", Escape(folder.key));
      pugi::xml_document reply;
      NJ_ASSIGN_OR_RETURN(const pugi::xml_node page, FetchXml(request, "ListBucketResult", reply));
      for (const pugi::xml_node entry : page.children("Contents")) {
        const std::string key = entry.child_value("Key");
        exists = true;
        if (!key.starts_with(folder.key) || !IsVisibleFile(key.substr(folder.key.size()))) continue;
        blobs.push_back({bucket + key, entry.child("Size").text().as_ullong(),
                         VersionOfETag(entry.child_value("ETag"))});
      }
      const std::string token = Escape(page.child_value("NextContinuationToken"));
      const bool more = page.child("IsTruncated").text().as_bool();
      if (more && token.empty()) {
        return absl::InvalidArgumentError(url + ": the server cannot continue its listing");
      }
      resume = more ? "continuation-token=" + token + "&" : "";
    } while (!resume.empty());
    return exists;
  }
};

}  // namespace

RemoteBackend& S3Backend() {
  static S3 backend;
  return backend;
}

}  // namespace nightjar
