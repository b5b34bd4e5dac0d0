#include "cli/submit/job_identity.h"

#include <absl/strings/escaping.h>
#include <absl/strings/str_cat.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <xxhash.h>

#include <cstring>

#include "cli/submit/content_digest.h"
#include "cli/submit/same_out.h"
#include "data/input/plan/listing.h"
#include "io/blob/final_slash.h"
#include "io/os/logins.h"
#include "io/os/secret.h"
#include "job/module.h"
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

// A local cluster's secret lies beside its store, so it would protect nothing, and its job must
// resume even if that file is lost.
std::string SignParam(const std::string& key, const JobRequest& request, std::string_view secret) {
  return absl::BytesToHexString(
      Sign(request.store.empty() ? "local" : secret, {"param", request.job.params.at(key)}));
}

bool IsSameParam(const std::string& key, const JobRequest& request, const pb::CurrentJob& job,
                 const pb::JobRecord& stored, const JobStore& store) {
  const std::string& value = request.job.params.at(key);
  const std::string& before = stored.options().at(kParamOption + key);
  const std::string& signature = stored.params_signature();
  if (signature == kEachParamIsSigned) return before == SignParam(key, request, store.secret());
  // Release 0.5.0 stored a param without what it took for logins, and wrote "none" if those were
  // only passwords, which may change. Earlier releases wrote no signature.
  if ((signature.empty() || signature == "none") && before == WithoutLogin(value)) return true;
  const Params whole = ExportedParams(store.secret(), job.logins());
  return before == value || (whole.contains(key) && whole.at(key) == value);
}

// For a module whose digest differs from the job's.
bool IsSameModule(const pb::JobSpec& job, const JobRequest& request) {
  // A module follows from the code, which CheckCodeIsSame compares.
  if (request.code.sha256() != job.code().sha256()) return true;
  // The digest also covers the params, which were compared one by one. One may have become a
  // secret, and release 0.5.0 left out their logins.
  const pb::ModuleSpec& before = job.module();
  const pb::ModuleSpec& now = request.job.module;
  return Params(before.params().begin(), before.params().end()) != request.job.params &&
         before.program() == now.program() && !ModuleChange(before, now);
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

std::map<std::string, std::string> OptionsToStore(const JobRequest& request,
                                                  std::string_view secret) {
  std::map<std::string, std::string> options = request.given;
  for (const auto& [key, value] : request.job.params) {
    options[kParamOption + key] = SignParam(key, request, secret);
  }
  return options;
}

absl::Status CheckParamsMayBePublished(const JobOptions& options) {
  if (options.model != pb::JobSpec::TORCH) return absl::OkStatus();
  for (const auto& [key, value] : options.params) {
    const size_t url = std::min(value.find("://"), value.find(R"(:\/\/)"));  // JSON may escape it.
    if (value.find_first_of("@?", url) == std::string::npos ||
        std::ranges::count(options.public_params, key) > 0) {
      continue;
    }
    return absl::InvalidArgumentError(absl::StrCat(
        "a module's params are published with its model, and '", key,
        "' may hold a password, since it has a URL with an '@' or a '?'. Give it as --secret ", key,
        "=VALUE or, if it holds none, add --public-param ", key));
  }
  return absl::OkStatus();
}

std::string FirstDifference(const pb::CurrentJob& job, const pb::JobRecord& stored,
                            const JobRequest& request, const JobStore& store) {
  std::map<std::string, std::string> before = OptionsAsSpeltBy(request, job, stored, store);
  // A param whose password has expired may come back as a secret.
  for (const auto& [key, value] : request.job.secrets) before.erase(kParamOption + key);
  const auto is_same = [&](const std::string& name) {
    if (!before.contains(name) || !request.given.contains(name)) return false;
    const std::string& given = request.given.at(name);
    if (name.starts_with(kParamOption)) {
      return IsSameParam(name.substr(std::strlen(kParamOption)), request, job, stored, store);
    }
    if (name == "module") return before.at(name) == given || IsSameModule(stored.spec(), request);
    return name == "code" || IsSameValue(before.at(name), given);
  };
  for (const auto* options : {&std::as_const(before), &request.given}) {
    for (const auto& [name, value] : *options) {
      if (!is_same(name)) return absl::StrCat("another '", name, "'");
    }
  }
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
