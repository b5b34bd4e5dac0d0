#include "cluster/records/continuations.h"

#include "base/status.h"
#include "core/protocol/save_points.h"

namespace nightjar {
namespace {

void AddFormerId(pb::CurrentJob& job, const std::string& id) {
  constexpr int kMostFormerIds = 100;  // Every agent is sent the record.
  if (job.former_ids_size() == kMostFormerIds) job.mutable_former_ids()->DeleteSubrange(0, 1);
  job.add_former_ids(id);
}

}  // namespace

// A job that was allowed to publish may have a write on its way to --out.
bool MayBeContinued(const pb::CurrentJob& job, bool advanced) {
  return job.give_up_after_ms() != kNeverGiveUp &&
         (advanced || job.continuations() < kMostContinuations) && !job.publishing();
}

void StartContinuation(pb::CurrentJob& current, const std::string& ended, const std::string& next,
                       const pb::Continuation& continuation) {
  pb::CurrentJob* before = FindJobRecord(current, ended);
  NJ_CHECK(before != nullptr && before->ended() && before->abandoned().empty());
  NJ_CHECK(MayBeContinued(*before, continuation.advanced()));
  NJ_CHECK(before->continued_by().empty() && next > NewestJob(current));

  // The continuation keeps what the command gave: the owner, logins, deadline, limits and loans.
  // It also keeps the run, by which a note in --out bars a cancelled chain from publishing.
  pb::CurrentJob after = *before;
  ForgetMasters(after);
  after.clear_attempt();
  after.clear_ended();
  after.set_job(next);
  after.set_first_job(FirstJobOf(*before));
  after.set_continues(ended);
  AddFormerId(after, ended);
  after.set_continuations(continuation.resizes()    ? 0
                          : continuation.advanced() ? 1
                                                    : before->continuations() + 1);
  const pb::SavePoint* base = NewestSavePoint(continuation);
  if (base != nullptr && base->resizes() && ServersAfter(*base) == after.resize_to())
    after.clear_resize_to();
  after.set_agents(continuation.agents());
  after.clear_undone_resize();
  after.clear_sound_save_point();
  if (continuation.keeps_replicas()) after.set_fallback(ended);

  // No command may resume it. Unless it is the fallback, its replicas go at once.
  before->set_continued_by(next);
  before->set_discarded(true);
  before->set_starts_since_end(1);
  current = PutFirst(std::move(current), std::move(after));
}

void FallBack(pb::CurrentJob& current, const std::string& ended,
              const pb::Continuation& continuation) {
  pb::CurrentJob* failed = FindJobRecord(current, ended);
  NJ_CHECK(failed != nullptr && failed->ended() && failed->abandoned().empty());
  const pb::CurrentJob* kept = FindJobRecord(current, failed->fallback());
  NJ_CHECK(kept != nullptr && continuation.falls_back());

  // A command may have resumed the failed job with another deadline, or other logins.
  pb::CurrentJob after = *failed;
  ForgetMasters(after);
  after.clear_ended();
  after.clear_fallback();
  after.set_job(kept->job());
  after.set_run(failed->run() + 1);
  after.set_attempt(kept->attempt());
  after.set_first_job(kept->first_job());
  after.set_continues(kept->continues());
  AddFormerId(after, ended);
  *after.mutable_demand() = kept->demand();
  after.set_agents(continuation.agents());
  after.set_undone_resize(continuation.cause());
  const auto& sound = continuation.save_points();
  after.set_sound_save_point(sound.empty() ? 0 : sound.rbegin()->number());

  failed->set_continued_by(kept->job());
  failed->set_discarded(true);
  failed->set_starts_since_end(1);
  current = PutFirst(std::move(current), std::move(after));
}

const pb::CurrentJob* FindEndOfChain(const pb::CurrentJob& current, const std::string& job) {
  const pb::CurrentJob* listed = FindJobRecord(current, job);
  const std::string& first = listed != nullptr ? FirstJobOf(*listed) : job;
  const auto is_end = [&](const pb::CurrentJob& each) {
    return each.continued_by().empty() &&
           (FirstJobOf(each) == first || std::ranges::count(each.former_ids(), job) > 0);
  };
  if (is_end(current)) return &current;
  const auto found = std::ranges::find_if(current.earlier(), is_end);
  return found == current.earlier().end() ? nullptr : &*found;
}

}  // namespace nightjar
