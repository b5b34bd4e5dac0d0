// The keys of the last few different reads on one connection. A worker mostly pushes to the keys
// that it has pulled, so a step's section may name a read's section and leave its keys out. If many
// of its gradients are 0, as in a thinned push, it leaves those out too, and a mask says which.
//
// Both ends note the same reads in the same order, and so agree without a word. A new connection
// starts with none, so steps that are sent again after a failure carry their keys.
#pragma once

#include <array>

#include "core/protocol/data_frames.h"

namespace nightjar {

// Makes Weights::Read note which rows it finds for the coarse ones among `sections`. Returns the
// room for that, by section, which must last until then.
std::vector<Bytes> AskForNumbers(std::span<Section> sections);

class RecentKeys {
 public:
  // Call with each well-formed read that is sent or received, header included. It keeps neither a
  // small one, nor one that exceeds this worker's share of a server's memory.
  void Note(const pb::JobShape& job, ByteView read);
  // The same, if its sections have been parsed.
  void Note(const pb::JobShape& job, ByteView read, std::span<const Section> sections);

  // On a primary, once these sections have been read: takes what AskForNumbers has yielded.
  void NoteNumbers(std::span<const Section> sections);

  // The step, with references in place of keys. Nothing if that would hardly shorten it.
  std::optional<Bytes> Shorten(const pb::JobShape& job, ByteView step) const;
  // Gives a parsed step its keys back, which last until the next Note or Recall. Gradients of 0
  // stay out, with their keys. False if a reference is to no such section. A coarse push to the
  // keys of a coarse read also gets their numbers, in which form it is then logged.
  bool Recall(std::span<Section> sections);

 private:
  struct KeptRead {
    uint32_t id = 0;
    Bytes bytes;
    std::vector<Section> sections;  // Point into `bytes`.
    std::vector<Bytes> found_ids;   // By section. Empty unless it has been numbered.
  };

  std::optional<KeyReference> Find(const Section& section) const;

  // The newest first. Only spans need more than two: between a slow pull and its push come the fast
  // pulls of three spans, and the next slow one.
  std::array<KeptRead, 5> reads_;
  std::vector<Bytes> subsets_;  // The keys of the last step's masked sections.
};

}  // namespace nightjar
