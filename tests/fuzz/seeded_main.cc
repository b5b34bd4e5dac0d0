// Runs a fuzzer without libFuzzer, on inputs that depend only on their numbers, so that any build
// can run it as a test. Nothing guides the search.
//
//   NAME_fuzzer RUNS [FIRST]
#include <csignal>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <iostream>
#include <random>
#include <sstream>

#include "edits.h"

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size);
// A fuzzer that has this writes sound inputs into $FUZZER_SEEDS.
extern "C" [[gnu::weak]] int LLVMFuzzerInitialize(int* argc, char*** argv);

namespace {

namespace fs = std::filesystem;

std::vector<std::string> SoundInputs() {
  if (LLVMFuzzerInitialize == nullptr) return {};
  std::string scratch = fs::temp_directory_path() / "nightjar-fuzz-XXXXXX";
  if (mkdtemp(scratch.data()) == nullptr) std::abort();
  const fs::path folder = fs::path(scratch) / "seeds";
  fs::create_directory(folder);
  setenv("FUZZER_SEEDS", folder.c_str(), 1);
  LLVMFuzzerInitialize(nullptr, nullptr);
  std::vector<std::string> inputs;
  for (const fs::path& file : fs::directory_iterator(folder)) {
    std::ostringstream bytes;
    bytes << std::ifstream(file).rdbuf();
    inputs.push_back(bytes.str());
  }
  fs::remove_all(scratch);
  std::ranges::sort(inputs);
  return inputs;
}

std::string MakeInput(uint64_t number, const std::vector<std::string>& sound) {
  std::mt19937_64 random(number);
  if (!sound.empty()) {
    std::string input = sound[random() % sound.size()];
    for (uint64_t edits = 1 + random() % 3; edits > 0; --edits) {
      EditBytes(std::bit_cast<nightjar::Edit>(random()), input);
    }
    return input;
  }
  // Random bytes never make a line that parses, so some inputs use the letters of a table.
  constexpr std::string_view kTable = "0011112345.-e::  ,,,\t\t\"\r\n\n\na";
  const bool text = random() % 3 == 0;
  std::string input(8 + random() % (size_t{16} << random() % 7), '\0');
  for (size_t i = 0; i < input.size(); ++i) {
    input[i] = text && i >= 3 ? kTable[random() % kTable.size()] : static_cast<char>(random());
  }
  return input;
}

uint64_t running = 0;

}  // namespace

int main(int argc, char** argv) {
  const uint64_t runs = argc > 1 ? std::stoull(argv[1]) : 1000;
  const uint64_t first = argc > 2 ? std::stoull(argv[2]) : 0;
  const std::vector<std::string> sound = SoundInputs();
  std::signal(SIGABRT, [](int) {
    std::cerr << "To repeat this failure, give the arguments: 1 " << running << '\n';
    _exit(1);
  });
  for (running = first; running < first + runs; ++running) {
    const std::string input = MakeInput(running, sound);
    LLVMFuzzerTestOneInput(reinterpret_cast<const uint8_t*>(input.data()), input.size());
  }
}
