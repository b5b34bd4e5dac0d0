#include "core/replica/part_reader.h"

#include "base/storage_progress.h"
#include "core/protocol/utf8.h"
#include "core/replica/dealt_part.h"

namespace nightjar {

void PartReader::Read(const pb::SavePoint& save_point) {
  if (save_point.number() <= report_.number()) return;
  Stop(save_point.number());
  report_.Clear();
  report_.set_number(save_point.number());
  reading_ = std::make_shared<Reading>();
  const auto read = [&setup = context_.setup, save_point, shard = shard_](Reading& reading) {
    const StoppableStorage stoppable(reading.stop.get_token());
    const absl::StatusOr<StoredPart> part = setup.open_part(save_point.number(), shard);
    return part.ok() ? CheckDealtPart(*part, save_point, shard, reading.bytes) : part.status();
  };
  context_.background.Run(
      lane_.number(), [read, reading = reading_] { reading->status = read(*reading); },
      [this, reading = reading_] {
        if (reading != reading_) return;
        reading_.reset();
        context_.NoteUseOfOut(reading->status);
        context_.report_soon = true;
        report_.set_done(reading->status.ok());
        report_.set_error(AsUtf8(std::string(reading->status.message())));
      });
}

void PartReader::Stop(uint32_t number) {
  if (!reading_ || number < report_.number()) return;
  std::exchange(reading_, nullptr)->stop.request_stop();
  lane_.Leave();
}

void PartReader::Report(pb::ReplicaReport& replica) const {
  if (report_.number() == 0) return;
  *replica.mutable_read_back() = report_;
  if (reading_) replica.mutable_read_back()->set_bytes(reading_->bytes);
}

}  // namespace nightjar
