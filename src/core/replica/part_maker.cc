#include "core/replica/part_maker.h"

#include <spdlog/spdlog.h>

#include "base/storage_progress.h"
#include "base/thread_name.h"
#include "core/protocol/save_points.h"
#include "core/protocol/shard_map.h"
#include "core/protocol/utf8.h"
#include "core/replica/dealt_part.h"
#include "core/replica/save_part.h"

namespace nightjar {
namespace {

// The master repeats its order every few seconds. Without one, that master is gone.
constexpr Duration kOrderLasts = 20s;
constexpr Duration kRoomCheckInterval = 500ms;
// The sync of a large file shows no progress either, so each write that is given up doubles this.
constexpr Duration kFirstWritePatience = 1min;
constexpr uint32_t kMostDoubledWrites = 5;

// Whether a save point that resizes says from and to how many servers.
bool NamesItsServers(const pb::SavePoint& save_point) {
  return save_point.servers_size() >= 2 && ServersAfter(save_point) > 0 &&
         ServersAfter(save_point) <= 1U << kSlotBits;
}

}  // namespace

template <typename Handler>
auto PartMaker::WhileOpen(Handler handler) {
  return [weak = std::weak_ptr(part_), handler](auto... results) {
    if (!weak.expired()) handler(std::move(results)...);
  };
}

void PartMaker::OnOrder(ConnectionId master, const pb::CutOrder& order) {
  const uint32_t number = order.save_point().number();
  if (number < report_.number()) return;
  if (number > report_.number()) {
    ReleaseAcknowledgements();
    Close();
    report_.Clear();
    report_.set_number(number);
    if (order.step() != pb::CutOrder::SNAPSHOT) return Abandon("it has no snapshot of that cut");
    if (order.save_point().resizes() && !NamesItsServers(order.save_point())) {
      return Abandon("its order names no number of servers");
    }
    part_ = std::make_shared<Part>(Part{order.save_point(), master, context_.now});
    return TryToBegin();
  }
  if (!part_ || order.step() == pb::CutOrder::SNAPSHOT) return;
  if (order.step() == pb::CutOrder::DROP || !part_->snapshot) return Abandon("it was dropped");
  ReleaseAcknowledgements();
  part_->last_order = context_.now;
  part_->is_wanted = true;
  WriteOn();
}

void PartMaker::OnStateLost() {
  if (part_) Abandon("its replica has lost its state");
}

void PartMaker::Poll() {
  if (!part_) return;
  if (context_.now - part_->last_order >= (part_->snapshot ? kOrderLasts : kLongestHold)) {
    return Abandon(part_->snapshot ? "the master is gone" : "it was busy with a checkpoint");
  }
  if (WriteHangs()) {
    ++hung_writes_;
    return Abandon("storage has stopped taking it");
  }
  part_->snapshot ? CheckRoom() : TryToBegin();
}

bool PartMaker::WriteHangs() {
  if (!part_->write_advanced) return false;
  const Time progress = part_->upload->progress;
  if (std::exchange(part_->progress, progress) != progress) part_->write_advanced = context_.now;
  return context_.now - *part_->write_advanced >=
         kFirstWritePatience * (1 << std::min(hung_writes_, kMostDoubledWrites));
}

void PartMaker::TryToBegin() {
  if (hold_ == nullptr) return Abandon("its replica is not the primary");
  if (!storage_.can_checkpoint() || !storage_.checkpointer().MayInterrupt()) return;
  // The file is opened as soon as it has its name, and so before another snapshot can take that.
  storage_.checkpointer().BeginSnapshotNow(WhileOpen([this] {
    part_->source = std::make_shared<ReplicaStorage::OpenFiles>();
    part_->source->names = {kTheSnapshot};
    ReadOn();
  }));
  part_->snapshot = storage_.checkpointer().snapshots_begun();

  const Ledger& ledger = storage_.state().ledger;
  hold_->Begin();

  pb::Control message;
  pb::CutAnswer& answer = *message.mutable_cut_answer();
  answer.set_shard(storage_.shard());
  answer.set_number(report_.number());
  answer.set_rows(ledger.totals().rows);
  for (TaskIndex task = 0; task < ledger.tasks(); ++task) *answer.add_marks() = ledger.Mark(task);
  context_.Send(part_->master, message);
}

void PartMaker::ReleaseAcknowledgements() {
  if (hold_ != nullptr && storage_.ready()) hold_->Release();
}

void PartMaker::ReadOn() {
  storage_.ReadCheckpoints(part_->source, context_.setup.limits.disk_read_bytes,
                           WhileOpen([this](std::optional<ReplicaStorage::CheckpointRun> run) {
                             if (!run) return Abandon("its snapshot cannot be read back");
                             part_->unsent = std::move(run);
                             WriteOn();
                           }));
}

void PartMaker::WriteOn() {
  if (!part_->is_wanted || !part_->unsent) return;
  const bool last = part_->unsent->last;
  const SharedBytes records = Share(std::move(std::exchange(part_->unsent, std::nullopt)->records));
  const auto write = [&setup = context_.setup, shard = storage_.shard(), last, records,
                      save_point = part_->save_point](Upload& upload) -> absl::Status {
    if (upload.stop.stop_requested()) return absl::CancelledError();
    NameThread("upload", shard);
    const StoppableStorage stoppable(upload.stop.get_token(), &upload.progress);
    if (!upload.file) {
      NJ_RETURN_IF_ERROR(setup.check_out());
      NJ_ASSIGN_OR_RETURN(upload.file, setup.create_part(save_point.number(), shard));
      if (save_point.resizes())
        upload.file = DealPart(setup, save_point, shard, std::move(upload.file));
      const Bytes header = PartHeaderRecord(save_point, shard);
      NJ_RETURN_IF_ERROR(upload.file->Append(std::array{header.view()}));
    }
    NJ_RETURN_IF_ERROR(upload.file->Append(std::array{records->view()}));
    return last ? upload.file->Sync() : absl::OkStatus();
  };
  part_->write_advanced = context_.now;
  context_.background.Run(
      lane_.number(), [write, upload = part_->upload] { upload->status = write(*upload); },
      WhileOpen([this, last, bytes = records->size()] {
        part_->write_advanced.reset();
        const absl::Status status = part_->upload->status;
        context_.NoteUseOfOut(status);
        if (!status.ok()) return Abandon(std::string(status.message()));
        report_.set_bytes(report_.bytes() + bytes);
        if (!last) return ReadOn();
        report_.set_done(true);
        context_.report_soon = true;
        Close();
      }));
}

// An upload must not fill the replicas' disk, on which a web server's is also spooled. The storage
// budget has two snapshots. Once two more have begun, the part's open file is a third, so the disk
// must then have room for all replicas' budgets besides.
void PartMaker::CheckRoom() {
  if (context_.now < part_->next_room_check) return;
  part_->next_room_check = Time::max();
  const bool is_third = storage_.checkpointer().snapshots_begun() >= *part_->snapshot + 2;
  const uint64_t needed = storage_.state().stored_snapshot_bytes *
                          (is_third ? 3 * ShardMap(context_.job()).replicas_per_server() : 1);
  const auto has_room = std::make_shared<bool>();
  context_.background.Run(
      StorageLane(StorageLane::kRoomCheck, storage_.shard()).number(),
      [&setup = context_.setup, needed, has_room] {
        *has_room = setup.free_disk_bytes() >= needed;
      },
      WhileOpen([this, has_room] {
        part_->next_room_check = context_.now + kRoomCheckInterval;
        if (!*has_room) Abandon("its server's disk needs the room");
      }));
}

void PartMaker::Abandon(std::string_view reason) {
  spdlog::info("shard {}: no part of save point {}: {}", storage_.shard(), report_.number(),
               reason);
  report_.set_error(AsUtf8(std::string(reason)));
  context_.report_soon = true;
  ReleaseAcknowledgements();
  Close();
}

// Discarding an unfinished upload calls storage, so that happens on its lane.
void PartMaker::Close() {
  const std::shared_ptr<Part> part = std::exchange(part_, nullptr);
  if (!part) return;
  storage_.Close(std::move(part->source));
  part->upload->stop.request_stop();
  context_.background.Run(
      lane_.number(), [upload = part->upload] { upload->file.reset(); }, [] {});
  if (part->write_advanced) lane_.Leave();
}

}  // namespace nightjar
