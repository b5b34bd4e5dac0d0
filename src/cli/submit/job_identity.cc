#include "cli/submit/job_identity.h"

#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include "cli/submit/content_digest.h"
#include "cli/submit/same_out.h"
#include "data/input/plan/listing.h"
#include "io/blob/final_slash.h"
#include "io/os/logins.h"
#include "io/os/secret.h"
#include "learn/models/model_kind.h"

namespace nightjar {
namespace {

// A URL means the same with and without a final slash.
bool IsSameValue(const std::string& stored, const std::string& given) {
  const auto words = [](const std::string& text) -> std::vector<std::string> {
    return absl::StrSplit(text, ' ');
  };
  return std::ranges::equal(words(stored), words(given), {}, WithoutFinalSlash, WithoutFinalSlash);
}

absl::StatusOr<pb::CodeArchive> ReadStoredCode(const pb::JobSpec& job, const JobStore& store) {
  std::string joined;
  for (uint32_t number = 0;; ++number) {
    NJ_ASSIGN_OR_RETURN(const pb::CodeChunk chunk, store.ReadCodeChunk(job.id(), number));
    joined += chunk.data();
    if (chunk.last()) return store.OpenCode(joined, job.code().sha256());
  }
}

std::string NameChanges(const pb::CodeArchive& before, const pb::CodeArchive& now) {
  constexpr size_t kMostNamed = 5;
  std::map<std::string, std::pair<std::string, std::string>> files;
  for (const auto& file : before.files()) files[file.path()].first = file.SerializeAsString();
  for (const auto& file : now.files()) files[file.path()].second = file.SerializeAsString();
  std::vector<std::string> names;
  if (!std::ranges::equal(before.command(), now.command())) names.emplace_back("the command");
  for (const auto& [name, both] : files) {
    if (both.first != both.second) names.push_back(name);
  }
  if (const size_t count = names.size(); count > kMostNamed) {
    names.resize(kMostNamed);
    names.push_back(absl::StrCat("and ", count - kMostNamed, " more"));
  }
  return absl::StrJoin(names, ", ");
}

}  // namespace

absl::StatusOr<InputDigests> DigestInput(std::span<const BlobInfo> train,
                                         std::span<const BlobInfo> eval) {
  InputDigests digests;
  NJ_ASSIGN_OR_RETURN(digests.content, DigestContent(train));
  for (const std::span<const BlobInfo> files : {train, eval}) {
    for (const BlobInfo& file : files) {
      const auto add = [&](const std::string& url, const std::string& version, uint64_t& digest) {
        const std::string line = absl::StrCat(url, " ", file.size, " ", version);
        digest = XXH3_64bits_withSeed(line.data(), line.size(), digest);
      };
      add(file.url, BareVersion(file.version), digests.listing);
      add(file.url, file.version, digests.with_weak_tags);
      add(WithLogin(file.url), file.version, digests.with_logins);
    }
  }
  return digests;
}

absl::StatusOr<bool> HasSameInput(const JobOptions& options, const pb::JobRecord& stored) {
  if (options.data.empty()) return true;
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> train, ListUnjudged(options.data));
  NJ_ASSIGN_OR_RETURN(const std::vector<BlobInfo> eval, ListUnjudged(options.eval));
  NJ_ASSIGN_OR_RETURN(const InputDigests now, DigestInput(train, eval));
  const uint64_t listing = stored.version() == 1 ? now.with_logins : now.listing;
  return (stored.input_digest() == listing || stored.input_digest() == now.with_weak_tags) &&
         !IsOtherContent(stored.content_digest(), now.content);
}

std::map<std::string, std::string> StoredParams(const JobOptions& options) {
  std::map<std::string, std::string> params;
  for (const auto& [key, value] : options.params) params[key] = HideLogins(value);
  return params;
}

std::string SignParams(const JobOptions& options, std::string_view secret) {
  std::string text;
  for (const auto& [key, value] : options.params) {
    const std::string lasting = WithoutCredentials(value);
    if (lasting != HideLogins(value))
      absl::StrAppend(&text, key, "=", lasting.size(), ":", lasting);
  }
  // Most jobs have nothing to sign, and can then resume under another secret.
  return text.empty() ? "none" : Sign(secret, {"params", text});
}

std::string FirstDifference(const pb::CurrentJob& job, const pb::JobRecord& stored,
                            const JobRequest& request, const JobStore& store) {
  const std::map<std::string, std::string> before = OptionsAsSpeltBy(request, job, stored, store);
  const auto is_same = [&](const std::string& name) {
    if (!before.contains(name) || !request.given.contains(name)) return false;
    const std::string& given = request.given.at(name);
    if (constexpr std::string_view kParam = "param "; name.starts_with(kParam)) {
      // Up to 0.4.0, a param was stored with the logins of all but its first URL.
      const std::string& whole = request.job.params.at(name.substr(kParam.size()));
      if (before.at(name) == whole) return true;  // Its writer saw no login in it.
      return before.at(name) == (stored.params_signature().empty() ? WithoutLogin(whole) : given);
    }
    // A module follows from the code, which CheckCodeIsSame compares.
    if (name == "module" && request.code.sha256() != stored.spec().code().sha256()) return true;
    return name == "code" || IsSameValue(before.at(name), given);
  };
  for (const auto* options : {&before, &request.given}) {
    for (const auto& [name, value] : *options) {
      if (!is_same(name)) return absl::StrCat("another '", name, "'");
    }
  }
  const std::string& signature = stored.params_signature();
  if (!signature.empty() && signature != SignParams(request.job, store.secret()))
    return "another 'param'";
  const bool was_custom = HasCustomWorker(stored.spec().model());
  return was_custom == HasCustomWorker(request.job.model) ? "" : "another worker";
}

absl::Status CheckCodeIsSame(const JobRequest& request, const pb::JobSpec& job,
                             const JobStore& store) {
  if (request.keep_code || request.code.sha256() == job.code().sha256()) return absl::OkStatus();
  const absl::StatusOr<pb::CodeArchive> before = ReadStoredCode(job, store);
  pb::CodeArchive now;
  now.ParseFromString(*request.code_archive);
  return absl::InvalidArgumentError(
      absl::StrCat(PublicUrl(job.out()), " has an unfinished job with another 'code'",
                   before.ok() ? absl::StrCat(" (changed: ", NameChanges(*before, now), ")") : "",
                   ". Go on with that job and the code that it has with --keep-code, or start a "
                   "new one with --fresh"));
}

}  // namespace nightjar
