// Which machines reach which servers, as their agents have lately found. The master asks them when
// a link seems broken. See journal/link-surveys.md.
#pragma once

#include <map>
#include <set>
#include <string>

#include "core/master/state/listening.h"
#include "core/protocol/master.pb.h"

namespace nightjar {

using MachineId = uint32_t;

class Reach {
 public:
  // Each of the `asked` is to try all `sites`: machines, by the address of a server there.
  void BeginSurvey(Moment now, std::set<MachineId> asked, std::map<std::string, MachineId> sites);
  // Those that have yet to be sent the order.
  std::set<MachineId> TakeUnordered() { return std::exchange(unordered_, {}); }
  const pb::LinkSurvey& order() const { return order_; }
  void OnAnswer(MachineId from, const pb::LinkSurvey& answer);
  // Ends the survey if its time is up, and says so.
  bool Advance(Moment now);
  // One has reached the other outside a survey.
  void NoteContact(MachineId a, MachineId b);

  bool surveying() const { return began_.has_value(); }
  std::optional<Moment> last_ended() const { return ended_; }
  // In how many surveys in a row one of the two has missed the other.
  uint32_t Misses(MachineId a, MachineId b) const;
  std::set<MachineId> CutFrom(MachineId id) const;

 private:
  struct Miss {
    uint32_t times = 0;
    Moment last{};
  };
  void Conclude(Moment now);

  pb::LinkSurvey order_;
  std::optional<Moment> began_;
  std::optional<Moment> ended_;
  std::set<MachineId> unordered_;
  std::map<std::string, MachineId> sites_;
  std::map<MachineId, std::set<MachineId>> reached_;        // By each that has answered.
  std::map<std::pair<MachineId, MachineId>, Miss> misses_;  // In both orders.
};

}  // namespace nightjar
