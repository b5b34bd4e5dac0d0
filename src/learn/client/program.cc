#include "learn/client/program.h"

#include <absl/strings/escaping.h>
#include <absl/strings/match.h>
#include <link.h>

#include <filesystem>
#include <fstream>

#define XXH_INLINE_ALL
#include <xxhash.h>

namespace nightjar {
namespace {

uint64_t DigestOfFile(const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::vector<char> block(size_t{1} << 18);
  uint64_t digest = 0;
  while (file.read(block.data(), std::ssize(block)).gcount() > 0) {
    digest = XXH3_64bits_withSeed(block.data(), file.gcount(), digest);
  }
  if (!file.eof()) throw Error("cannot read " + path + ", to tell the version of the program");
  return digest;
}

// The executable and the kernel's own library are listed without a path.
int NoteOwnLibrary(dl_phdr_info* object, size_t /*size*/, void* paths) {
  const std::string_view path = object->dlpi_name;
  const bool of_system = path.starts_with("/lib/") || path.starts_with("/lib64/") ||
                         path.starts_with("/usr/lib/") || path.starts_with("/usr/lib64/");
  if (absl::StrContains(object->dlpi_name, '/') && !of_system &&
      !absl::StrContains(object->dlpi_name, "/libnightjar.so")) {
    static_cast<std::vector<std::string>*>(paths)->emplace_back(path);
  }
  return 0;
}

}  // namespace

ProgramDigests CompiledProgram() {
  // This link leads to the file that runs, even after a deploy has replaced it. Python's script has
  // the same name, so that a script and an executable never pass as one program.
  ProgramDigests program{{"main", DigestOfFile("/proc/self/exe")}};
  std::vector<std::string> libraries;
  dl_iterate_phdr(NoteOwnLibrary, &libraries);
  for (const std::string& path : libraries) {
    program[absl::CHexEscape(std::filesystem::path(path).filename().string())] = DigestOfFile(path);
  }
  return program;
}

}  // namespace nightjar
