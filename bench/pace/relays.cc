// The rig's network, and its machines' neighbours. It knows IP packets, and nothing of Nightjar.
//
//   pace_relays NS_A_BYTE DELAY_MS FLOW_MB_S CGROUP...
//
// Machine i has the i-th control group, the tunnel device `relay<i>`, and an address that ends in
// i + 1. One thread relays all that the machine sends and receives. A last device, after those of
// the machines, is the hub's, whose bytes cost nothing.
//
// Each line of input gives every machine's speed: the share of the time in which it may run. The
// answer is a line of JSON, with each relay's totals so far.
#include <absl/strings/str_format.h>
#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <linux/if.h>
#include <linux/if_tun.h>
#include <malloc.h>
#include <netinet/ip.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/prctl.h>
#include <unistd.h>

#include <atomic>
#include <cstring>
#include <deque>
#include <fstream>
#include <iostream>
#include <map>
#include <mutex>
#include <optional>
#include <random>
#include <sstream>
#include <thread>

#include "base/status.h"
#include "base/time.h"

namespace nightjar {
namespace {

constexpr size_t kOffloadHeaderBytes = 10;  // Passing it on spares both ends the checksums.
constexpr size_t kPacketBytes = 1 << 16;
constexpr double kMeanStopSeconds = 0.012;

Duration FromSeconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

struct LinkCosts {
  double byte_seconds = 0;  // Of the relay at each end.
  Duration delay{};
  double flow_byte_seconds = 0;
};

struct Packet {
  std::unique_ptr<char[]> bytes = std::make_unique_for_overwrite<char[]>(kPacketBytes);
  size_t size = 0;
};

// One direction of a TCP connection, as its sender's relay sees it.
struct FlowId {
  size_t to_machine;
  uint16_t from_port;
  uint16_t to_port;

  auto operator<=>(const FlowId&) const = default;
};

struct Flow {
  Time free_at;
  uint64_t bytes = 0;
};

std::optional<FlowId> FlowOf(const Packet& packet) {
  iphdr ip{};
  tcphdr tcp{};
  if (packet.size < kOffloadHeaderBytes + sizeof ip + sizeof tcp) return std::nullopt;
  std::memcpy(&ip, &packet.bytes[kOffloadHeaderBytes], sizeof ip);
  std::memcpy(&tcp, &packet.bytes[kOffloadHeaderBytes + sizeof ip], sizeof tcp);
  if (ip.version != 4 || ip.protocol != IPPROTO_TCP) return std::nullopt;
  return FlowId{(ntohl(ip.daddr) & 0xff) - 1, ntohs(tcp.source), ntohs(tcp.dest)};
}

int OpenTunnel(size_t index) {
  const int tunnel = open("/dev/net/tun", O_RDWR | O_NONBLOCK);
  ifreq request{};
  request.ifr_flags = IFF_TUN | IFF_NO_PI | IFF_VNET_HDR;
  absl::SNPrintF(request.ifr_name, IFNAMSIZ, "relay%d", index);
  NJ_CHECK(ioctl(tunnel, TUNSETIFF, &request) == 0);
  NJ_CHECK(ioctl(tunnel, TUNSETOFFLOAD, TUN_F_CSUM) == 0);
  return tunnel;
}

class Relay {
 public:
  Relay(size_t index, LinkCosts costs, std::string cgroup)
      : tunnel_(OpenTunnel(index)), costs_(costs), cgroup_(std::move(cgroup)), random_(index) {}

  [[noreturn]] void Run(std::deque<Relay>& all) {
    for (;;) {
      if (speed_ < 1 && Time::clock::now() >= stops_at_) StopMachine();
      const bool sent = SendOne(all);
      if (!DeliverOne() && !sent) AwaitPacket();
    }
  }

  void SetSpeed(double speed) { speed_ = speed; }

  std::string TotalsJson() {
    const std::lock_guard lock(mutex_);
    std::vector<std::string> flows;
    for (const auto& [id, flow] : flows_) {
      flows.push_back(
          absl::StrFormat("[%d,%d,%d,%d]", id.from_port, id.to_machine, id.to_port, flow.bytes));
    }
    return absl::StrFormat(R"({"busy":%f,"stopped":%f,"flows":[%s]})", busy_ / 1.0s,
                           stopped_ / 1.0s, absl::StrJoin(flows, ","));
  }

 private:
  bool SendOne(std::deque<Relay>& all) {
    const Time began = Time::clock::now();
    Packet packet;
    const ssize_t size = read(tunnel_, packet.bytes.get(), kPacketBytes);
    if (size <= 0) return false;
    packet.size = size;
    Spend(began, packet.size);
    const std::optional<FlowId> id = FlowOf(packet);
    if (!id || id->to_machine >= all.size()) return true;
    const Time due = PassFlow(*id, packet.size) + costs_.delay;
    Relay& peer = all[id->to_machine];
    const std::lock_guard lock(peer.mutex_);
    peer.arriving_.emplace(due, std::move(packet));
    return true;
  }

