// LD_AUDIT=libonly_avx2.so hides AVX-512 and AMX from a program and from all of its libraries, so
// that they run as on an older processor. It makes CPUID fault, and answers in its place.
#include <asm/prctl.h>
#include <cpuid.h>
#include <sys/syscall.h>
#include <ucontext.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <cstring>

namespace {

void AllowCpuid(bool allowed) {
  if (syscall(SYS_arch_prctl, ARCH_SET_CPUID, allowed ? 1L : 0L) != 0) std::abort();
}

void AnswerCpuid(int /*signal*/, siginfo_t* /*info*/, void* context) {
  greg_t* const registers = static_cast<ucontext_t*>(context)->uc_mcontext.gregs;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  if (std::memcmp(reinterpret_cast<void*>(registers[REG_RIP]), "\x0f\xa2", 2) != 0) std::abort();
  const auto leaf = static_cast<unsigned>(registers[REG_RAX]);
  const auto subleaf = static_cast<unsigned>(registers[REG_RCX]);
  unsigned a = 0;
  unsigned b = 0;
  unsigned c = 0;
  unsigned d = 0;
  AllowCpuid(true);
  __cpuid_count(leaf, subleaf, a, b, c, d);
  AllowCpuid(false);
  if (leaf == 7 && subleaf == 0) {
    b &= ~(bit_AVX512F | bit_AVX512DQ | bit_AVX512CD | bit_AVX512BW | bit_AVX512VL);
    d &= ~(0xfU << 22);  // AMX, and 16-bit floats for AVX-512.
  }
  registers[REG_RAX] = a;
  registers[REG_RBX] = b;
  registers[REG_RCX] = c;
  registers[REG_RDX] = d;
  registers[REG_RIP] += 2;
}

}  // namespace

// The loader calls this before it picks any function for the processor.
extern "C" unsigned la_version(unsigned version) {  // NOLINT(readability-identifier-naming)
  struct sigaction action {};
  action.sa_sigaction = AnswerCpuid;
  action.sa_flags = SA_SIGINFO;
  sigaction(SIGSEGV, &action, nullptr);
  AllowCpuid(false);
  return version;
}
