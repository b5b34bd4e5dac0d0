#include "data/generate/users.h"

#include <absl/strings/str_cat.h>

#include <algorithm>
#include <cmath>
#include <numbers>

#include "data/generate/fine_draws.h"
#include "data/generate/impressions.h"

namespace nightjar {
namespace {

constexpr size_t kShownAds = 20'000;
constexpr size_t kVisitedSites = 2'000;
constexpr size_t kAdTopics = 12;
constexpr size_t kTasteFactors = 4;
constexpr size_t kSampleVisits = 1 << 16;  // On which the click rate is set.

// Deviations: of the logarithm of a user's activity, and then of terms of the log odds.
constexpr double kActivitySpread = 0.7;
constexpr float kUserEffect = 0.9F;
constexpr float kTasteEffect = 0.45F;  // Of each factor, times the topic's.
constexpr float kAdOrSiteEffect = 0.4F;

struct UserVisit {
  uint64_t user;
  size_t ad;
  size_t site;
};

class Users : public LogSource {
 public:
  Users(const UserOptions& options, Draws draws) : options_(options), user_salt_(draws.Next()) {
    for (Ad& ad : ads_) ad = {kAdOrSiteEffect * Bell(draws.Next()), draws.Next() % kAdTopics};
    for (float& effect : site_effects_) effect = kAdOrSiteEffect * Bell(draws.Next());
    for (auto& topic : topics_) std::ranges::generate(topic, [&] { return Bell(draws.Next()); });
    std::vector<float> margins(kSampleVisits);
    std::ranges::generate(margins, [&] { return Margin(DrawVisit(draws)); });
    bias_ = BiasForClickRate(margins, options.click_rate);
  }

  std::string_view extension() const override { return ".csv"; }
  std::string_view header() const override {
    return has_weights() ? "click,user,ad,topic,site,weight\n" : "click,user,ad,topic,site\n";
  }

  // With weights, the loss is the rows' weighted mean, times their number.
  double AppendRows(uint32_t rows, double /*time*/, Draws& draws, Bytes& out) const override {
    const double negative_weight = 1 / options_.keep_negatives;
    const std::string negative_end =
        has_weights() ? absl::StrCat(",", negative_weight, "\n") : "\n";
    const char* const click_end = has_weights() ? ",1\n" : "\n";
    std::string text;
    double loss = 0;
    double weights = 0;
    for (uint32_t written = 0; written < rows;) {
      const UserVisit visit = DrawVisit(draws);
      const double chance = 1 / (1 + std::exp(-double{bias_ + Margin(visit)}));
      const bool clicked = FineUniform(draws) < chance;
      if (!clicked && FineUniform(draws) >= options_.keep_negatives) continue;
      absl::StrAppend(&text, clicked ? "1,u" : "0,u", visit.user, ",a", visit.ad, ",t",
                      ads_[visit.ad].topic, ",s", visit.site,
                      clicked ? click_end : negative_end.c_str());
      loss -= clicked ? std::log(chance) : negative_weight * std::log1p(-chance);
      weights += clicked ? 1 : negative_weight;
      ++written;
    }
    out.Append(text);
    return rows > 0 ? loss / weights * rows : 0;
  }

 private:
  struct Ad {
    float effect;
    size_t topic;
  };

  bool has_weights() const { return options_.keep_negatives < 1; }

  // Users are numbered by rising activity, which is log-normal. Among visits, the logarithm of the
  // visitor's activity is then normal too, with its mean raised by its variance. So one normal draw
  // picks the visitor, and no table of users is needed.
  UserVisit DrawVisit(Draws& draws) const {
    const double normal = NextNormal(draws);
    const double quantile = std::erfc(-(normal + kActivitySpread) / std::numbers::sqrt2) / 2;
    const auto user = static_cast<uint64_t>(quantile * static_cast<double>(options_.users));
    return {std::min(user, options_.users - 1), ad_ranks_.Draw(draws), site_ranks_.Draw(draws)};
  }

  // The log odds of a click, before the bias.
  float Margin(const UserVisit& visit) const {
    Draws user(user_salt_ + visit.user);
    const Ad& ad = ads_[visit.ad];
    float margin = kUserEffect * Bell(user.Next()) + ad.effect + site_effects_[visit.site];
    for (const float factor : topics_[ad.topic]) {
      margin += kTasteEffect * Bell(user.Next()) * factor;
    }
    return margin;
  }

  UserOptions options_;
  uint64_t user_salt_;
  ZipfRanks ad_ranks_{kShownAds};
  ZipfRanks site_ranks_{kVisitedSites};
  std::array<Ad, kShownAds> ads_;
  std::array<float, kVisitedSites> site_effects_;
  std::array<std::array<float, kTasteFactors>, kAdTopics> topics_;
  float bias_ = 0;
};

}  // namespace

std::unique_ptr<LogSource> PlantUsers(const UserOptions& options, uint64_t seed) {
  return std::make_unique<Users>(options, Draws(seed));
}

}  // namespace nightjar
