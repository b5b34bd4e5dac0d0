// Marks each basic block that a program runs, for code built with -fsanitize-coverage=trace-pc.
//
// Tests kill most of their processes, and gcov writes its counts only at exit. So the marks go
// straight into a shared mapping: one file for each program, in the folder NIGHTJAR_COVERAGE.
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <unistd.h>

enum { kOnMainThread = 1, kOnOtherThread = 2 };
enum { kBytesPerMark = 4 };  // A call takes five bytes, so no two blocks share a mark.

// Each program and shared library has its own copy of this file, and so its own marks.
#pragma GCC visibility push(hidden)
extern char __ehdr_start, _etext;
static unsigned char* marks;
static size_t mark_count;
static _Thread_local unsigned char own_mark = kOnOtherThread;

__attribute__((constructor(101))) static void MapMarks(void) {
  own_mark = kOnMainThread;
  const char* folder = getenv("NIGHTJAR_COVERAGE");
  if (folder == NULL) return;
  const size_t count = (&_etext - &__ehdr_start) / kBytesPerMark;
  char path[4096];
  snprintf(path, sizeof path, "%s/%zu", folder, count);  // The code's size names the program.
  const int file = open(path, O_RDWR | O_CREAT | O_CLOEXEC, 0666);
  if (file < 0) return;
  if (ftruncate(file, count) == 0) {
    marks = mmap(NULL, count, PROT_READ | PROT_WRITE, MAP_SHARED, file, 0);
    if (marks != MAP_FAILED) mark_count = count;
  }
  close(file);
}

void __sanitizer_cov_trace_pc(void) {
  const size_t place = ((char*)__builtin_return_address(0) - &__ehdr_start) / kBytesPerMark;
  if (place < mark_count && (marks[place] & own_mark) == 0) marks[place] |= own_mark;
}
