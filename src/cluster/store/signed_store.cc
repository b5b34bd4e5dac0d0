#include "cluster/store/signed_store.h"

#include <absl/strings/str_cat.h>

#include <map>
#include <mutex>

#include "io/os/secret.h"

namespace nightjar {
namespace {

// A signed value ends with this and the signature.
constexpr std::string_view kSignatureMark = "\nHMAC-SHA-256:";

// An encrypted value begins with this, as no record does.
constexpr std::string_view kEncryptedMark{"\0encrypted\0", 11};

// A job's options, plan and state have its URLs with their tokens, and quote its input. The record
// `current` must stay readable under another secret, so that its jobs can be discarded.
bool IsKeptSecret(std::string_view key) {
  return key.starts_with("jobs/") || key.starts_with("history/") || key.starts_with("queue/");
}

// A key's history is unknown until it exists, so it is created empty and signed by a second write.
// Such a key counts as absent.
bool IsBlank(const StoreEntry& raw) { return raw.value.empty(); }

class Signing final : public Store {
 public:
  Signing(std::unique_ptr<Store> inner, std::string secret)
      : inner_(std::move(inner)), secret_(std::move(secret)) {}

  absl::StatusOr<StoreEntry> Get(std::string_view key) override {
    NJ_ASSIGN_OR_RETURN(StoreEntry entry, inner_->Get(key));
    if (IsBlank(entry)) return StoreEntry{std::string(key)};
    Remember(entry);
    Open(entry);
    return entry;
  }

  absl::StatusOr<std::vector<StoreEntry>> List(std::string_view prefix) override {
    NJ_ASSIGN_OR_RETURN(std::vector<StoreEntry> entries, inner_->List(prefix));
    std::erase_if(entries, IsBlank);
    for (StoreEntry& entry : entries) Open(entry);
    return entries;
  }

  absl::Status RenewLease(std::string_view key, Duration lifetime) override {
    return inner_->RenewLease(key, lifetime);
  }
  absl::StatusOr<std::vector<bool>> AreLeased(const std::vector<StoreEntry>& entries) override {
    return inner_->AreLeased(entries);
  }
  absl::Status CheckHasRoom() override { return inner_->CheckHasRoom(); }
  void Disconnect() override { inner_->Disconnect(); }
  void NeverDeferLogins() override { inner_->NeverDeferLogins(); }

 private:
  absl::StatusOr<StoreVersion> Swap(std::string_view key, StoreVersion expected,
                                    std::string_view value, Glance* glance) override {
    NJ_ASSIGN_OR_RETURN(StoreEntry entry, expected == kAbsent ? Create(key) : Find(key, expected));
    if (expected == kAbsent ? !IsBlank(entry) : entry.version != expected) return kAbsent;
    ++entry.history.writes;
    entry.value = value;
    if (IsKeptSecret(key)) entry.value = std::string(kEncryptedMark) + Encrypt(secret_, value);
    const std::string signature = SignatureOf(entry);
    entry.value.append(kSignatureMark).append(signature);
    const auto swapped = inner_->CompareAndSwap(key, entry.version, entry.value, glance);
    if (absl::IsAborted(swapped.status())) return kAbsent;
    NJ_ASSIGN_OR_RETURN(entry.version, swapped);
    Remember(entry);
    return entry.version;
  }

  absl::StatusOr<bool> Erase(std::string_view key, StoreVersion expected) override {
    const absl::Status erased = inner_->CompareAndDelete(key, expected);
    if (!absl::IsAborted(erased)) NJ_RETURN_IF_ERROR(erased);
    return erased.ok();
  }

  // Returns the key's raw entry, which is blank unless another writer was first.
  absl::StatusOr<StoreEntry> Create(std::string_view key) {
    while (true) {
      const absl::StatusOr<StoreVersion> created = inner_->CompareAndSwap(key, kAbsent, "");
      if (created.ok()) {
        return StoreEntry{.key = std::string(key), .version = *created, .history = {*created, 1}};
      }
      if (!absl::IsAborted(created.status())) return created.status();
      NJ_ASSIGN_OR_RETURN(StoreEntry entry, inner_->Get(key));
      if (entry.version != kAbsent) return entry;
    }
  }

  // Spares a writer the read, if it was the last to see this key.
  absl::StatusOr<StoreEntry> Find(std::string_view key, StoreVersion expected) {
    {
      const std::lock_guard lock(mutex_);
      const auto seen = last_seen_.find(key);
      if (seen != last_seen_.end() && seen->second.version == expected) return seen->second;
    }
    return inner_->Get(key);
  }

  void Remember(const StoreEntry& entry) {
    const std::lock_guard lock(mutex_);
    last_seen_[entry.key] = {.key = entry.key, .version = entry.version, .history = entry.history};
  }

  std::string SignatureOf(const StoreEntry& entry) const {
    const std::string place = absl::StrCat("store value ", entry.history.created, " ",
                                           entry.history.writes, " ", entry.key.size(), " ");
    return Sign(secret_, {place, entry.key, entry.value});
  }

  // Takes the signature off.
  void Verify(StoreEntry& entry) const {
    entry.signer = Signer::kNobody;
    if (entry.value.size() < kSignatureMark.size() + kSignatureBytes) return;
    const size_t end = entry.value.size() - kSignatureMark.size() - kSignatureBytes;
    if (entry.value.compare(end, kSignatureMark.size(), kSignatureMark) != 0) return;
    const std::string signature = entry.value.substr(end + kSignatureMark.size());
    entry.value.resize(end);
    entry.signer = SameSignature(signature, SignatureOf(entry)) ? Signer::kUs : Signer::kStranger;
  }

  // Earlier releases encrypted nothing. The signer is judged apart, so it does not matter here.
  void Open(StoreEntry& entry) const {
    Verify(entry);
    if (!IsKeptSecret(entry.key) || !entry.value.starts_with(kEncryptedMark)) return;
    const std::string_view sealed = std::string_view(entry.value).substr(kEncryptedMark.size());
    if (auto plain = Decrypt(secret_, sealed)) entry.value = *std::move(plain);
  }

  const std::unique_ptr<Store> inner_;
  const std::string secret_;
  std::mutex mutex_;
  std::map<std::string, StoreEntry, std::less<>> last_seen_;  // Without their values.
};

}  // namespace

std::unique_ptr<Store> SignedStore(std::unique_ptr<Store> inner, std::string secret) {
  return std::make_unique<Signing>(std::move(inner), std::move(secret));
}

}  // namespace nightjar
