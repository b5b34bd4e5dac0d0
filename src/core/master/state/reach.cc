#include "core/master/state/reach.h"

namespace nightjar {
namespace {

// Long enough for TCP to send a lost first packet again.
constexpr Duration kSurveyPatience = kNewLink / 4;

}  // namespace

void Reach::BeginSurvey(Moment now, std::set<MachineId> asked,
                        std::map<std::string, MachineId> sites) {
  began_ = now;
  unordered_ = std::move(asked);
  sites_ = std::move(sites);
  reached_.clear();
  order_.Clear();
  order_.set_number(now.count());
  order_.set_patience_ms(ToMilliseconds(kSurveyPatience));
  for (const auto& [address, site] : sites_) order_.add_addresses(address);
}

void Reach::OnAnswer(MachineId from, const pb::LinkSurvey& answer) {
  if (!surveying() || answer.number() != order_.number()) return;
  std::set<MachineId>& reached = reached_[from];
  for (const std::string& address : answer.addresses()) {
    if (const auto site = sites_.find(address); site != sites_.end()) reached.insert(site->second);
  }
}

bool Reach::Advance(Moment now) {
  std::erase_if(misses_, [&](const auto& each) { return now - each.second.last >= kTroubleLasts; });
  if (!began_ || now - *began_ < kSurveyPatience + kWitnessedLimit) return false;
  Conclude(now);
  return true;
}

void Reach::NoteContact(MachineId a, MachineId b) {
  misses_.erase({a, b});
  misses_.erase({b, a});
}

void Reach::Conclude(Moment now) {
  began_.reset();
  ended_ = now;
  // A server that answers nobody, not even its own agent, shows nothing about links.
  std::set<MachineId> alive;
  for (const auto& [from, reached] : reached_) alive.insert(reached.begin(), reached.end());
  std::map<std::pair<MachineId, MachineId>, bool> is_broken;
  for (const auto& [from, reached] : reached_) {
    for (const MachineId site : alive) {
      if (site == from) continue;
      is_broken[{from, site}] |= !reached.contains(site);
      is_broken[{site, from}] |= !reached.contains(site);
    }
  }
  for (const auto& [link, broken] : is_broken) {
    if (broken) {
      misses_[link] = {misses_[link].times + 1, now};
    } else {
      misses_.erase(link);
    }
  }
}

uint32_t Reach::Misses(MachineId a, MachineId b) const {
  const auto found = misses_.find({a, b});
  return found == misses_.end() ? 0 : found->second.times;
}

std::set<MachineId> Reach::CutFrom(MachineId id) const {
  std::set<MachineId> others;
  for (auto miss = misses_.lower_bound({id, 0}); miss != misses_.end() && miss->first.first == id;
       ++miss) {
    others.insert(miss->first.second);
  }
  return others;
}

}  // namespace nightjar