  // Returns when the flow's rate lets the packet's last byte leave.
  Time PassFlow(FlowId id, size_t bytes) {
    const std::lock_guard lock(mutex_);
    Flow& flow = flows_[id];
    flow.bytes += bytes;
    flow.free_at = std::max(flow.free_at, Time::clock::now()) +
                   FromSeconds(static_cast<double>(bytes) * costs_.flow_byte_seconds);
    return flow.free_at;
  }

  bool DeliverOne() {
    const Time began = Time::clock::now();
    std::unique_lock lock(mutex_);
    if (arriving_.empty() || arriving_.begin()->first > began) return false;
    const Packet packet = std::move(arriving_.extract(arriving_.begin()).mapped());
    lock.unlock();
    // A device that is down refuses the packet, which is then lost as on a real network.
    std::ignore = write(tunnel_, packet.bytes.get(), packet.size);
    Spend(began, packet.size);
    return true;
  }

  // Takes a packet's cost, or the real time of its copy if that was longer. The relay sleeps for
  // the difference, which leaves the core to the rig's servers. A late wake-up is made up
  // afterwards.
  void Spend(Time began, size_t bytes) {
    constexpr Duration kMostMadeUp = 200us;
    const Duration cost = std::max(FromSeconds(static_cast<double>(bytes) * costs_.byte_seconds),
                                   Time::clock::now() - began);
    free_at_ = std::max(free_at_, began - kMostMadeUp) + cost;
    if (free_at_ > Time::clock::now() + kMostMadeUp / 2) std::this_thread::sleep_until(free_at_);
    const std::lock_guard lock(mutex_);
    busy_ += cost;
  }

  // Peers need not wake this relay, since it looks again before their packets can be due.
  void AwaitPacket() {
    Duration wait = std::min<Duration>(costs_.delay, 1ms);
    {
      const std::lock_guard lock(mutex_);
      if (!arriving_.empty()) wait = std::min(wait, arriving_.begin()->first - Time::clock::now());
    }
    const timespec timeout{0, std::max<int64_t>(wait / 1ns, 0)};
    pollfd readable{tunnel_, POLLIN, 0};
    ppoll(&readable, 1, &timeout, nullptr);
  }

  // One spell of a neighbour, which stops the machine's processes and its relay.
  void StopMachine() {
    const auto draw = [this](double mean) {
      return FromSeconds(mean * std::exponential_distribution()(random_));
    };
    const double speed = speed_;
    const Time began = Time::clock::now();
    Freeze(true);
    std::this_thread::sleep_until(began + draw(kMeanStopSeconds));
    Freeze(false);
    const Time ended = Time::clock::now();
    if (speed < 1) stops_at_ = ended + draw(kMeanStopSeconds * speed / (1 - speed));
    const std::lock_guard lock(mutex_);
    stopped_ += ended - began;
  }

  void Freeze(bool frozen) const {
    NJ_CHECK((std::ofstream(cgroup_ + "/cgroup.freeze") << frozen << std::flush).good());
  }

  const int tunnel_;
  const LinkCosts costs_;
  const std::string cgroup_;
  std::atomic<double> speed_ = 1;
  std::mt19937_64 random_;
  Time stops_at_;
  Time free_at_;

  std::mutex mutex_;  // Guards the rest.
  std::multimap<Time, Packet> arriving_;
  std::map<FlowId, Flow> flows_;
  Duration busy_{};
  Duration stopped_{};
};

[[noreturn]] void RunRelays(const std::vector<std::string>& words) {
  NJ_CHECK(words.size() > 3);
  LinkCosts costs{std::stod(words[0]) / 1e9, FromSeconds(std::stod(words[1]) / 1e3),
                  1e-6 / std::stod(words[2])};
  std::deque<Relay> relays;
  for (size_t i = 3; i < words.size(); ++i) relays.emplace_back(relays.size(), costs, words[i]);
  costs.byte_seconds = 0;
  relays.emplace_back(relays.size(), costs, "");
  for (Relay& relay : relays) std::thread(&Relay::Run, &relay, std::ref(relays)).detach();

  for (std::string line; std::getline(std::cin, line);) {
    std::istringstream speeds(line);
    std::vector<std::string> totals;
    for (Relay& relay : relays) {
      if (double speed = 1; speeds >> speed) relay.SetSpeed(speed);
      totals.push_back(relay.TotalsJson());
    }
    std::cout << '[' << absl::StrJoin(totals, ",") << ']' << std::endl;
  }
  _exit(0);  // The relays' threads never end.
}

}  // namespace
}  // namespace nightjar

int main(int argc, char** argv) try {
  prctl(PR_SET_TIMERSLACK, 1);
  mallopt(M_TRIM_THRESHOLD, 1 << 30);  // Or the packets' buffers would fault in again and again.
  nightjar::RunRelays({argv + 1, argv + argc});
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
