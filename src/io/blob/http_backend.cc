// A web server: folders are its index pages, and files are written with PUT.
#include <absl/strings/ascii.h>
#include <absl/strings/match.h>

#include <filesystem>

#include "base/percent.h"
#include "io/blob/html_links.h"
#include "io/blob/open_file.h"
#include "io/blob/parallel.h"
#include "io/blob/pipelined_heads.h"
#include "io/blob/put_writer.h"
#include "io/blob/remote_backend.h"
#include "io/os/logins.h"

namespace nightjar {
namespace {

// Whether a link, relative to a folder, names one of its own files or folders.
bool IsEntry(std::string_view link) {
  if (link.empty() || link.starts_with('/') || link == "../" || link == "..") return false;
  return link.find('/') >= link.size() - 1 && link.find_first_of("?#") == link.npos;
}

// The part of an absolute link below the folder, or nothing.
std::string_view PartBelow(std::string_view folder_url, std::string_view link) {
  const size_t path = std::min(folder_url.find('/', folder_url.find("//") + 2), folder_url.size());
  const std::string_view folder = link.starts_with('/') ? folder_url.substr(path) : folder_url;
  const size_t name = link.substr(0, link.size() - 1).rfind('/') + 1;
  return PercentDecoded(link.substr(0, name)) == PercentDecoded(folder) ? link.substr(name) : "";
}

// The names of the files and folders that an index page lists.
absl::StatusOr<std::vector<std::string>> EntriesOf(const HttpResponse& response,
                                                   const std::string& name) {
  std::vector<std::string> entries;
  std::string absolute;
  for (std::string_view link : LinksIn(response.body)) {
    if (link.starts_with("mailto:") || link.starts_with("javascript:")) continue;
    if (link.starts_with("./")) link.remove_prefix(2);
    if (IsEntry(link)) {
      entries.emplace_back(link);
    } else if (link = PartBelow(response.final_url, link); IsEntry(link)) {
      absolute.append(link).push_back('\n');
    }
  }
  // Beside relative links, absolute ones are the site's menu. Alone they are the listing, but
  // servers that write them often give folders no slash, and those would be read as files.
  if (entries.empty() && !absolute.empty()) {
    absl::Status refusal = absl::InvalidArgumentError(
        name +
        ": its index page has only absolute links, which are not followed. Use a server that "
        "writes relative ones, or name input files one by one");
    refusal.SetPayload(kUnfollowedNames, absl::Cord(absolute));
    return refusal;
  }
  std::ranges::sort(entries);  // Apache links to each twice.
  entries.erase(std::unique(entries.begin(), entries.end()), entries.end());
  return entries;
}

// A proxy may pass on a page that broke off as if it were whole, so the page's own end must show.
bool IsWholePage(const HttpResponse& response) {
  const std::string page = absl::AsciiStrToLower(response.body);
  if (absl::StrContains(page, "<html")) return absl::StrContains(page, "</html>");
  if (absl::StrContains(page, "<pre>")) return absl::StrContains(page, "</pre>");
  return !response.length.empty();
}

class Http : public RemoteBackend {
 public:
  absl::StatusOr<BlobListing> List(const std::string& url, const std::string& start) override {
    BlobListing listing;
    std::vector<BlobInfo>& blobs = listing.files;
    NJ_ASSIGN_OR_RETURN(const HttpResponse head, Fetch(MakeRequest(url, "HEAD")));
    if (!head.final_url.ends_with('/')) {
      NJ_ASSIGN_OR_RETURN(blobs.emplace_back(), InfoOf(url, head));
      return listing;
    }
    NJ_RETURN_IF_ERROR(Walk(JoinUrl(url, ""), start, 0, listing));
    const auto quick = StatByPipelining(
        blobs.size(), [&](size_t index) -> std::string_view { return blobs[index].url; });
    NJ_RETURN_IF_ERROR(ForEachInParallel(
        blobs.size(),
        [&](size_t index) -> absl::Status {
          NJ_ASSIGN_OR_RETURN(blobs[index], quick[index] ? *quick[index] : Stat(blobs[index].url));
          return absl::OkStatus();
        },
        kThreadsForRequests));
    return listing;
  }

  absl::StatusOr<std::vector<std::string>> Names(const std::string& folder) override {
    return ReadIndex(folder);
  }

  absl::StatusOr<std::unique_ptr<BlobWriter>> Create(const std::string& url) override {
    const std::string folder = Environment("TMPDIR");
    NJ_ASSIGN_OR_RETURN(OpenFile spool, OpenFile::Nameless(folder.empty() ? "/var/tmp" : folder));
    return MakePutWriter(MakeRequest(url, "PUT"), std::move(spool));
  }

 private:
  HttpRequest MakeRequest(const std::string& url, const char* method) const override {
    return {.name = WithoutLogin(url),
            .url = url,
            .method = method,
            .ca_file = Environment("SSL_CERT_FILE")};
  }

  absl::StatusOr<std::vector<std::string>> ReadIndex(const std::string& folder) const {
    const HttpRequest request = MakeRequest(folder, "GET");
    const auto check = [&](const HttpResponse& page) {
      return IsWholePage(page)
                 ? absl::OkStatus()
                 : absl::UnavailableError(request.name + ": its index page breaks off");
    };
    NJ_ASSIGN_OR_RETURN(const HttpResponse page, Fetch(request, check));
    return EntriesOf(page, request.name);
  }

  absl::Status Walk(const std::string& folder, const std::string& start, int depth,
                    BlobListing& listing) const {
    constexpr int kMaxDepth = 16;
    if (depth > kMaxDepth) return absl::InvalidArgumentError(folder + ": folders nest too deeply");
    NJ_ASSIGN_OR_RETURN(const std::vector<std::string> entries, ReadIndex(folder));
    if (std::ranges::all_of(entries, IsHiddenName)) listing.empty.push_back(folder);
    for (const std::string& entry : entries) {
      if (!PercentDecoded(entry).starts_with(PercentDecoded(start))) continue;
      if (IsHiddenName(entry)) {
        listing.hidden.push_back(folder + entry.substr(0, entry.find('/')));
      } else if (entry.ends_with('/')) {
        NJ_RETURN_IF_ERROR(Walk(folder + entry, "", depth + 1, listing));
      } else {
        listing.files.push_back({.url = folder + entry});
      }
    }
    return absl::OkStatus();
  }
};

}  // namespace

RemoteBackend& HttpBackend() {
  static Http backend;
  return backend;
}

}  // namespace nightjar
